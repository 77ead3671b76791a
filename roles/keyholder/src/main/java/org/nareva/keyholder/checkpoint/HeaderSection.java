package org.nareva.keyholder.checkpoint;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.nareva.config.Roster;
import org.nareva.documents.HolderAnswers;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.StoredHeaders;

/** Each site's highest header in the manifests that this holder has approved. */
public final class HeaderSection implements CheckpointSection {
  static final String NAME = "headers";

  @Override
  public String getName() {
    return NAME;
  }

  /** {@link #merge} verifies no signature, since the holder has done that before its approval. */
  @Override
  public boolean acceptsLeaderWrites() {
    return false;
  }

  @Override
  public ByteString merge(ByteString stored, ByteString offered, Roster roster) {
    Map<String, Signed> headers = parseHeaders(stored);
    parseHeaders(offered).forEach((siteId, header) -> keepHigher(headers, siteId, header));
    return encodeHeaders(headers.values());
  }

  @Override
  public ByteString inherit(ByteString stored, List<ByteString> reported, Roster roster) {
    ListMultimap<String, Signed> candidates = ArrayListMultimap.create();
    reported.forEach(value -> parseHeaders(value).forEach(candidates::put));
    Map<String, Signed> headers = parseHeaders(stored);
    candidates
        .asMap()
        .forEach(
            (siteId, siteHeaders) ->
                HolderAnswers.selectHighestHeader(
                        siteHeaders, header -> SiteHeader.hasKnownSignature(header, roster))
                    .ifPresent(header -> keepHigher(headers, siteId, header)));
    return encodeHeaders(headers.values());
  }

  static ByteString encodeHeaders(Iterable<Signed> headers) {
    return StoredHeaders.newBuilder().addAllHeaders(headers).build().toByteString();
  }

  /** Returns the headers by site id. Another holder's invalid value counts as an empty one. */
  static Map<String, Signed> parseHeaders(ByteString value) {
    Map<String, Signed> headers = new TreeMap<>();
    try {
      for (Signed header : StoredHeaders.parseFrom(value).getHeadersList()) {
        HolderAnswers.findSiteId(header).ifPresent(siteId -> headers.put(siteId, header));
      }
      return headers;
    } catch (InvalidProtocolBufferException _) {
      return new TreeMap<>();
    }
  }

  private static void keepHigher(Map<String, Signed> headers, String siteId, Signed header) {
    headers.merge(siteId, header, BinaryOperator.maxBy(HolderAnswers.HEADER_ORDER));
  }
}
