package org.nareva.protocol;

import static org.nareva.protocol.Documents.require;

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
import org.nareva.masking.Packing;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SiteShares;

/**
 * The file that a site or a region uploads: the masked vector, packed at the modulus's width, then
 * a serialized {@link ShareBundle}.
 *
 * <p>The vector is processed in chunks that fit the L2 cache, through one pair of buffers. Invalid
 * content throws {@link RefusedException}; only a storage failure throws {@link IOException}.
 */
public final class PayloadFormat {
  /** 128 KiB of values, and at most as much packed. */
  static final int CHUNK_LENGTH = 16 * Ring.DEGREE;

  private PayloadFormat() {}

  private interface ChunkConsumer {
    /** Receives the vector's elements from {@code offset}, in {@code values[0, count)}. */
    void accept(int[] values, int offset, int count);
  }

  /** Writes a payload. Does not flush or close {@code output}. */
  public static void write(OutputStream output, RoundSpec spec, int[] residues, ShareBundle shares)
      throws IOException {
    checkLength(residues, spec);
    Packing packing = spec.createPacking();
    byte[] bytes = allocateChunk(spec);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = 0; offset < residues.length; offset += CHUNK_LENGTH) {
      int count = Math.min(CHUNK_LENGTH, residues.length - offset);
      packing.pack(residues, offset, count, buffer.clear());
      output.write(bytes, 0, Math.toIntExact(packing.getPackedSize(count)));
    }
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
      int[] actual = new int[Fingerprint.LENGTH];
      readVector(
          channel,
          spec,
          (values, offset, count) -> {
            int[] partial = fingerprint.compute(values, 0, count, offset / Ring.DEGREE);
            Vectors.add(spec.getModulus(), actual, 0, partial, 0, actual.length);
          });
      require(
          Arrays.equals(actual, SiteHeader.sumFingerprints(headers, spec)),
          Reason.FINGERPRINT_MISMATCH,
          "the vector's fingerprint differs from the sum of the fingerprints in its %d headers",
          headers.size());
      return bundle;
    }
  }

  /** Adds the payload's vector to {@code sum}. After an exception, {@code sum} is undefined. */
  public static void addTo(int[] sum, Path file, RoundSpec spec) throws IOException {
    checkLength(sum, spec);
    try (FileChannel channel = FileChannel.open(file)) {
      readVector(
          channel,
          spec,
          (values, offset, count) -> Vectors.add(spec.getModulus(), sum, offset, values, 0, count));
    }
  }

  /** Reads the trailer of a payload that was verified earlier. */
  public static ShareBundle readShares(Path file, RoundSpec spec) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return readTrailer(channel, spec, spec.getCalibration().rosterSize());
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
    long sealedSize = ShareSealing.getSealedSize(spec);
    for (int siteIndex = 0; siteIndex < headers.size(); siteIndex++) {
      Header header = headers.get(siteIndex);
      SiteShares shares = bundle.getSites(siteIndex);
      require(
          shares.getSiteId().equals(header.getSiteId())
              && shares.getSealedSharesCount() == holderCount
              && shares.getSealedSharesList().stream().allMatch(s -> s.size() == sealedSize)
              && shares.getUnknownFields().getSerializedSize() == 0,
          Reason.INVALID_SHARES,
          "trailer entry %d must hold exactly %d sealed shares of %s, of %d bytes each",
          siteIndex,
          holderCount,
          header.getSiteId(),
          sealedSize);
      for (int holderIndex = 0; holderIndex < holderCount; holderIndex++) {
        SiteHeader.verifyShare(header, holderIndex, shares.getSealedShares(holderIndex));
      }
    }
    require(
        bundle.getUnknownFields().getSerializedSize() == 0,
        Reason.MALFORMED,
        "the payload's trailer has an unknown field");
  }

  private static ShareBundle readTrailer(FileChannel channel, RoundSpec spec, int maxSiteCount)
      throws IOException {
    long size = channel.size();
    Documents.requireSize(size, spec.getMaxPayloadSize(maxSiteCount), "payload");
    long vectorSize = spec.getVectorSize();
    require(
        size >= vectorSize,
        Reason.MALFORMED,
        "the payload has %d bytes; its vector alone requires %d",
        size,
        vectorSize);
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(size - vectorSize));
    readFully(channel, buffer, vectorSize);
    ByteString trailer = UnsafeByteOperations.unsafeWrap(buffer.array());
    return Documents.parse(ShareBundle.parser(), trailer, trailer.size(), "payload trailer");
  }

  private static void readVector(FileChannel channel, RoundSpec spec, ChunkConsumer consumer)
      throws IOException {
    Packing packing = spec.createPacking();
    int length = spec.getPaddedLength();
    ByteBuffer buffer = ByteBuffer.wrap(allocateChunk(spec));
    int[] values = new int[Math.min(CHUNK_LENGTH, length)];
    long position = 0;
    for (int offset = 0; offset < length; offset += CHUNK_LENGTH) {
      int count = Math.min(CHUNK_LENGTH, length - offset);
      int size = Math.toIntExact(packing.getPackedSize(count));
      readFully(channel, buffer.clear().limit(size), position);
      position += size;
      try {
        packing.unpack(buffer.flip(), values, 0, count);
      } catch (IllegalArgumentException e) {
        throw new RefusedException(
            Reason.MALFORMED,
            "the payload has a value outside the modulus at or after index " + offset);
      }
      consumer.accept(values, offset, count);
    }
  }

  private static void readFully(FileChannel channel, ByteBuffer buffer, long start)
      throws IOException {
    while (buffer.hasRemaining()) {
      long position = start + buffer.position();
      if (channel.read(buffer, position) < 0) {
        throw new RefusedException(
            Reason.MALFORMED, "the payload is truncated at byte " + position);
      }
    }
  }

  private static byte[] allocateChunk(RoundSpec spec) {
    int count = Math.min(CHUNK_LENGTH, spec.getPaddedLength());
    return new byte[Math.toIntExact(spec.createPacking().getPackedSize(count))];
  }

  private static void checkLength(int[] vector, RoundSpec spec) {
    if (vector.length != spec.getPaddedLength()) {
      throw new IllegalArgumentException(
          "vector length is " + vector.length + "; expected " + spec.getPaddedLength());
    }
  }
}
