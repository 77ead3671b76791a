package org.nareva.masking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;
import java.util.stream.Stream;

final class Fixtures {
  static final String EDGE_MODULI = "org.nareva.masking.Fixtures#listEdgeModuli";
  static final String ALL_WIDTHS = "org.nareva.masking.Fixtures#listModuliOfAllWidths";
  static final Modulus SMALLEST = Modulus.of(12289);
  static final Modulus LARGEST = Modulus.of(2147389441);
  static final byte[] SPEC_HASH = "spec".getBytes(UTF_8);

  private Fixtures() {}

  /**
   * The second modulus is close to 2^21, the limit of the shorter arithmetic. The fourth rejects a
   * third of the keystream's words, the most possible.
   */
  static Stream<Modulus> listEdgeModuli() {
    return Stream.of(
        SMALLEST,
        findModulus(2_050_000),
        findModulus(1 << 24),
        findModulus((1L << 32) / 3),
        LARGEST);
  }

  static Stream<Modulus> listModuliOfAllWidths() {
    return IntStream.rangeClosed(13, 30).mapToObj(exponent -> findModulus(1L << exponent));
  }

  static Modulus findModulus(long bound) {
    return Modulus.of(Modulus.findSmallestAbove(bound).orElseThrow());
  }

  static Keystream createStream() {
    return Keystream.fromSeed(new byte[0], "test");
  }
}
