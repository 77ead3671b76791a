package org.nareva.tensors;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.masking.Segment;

class ScratchIntsTest {
  @Test
  void storesUnalignedRangesOfMoreSegmentsThanFilesAndLeavesNoFile(@TempDir Path directory)
      throws IOException {
    int length = 17 * Segment.LENGTH + 5;
    int rangeLength = 700_001;
    try (var scratch = new ScratchInts(directory, length)) {
      for (int start = 0; start < length; start += rangeLength) {
        int[] values = IntStream.range(start - 1, Math.min(length, start + rangeLength)).toArray();
        scratch.write(start, values, 1, values.length - 1);
      }

      for (Segment segment : Segment.split(length)) {
        int[] values = new int[segment.length()];
        scratch.read(segment.start(), values, 0, values.length);
        int[] expected = IntStream.range(segment.start(), segment.end()).toArray();
        assertThat(Arrays.mismatch(values, expected)).isEqualTo(-1);
      }
      assertThat(computeChecksum(scratch))
          .isEqualTo(computeChecksum(new ChunkedInts(length, scratch::read)));
      assertThat(directory).isEmptyDirectory();
    }
  }

  private static long computeChecksum(IntSource source) throws IOException {
    var checksum = new CRC32C();
    source.writeBytes(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    return checksum.getValue();
  }
}
