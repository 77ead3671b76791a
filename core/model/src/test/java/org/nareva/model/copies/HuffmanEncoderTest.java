package org.nareva.model.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;

class HuffmanEncoderTest {
  @Test
  void zlibAndTheDecoderReadRandomDistributions() throws Exception {
    var random = new Random(1);
    for (int size = 0; size < 2000; size++) {
      byte[] input = new byte[size];
      double deviation = Math.scalb(1.0, random.nextInt(-3, 10));
      for (int index = 0; index < size; index++) {
        input[index] = (byte) Math.round(deviation * random.nextGaussian());
      }
      assertRoundTrip(input);
    }
  }

  @Test
  void limitsTheCodeLengthsOfExponentialFrequencies() throws Exception {
    var input = new ByteArrayOutputStream();
    for (int symbol = 0; symbol < 20; symbol++) {
      byte[] repeated = new byte[1 << symbol];
      Arrays.fill(repeated, (byte) symbol);
      input.writeBytes(repeated);
    }
    assertRoundTrip(input.toByteArray());
  }

  private static void assertRoundTrip(byte[] input) throws Exception {
    byte[] encoded = HuffmanEncoder.encodeBytes(input);
    assertThat((long) encoded.length)
        .isLessThanOrEqualTo(HuffmanEncoder.computeMaxSize(input.length));
    var decoder = new HuffmanDecoder(new ByteArrayInputStream(encoded), encoded.length);
    byte[] literals = new byte[input.length];
    decoder.decodeBytes(literals, literals.length);
    decoder.requireEnd();
    assertThat(literals).isEqualTo(input);
    try (var inflater = new Inflater(/* nowrap= */ true)) {
      inflater.setInput(encoded);
      byte[] decoded = new byte[input.length + 1];
      assertThat(Arrays.copyOf(decoded, inflater.inflate(decoded))).isEqualTo(input);
      assertThat(inflater.finished()).isTrue();
      assertThat(inflater.getRemaining()).isZero();
    }
  }
}
