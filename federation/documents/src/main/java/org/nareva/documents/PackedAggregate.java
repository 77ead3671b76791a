package org.nareva.documents;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.tensors.ChunkedInts;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.RiceCode;
import org.nareva.tensors.RiceFile;

/**
 * A version's stored aggregate: the Rice code of its centered values. Format 2 packed their
 * residues as in a summary.
 */
public final class PackedAggregate {
  /** Opens a file that has the bytes of an earlier {@link #write}, without scanning it. */
  @FunctionalInterface
  public interface Index {
    IntSource openValues(Path file) throws IOException;
  }

  private PackedAggregate() {}

  /** Reads each chunk of {@code aggregate} once, in order within its segment. */
  @CanIgnoreReturnValue
  public static Index write(OutputStream output, RoundSpec spec, IntSource aggregate)
      throws IOException {
    if (usesRiceCode(spec)) {
      return RiceFile.writeValues(output, aggregate)::openValues;
    }
    Packing packing = spec.createPacking(PayloadKind.SUMMARY);
    int modulus = spec.getModulus().getValue();
    int[] values = new int[Segment.CHUNK_LENGTH];
    ByteBuffer buffer = ByteBuffer.allocate((int) packing.getPackedSize(values.length));
    for (int start = 0; start < aggregate.getLength(); start += values.length) {
      int count = Math.min(values.length, aggregate.getLength() - start);
      aggregate.read(start, values, 0, count);
      for (int index = 0; index < count; index++) {
        values[index] += (values[index] >> 31) & modulus;
      }
      packing.pack(values, 0, count, buffer.clear());
      output.write(buffer.array(), 0, buffer.position());
    }
    return file -> open(file, spec);
  }

  /** The result reads {@code file}, which must remain, but does not keep it open. */
  public static IntSource open(Path file, RoundSpec spec) throws IOException {
    int length = spec.getPaddedLength();
    if (usesRiceCode(spec)) {
      Documents.requireSize(Files.size(file), RiceCode.computeMaxSize(length), "packed aggregate");
      return RiceFile.scanFile(file, length).openValues(file);
    }
    Documents.requireSize(
        Files.size(file), spec.getVectorSize(PayloadKind.SUMMARY), "packed aggregate");
    Packing packing = spec.createPacking(PayloadKind.SUMMARY);
    Modulus modulus = spec.getModulus();
    return new ChunkedInts(
        length,
        (start, target, offset, count) -> {
          try (FileChannel channel = FileChannel.open(file)) {
            new PackedVector(channel, packing).read(start, target, offset, count);
          }
          for (int index = offset; index < offset + count; index++) {
            target[index] = modulus.center(target[index]);
          }
        });
  }

  private static boolean usesRiceCode(RoundSpec spec) {
    return spec.getMessage().getMechanism() > RoundSpec.FORMAT_2_MECHANISM;
  }
}
