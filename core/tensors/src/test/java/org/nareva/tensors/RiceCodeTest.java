package org.nareva.tensors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.masking.Segment;

class RiceCodeTest {
  @TempDir Path directory;

  @Test
  void restoresValuesOfEveryMagnitudeWithOutliers() throws IOException {
    var random = new Random(1);
    for (int shift = 0; shift < Integer.SIZE; shift++) {
      for (int length : new int[] {0, 1, 4096, 50_001}) {
        int currentShift = shift;
        int[] values = random.ints(length).map(value -> value >> currentShift).toArray();
        assertThat(decodeValues(encodeValues(values), length)).isEqualTo(values);
        for (int index = 0; index < length; index += 1 + random.nextInt(9000)) {
          values[index] =
              index % 2 == 0 ? Integer.MIN_VALUE : Integer.MAX_VALUE >> random.nextInt(31);
        }
        byte[] code = encodeValues(values);
        assertThat((long) code.length).isLessThanOrEqualTo(RiceCode.computeMaxSize(length));
        assertThat(decodeValues(code, length)).isEqualTo(values);
      }
    }
  }

  @Test
  void readsAnyRangeOfSeveralSegments() throws IOException {
    var random = new Random(1);
    int[] values = random.ints(2 * Segment.LENGTH + 5000, -9000, 9000).toArray();
    Path file = Files.write(directory.resolve("code"), encodeValues(values));

    IntSource source = RiceFile.scanFile(file, values.length).openValues(file);

    assertThat(Arrays.mismatch(source.toArray(), values)).isEqualTo(-1);
    for (int start : List.of(1, Segment.LENGTH - 7, values.length - 70_000)) {
      int[] range = new int[70_003];
      source.read(start, range, 3, 70_000);
      assertThat(Arrays.mismatch(range, 3, range.length, values, start, start + 70_000))
          .isEqualTo(-1);
    }
  }

  @Test
  void writersIndexReadsItsFileUntilThatIsDamaged() throws IOException {
    int[] values = new Random(1).ints(9 * Segment.LENGTH + 5000, -9000, 9000).toArray();
    var code = new ByteArrayOutputStream();
    RiceFile index = RiceFile.writeValues(code, IntSource.wrap(values));
    byte[] bytes = code.toByteArray();
    Path file = Files.write(directory.resolve("code"), bytes);
    IntSource source = index.openValues(file);

    assertThat(computeChecksum(source)).isEqualTo(computeChecksum(IntSource.wrap(values)));

    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatIOException().isThrownBy(source::toArray).withMessageContaining("is damaged");
  }

  @Test
  void hasTheDocumentedBits() throws IOException {
    // Width 1, then the codes 0, 1 and 6: from the lowest bit, 10000 10 11 00010.
    assertThat(encodeValues(new int[] {0, -1, 3})).containsExactly(0b10100001, 0b00010001);
  }

  @ParameterizedTest
  @ValueSource(doubles = {200, 312, 330, 5000})
  void gaussianTakesLittleMoreThanItsEntropy(double deviation) throws IOException {
    var random = new Random(1);
    int[] values = new int[100_000];
    Arrays.setAll(values, _ -> (int) Math.round(deviation * random.nextGaussian()));
    double entropy = Math.log(deviation * Math.sqrt(2 * Math.PI * Math.E)) / Math.log(2);

    assertThat(8.0 * encodeValues(values).length / values.length)
        .isBetween(entropy, entropy + 0.25);
  }

  @Test
  void rejectsTruncatedExtendedAndZeroedCodes() throws IOException {
    byte[] code = encodeValues(new Random(1).ints(5000, -500, 500).toArray());
    for (byte[] invalid :
        List.of(
            new byte[0],
            Arrays.copyOf(code, code.length - 1),
            Arrays.copyOf(code, code.length + 1),
            new byte[code.length])) {
      assertThatIllegalArgumentException().isThrownBy(() -> decodeValues(invalid, 5000));
    }
  }

  private static long computeChecksum(IntSource source) throws IOException {
    var checksum = new CRC32C();
    source.writeBytes(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    return checksum.getValue();
  }

  private static byte[] encodeValues(int[] values) throws IOException {
    var output = new ByteArrayOutputStream();
    var _ = RiceFile.writeValues(output, IntSource.wrap(values));
    return output.toByteArray();
  }

  private int[] decodeValues(byte[] code, int length) throws IOException {
    Path file = Files.write(directory.resolve("code"), code);
    return RiceFile.scanFile(file, length).openValues(file).toArray();
  }
}
