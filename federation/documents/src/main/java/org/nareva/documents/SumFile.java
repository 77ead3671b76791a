package org.nareva.documents;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Packing;
import org.nareva.masking.Ring;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.tensors.ChannelChunks;
import org.nareva.tensors.SegmentPool;

/**
 * A sum of payloads, packed as a summary's vector. Each pass adds several payloads in place, a
 * segment on each core, in constant memory. After an exception the sum is undefined. Not
 * thread-safe.
 */
public final class SumFile {
  /** What a pass has written for one segment. */
  @SuppressWarnings("ArrayRecordComponent")
  private record WrittenSegment(int[] fingerprint, long checksum) {}

  private final Path path;
  private final RoundSpec spec;
  private final Packing packing;
  private final Packing inputPacking;
  private boolean isEmpty;

  /** A sum of sites' payloads, whose first pass replaces the file at {@code path}. */
  public SumFile(Path path, RoundSpec spec) {
    this(path, spec, PayloadKind.SITE, /* isEmpty= */ true);
  }

  private SumFile(Path path, RoundSpec spec, PayloadKind inputKind, boolean isEmpty) {
    this.path = path;
    this.spec = spec;
    this.isEmpty = isEmpty;
    packing = spec.createPacking(PayloadKind.SUMMARY);
    inputPacking = spec.createPacking(inputKind);
  }

  /**
   * Adds the summary {@code addend} to the summary {@code target}, appends its shares, and feeds
   * the resulting file to {@code digest}.
   */
  public static void addSummary(Path target, Path addend, RoundSpec spec, MessageDigest digest)
      throws IOException {
    var _ =
        new SumFile(target, spec, PayloadKind.SUMMARY, /* isEmpty= */ false)
            .finishSum(List.of(addend), digest);
    long vectorSize = spec.getVectorSize(PayloadKind.SUMMARY);
    try (InputStream input = Files.newInputStream(addend);
        OutputStream output = Files.newOutputStream(target, APPEND)) {
      input.skipNBytes(vectorSize);
      input.transferTo(output);
    }
    try (InputStream input = Files.newInputStream(target)) {
      input.skipNBytes(vectorSize);
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
  }

  public void addPayloads(List<Path> payloads) throws IOException {
    try (Closer closer = Closer.create()) {
      var pass = new Pass(payloads, closer, /* isLast= */ false);
      SegmentPool.forEach(Segment.split(spec.getPaddedLength()), pass::addSegment);
    }
  }

  /**
   * Adds {@code payloads}, feeds the whole sum's bytes to {@code digest} while later segments are
   * added, and returns the sum's fingerprint.
   */
  public int[] finishSum(List<Path> payloads, MessageDigest digest) throws IOException {
    try (Closer closer = Closer.create()) {
      var pass = new Pass(payloads, closer, /* isLast= */ true);
      List<int[]> fingerprints = new ArrayList<>();
      ByteBuffer buffer = ByteBuffer.allocate(ChannelChunks.MAX_SIZE);
      SegmentPool.mapInOrder(
          Segment.split(spec.getPaddedLength()),
          2 * HashedFile.MAX_PENDING_COUNT, // A segment reads many files for the one it writes.
          pass::addSegment,
          (segment, written) -> {
            // The national tier rejects a region whose bytes twice differ from their hash.
            if (hashSegment(pass.output, segment, buffer, digest) != written.checksum()) {
              throw new IOException(path + " differs from the bytes that were written");
            }
            fingerprints.add(written.fingerprint());
          });
      return fingerprints.stream().reduce(new int[Fingerprint.LENGTH], pass.fingerprint::add);
    }
  }

  /** Feeds the segment's stored bytes to {@code digest}, and returns their CRC32C. */
  private long hashSegment(
      FileChannel file, Segment segment, ByteBuffer buffer, MessageDigest digest)
      throws IOException {
    var checksum = new CRC32C();
    long end = packing.getPackedSize(segment.end());
    for (long offset = packing.getPackedSize(segment.start()); offset < end; ) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - offset));
      ChannelChunks.readFully(file, offset, buffer);
      digest.update(buffer.flip());
      checksum.update(buffer.flip());
      offset += buffer.limit();
    }
    return checksum.getValue();
  }

  /** The open files of one pass. Thread-safe. */
  private final class Pass {
    final FileChannel output;
    final Fingerprint fingerprint = spec.createFingerprint();
    private final List<PackedVector> inputs = new ArrayList<>();
    private final boolean isLast;

    Pass(List<Path> payloads, Closer closer, boolean isLast) throws IOException {
      this.isLast = isLast;
      if (isEmpty) {
        Files.deleteIfExists(path);
        output = closer.register(FileChannel.open(path, CREATE_NEW, READ, WRITE));
      } else {
        output = closer.register(FileChannel.open(path, READ, WRITE));
        inputs.add(new PackedVector(output, packing));
      }
      isEmpty = false;
      for (Path payload : payloads) {
        inputs.add(new PackedVector(closer.register(FileChannel.open(payload)), inputPacking));
      }
    }

    WrittenSegment addSegment(Segment segment) throws IOException {
      int[] sum = new int[Math.min(Segment.CHUNK_LENGTH, segment.length())];
      int[] values = new int[sum.length];
      int[] segmentFingerprint = new int[Fingerprint.LENGTH];
      var checksum = new CRC32C();
      for (int start = segment.start(); start < segment.end(); start += sum.length) {
        int count = Math.min(sum.length, segment.end() - start);
        inputs.getFirst().read(start, sum, 0, count);
        for (PackedVector input : inputs.subList(1, inputs.size())) {
          input.read(start, values, 0, count);
          Vectors.add(spec.getModulus(), sum, 0, values, 0, count);
        }
        ByteBuffer bytes = ChannelChunks.getBuffer((int) packing.getPackedSize(count));
        packing.pack(sum, 0, count, bytes);
        if (isLast) {
          fingerprint.accumulate(segmentFingerprint, sum, count, start / Ring.DEGREE);
          checksum.update(bytes.flip());
        }
        ChannelChunks.writeFully(output, packing.getPackedSize(start), bytes.flip());
      }
      return new WrittenSegment(segmentFingerprint, checksum.getValue());
    }
  }
}
