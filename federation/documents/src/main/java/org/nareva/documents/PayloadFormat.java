package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Ring;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SiteShares;
import org.nareva.tensors.ChannelChunks;
import org.nareva.tensors.SegmentPool;

/**
 * The file that a site or a region uploads: the masked vector, packed at the width of its {@link
 * PayloadKind}, then a serialized {@link ShareBundle}.
 *
 * <p>Invalid content throws {@link RefusedException}; only a storage failure throws {@link
 * IOException}.
 */
public final class PayloadFormat {
  /** 128 KiB of values, and at most as much packed. */
  static final int CHUNK_LENGTH = Segment.CHUNK_LENGTH;

  private PayloadFormat() {}

  /**
   * Writes a payload from memory, which for {@code SITE} rounds the residues. Does not flush or
   * close {@code output}.
   */
  public static void write(
      OutputStream output, RoundSpec spec, PayloadKind kind, int[] residues, ShareBundle shares)
      throws IOException {
    checkLength(residues, spec);
    ByteBuffer packed = ByteBuffer.allocate(Math.toIntExact(spec.getVectorSize(kind)));
    spec.createPacking(kind).pack(residues, 0, residues.length, packed);
    output.write(packed.array());
    output.write(shares.toByteArray());
  }

  /**
   * Verifies a payload against verified headers: it holds their sealed shares in order, every value
   * is below the modulus, and its fingerprint is the sum of theirs. The file's hash is not checked.
   */
  public static ShareBundle verify(Path file, RoundSpec spec, List<Header> headers)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ShareBundle bundle = readTrailer(channel, spec, headers.size());
      verifyShares(bundle, spec, headers);
      Fingerprint fingerprint = spec.createFingerprint();
      var vector =
          new PackedVector(channel, spec.createPacking(PayloadKind.fromSiteCount(headers.size())));
      int[] actual =
          SegmentPool.map(
                  Segment.split(spec.getPaddedLength()),
                  segment -> computeFingerprint(vector, segment, fingerprint))
              .stream()
              .reduce(new int[Fingerprint.LENGTH], fingerprint::add);
      require(
          Arrays.equals(actual, SiteHeader.sumFingerprints(headers, spec)),
          Reason.FINGERPRINT_MISMATCH,
          "the vector's fingerprint differs from the sum of the fingerprints in its %d headers",
          headers.size());
      return bundle;
    }
  }

  /** Returns the part of the vector's fingerprint that {@code segment} contributes. */
  public static int[] computeFingerprint(
      PackedVector vector, Segment segment, Fingerprint fingerprint) throws IOException {
    int[] sum = new int[Fingerprint.LENGTH];
    int[] values = new int[Math.min(CHUNK_LENGTH, segment.length())];
    for (int start = segment.start(); start < segment.end(); start += CHUNK_LENGTH) {
      int count = Math.min(CHUNK_LENGTH, segment.end() - start);
      vector.read(start, values, 0, count);
      fingerprint.accumulate(sum, values, count, start / Ring.DEGREE);
    }
    return sum;
  }

  /** Adds the payload's vector to {@code sum}, in memory. A region uses {@link SumFile} instead. */
  public static void addTo(int[] sum, Path file, RoundSpec spec, PayloadKind kind)
      throws IOException {
    checkLength(sum, spec);
    try (FileChannel channel = FileChannel.open(file)) {
      int[] values = new int[sum.length];
      new PackedVector(channel, spec.createPacking(kind)).read(0, values, 0, values.length);
      Vectors.add(spec.getModulus(), sum, 0, values, 0, values.length);
    }
  }

  /** Reads the trailer of a payload of {@code siteCount} sites that was verified earlier. */
  public static ShareBundle readShares(Path file, RoundSpec spec, int siteCount)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return readTrailer(channel, spec, siteCount);
    }
  }

  /** Reads one region's part of the trailer of a combination. The caller bounds {@code size}. */
  public static ShareBundle readShares(Path file, long offset, long size) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return readBundle(channel, offset, size);
    }
  }

  /** Refuses {@code bundle} unless it has exactly the shares that {@code headers} sign. */
  public static void verifyShares(ShareBundle bundle, RoundSpec spec, List<Header> headers) {
    require(
        bundle.getSitesCount() == headers.size(),
        Reason.INVALID_SHARES,
        "the payload has the shares of %d sites; expected %d",
        bundle.getSitesCount(),
        headers.size());
    int holderCount = spec.getHolderKeys().size();
    for (int siteIndex = 0; siteIndex < headers.size(); siteIndex++) {
      Header header = headers.get(siteIndex);
      SiteShares shares = bundle.getSites(siteIndex);
      require(
          shares.getSiteId().equals(header.getSiteId())
              && shares.getSealedSharesCount() == holderCount
              && shares.getSealedSharesList().stream()
                  .allMatch(share -> ShareSealing.hasValidSize(spec, share))
              && shares.getUnknownFields().getSerializedSize() == 0,
          Reason.INVALID_SHARES,
          "trailer entry %d must hold exactly %d sealed shares of %s, each of a valid size",
          siteIndex,
          holderCount,
          header.getSiteId());
      for (int holderIndex = 0; holderIndex < holderCount; holderIndex++) {
        SiteHeader.verifyShare(header, holderIndex, shares.getSealedShares(holderIndex));
      }
    }
    require(
        bundle.getUnknownFields().getSerializedSize() == 0,
        Reason.MALFORMED,
        "the payload's trailer has an unknown field");
  }

  private static ShareBundle readTrailer(FileChannel channel, RoundSpec spec, int siteCount)
      throws IOException {
    long size = channel.size();
    Documents.requireSize(size, spec.getMaxPayloadSize(siteCount), "payload");
    long vectorSize = spec.getVectorSize(PayloadKind.fromSiteCount(siteCount));
    require(
        size >= vectorSize,
        Reason.MALFORMED,
        "the payload has %d bytes; its vector alone requires %d",
        size,
        vectorSize);
    return readBundle(channel, vectorSize, size - vectorSize);
  }

  private static ShareBundle readBundle(FileChannel channel, long offset, long size)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(size));
    ChannelChunks.readFully(channel, offset, buffer);
    ByteString trailer = UnsafeByteOperations.unsafeWrap(buffer.array());
    return Documents.parse(ShareBundle.parser(), trailer, trailer.size(), "payload trailer");
  }

  private static void checkLength(int[] vector, RoundSpec spec) {
    if (vector.length != spec.getPaddedLength()) {
      throw new IllegalArgumentException(
          "vector length is " + vector.length + "; expected " + spec.getPaddedLength());
    }
  }
}
