package org.nareva.bench.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;

/** Converts the wire contract's documents to history fields. Validates nothing. */
final class Documents {
  private Documents() {}

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  static String computeHash(ByteString bytes) {
    return computeHash(bytes.toByteArray());
  }

  static String computeHash(byte[] bytes) {
    return HexFormat.of().formatHex(createDigest().digest(bytes));
  }

  static String toHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  static SpecInfo parseSpec(ByteString bytes) throws InvalidProtocolBufferException {
    Spec spec = Spec.parseFrom(bytes);
    return new SpecInfo(
        computeHash(bytes),
        spec.getRound(),
        spec.getDimension(),
        spec.getFloor(),
        spec.getSigma(),
        spec.getQuantizationStep(),
        spec.getModulus(),
        spec.getUploadBits(),
        spec.getQuery() != Spec.Query.UPDATE);
  }

  static HeaderInfo parseHeader(Signed signed) throws InvalidProtocolBufferException {
    Header header = Header.parseFrom(signed.getBody());
    return new HeaderInfo(
        computeHash(signed.getBody()),
        header.getSiteId(),
        header.getRound(),
        toHex(header.getSpecHash()),
        toHex(header.getPayload().getHash()),
        header.getCost(),
        header.getTotalSpent());
  }

  static List<HeaderInfo> parseHeaders(List<Signed> documents)
      throws InvalidProtocolBufferException {
    List<HeaderInfo> headers = new ArrayList<>();
    for (Signed document : documents) {
      headers.add(parseHeader(document));
    }
    return headers;
  }

  /** Keeps every header, also those of a region that is listed twice. */
  static Map<String, List<HeaderInfo>> parseHeadersByRegion(Manifest manifest)
      throws InvalidProtocolBufferException {
    Map<String, List<HeaderInfo>> headersByRegion = new TreeMap<>();
    for (ManifestRegion region : manifest.getRegionsList()) {
      headersByRegion
          .computeIfAbsent(region.getRegionId(), _ -> new ArrayList<>())
          .addAll(parseHeaders(region.getHeadersList()));
    }
    return headersByRegion;
  }
}
