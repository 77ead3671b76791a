package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.nareva.masking.Ring.DEGREE;

import java.math.BigInteger;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MaskTest {
  private final Keystream random = Fixtures.createStream();

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void matchesSchoolbookProductInFullAndPartialGroups(Modulus modulus) throws Exception {
    int q = modulus.getValue();
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    int[] masked = new int[131 * DEGREE];
    mask.apply(masked, key);

    ReferenceStream stream = new ReferenceStream(Fixtures.SPEC_HASH, "nareva/mask/v1");
    int[] keyCoefficients = interpolateCoefficients(key, q);
    int firstBlock = 0;
    for (int groupSize : new int[] {128, 3}) {
      int[] group = stream.readResidues(q, groupSize * DEGREE);
      for (int lane : new int[] {0, groupSize - 1}) {
        int[] evaluations = new int[DEGREE];
        Arrays.setAll(evaluations, i -> group[i * groupSize + lane]);
        int start = (firstBlock + lane) * DEGREE;
        assertThat(Arrays.copyOfRange(masked, start, start + DEGREE))
            .isEqualTo(
                multiplySchoolbook(interpolateCoefficients(evaluations, q), keyCoefficients, q));
      }
      firstBlock += groupSize;
    }
  }

  @ParameterizedTest
  @MethodSource({Fixtures.EDGE_MODULI, Fixtures.ALL_WIDTHS})
  void keySumUnmasksSumAtBothEndsOfTheRange(Modulus modulus) {
    int siteCount = 8;
    int maxMagnitude = modulus.getValue() / 2 / siteCount;
    int[] release = new int[9 * DEGREE];
    Arrays.setAll(release, i -> (i % 3 - 1) * maxMagnitude);
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] sum = new int[release.length];
    int[] keySum = new int[DEGREE];
    for (int site = 0; site < siteCount; site++) {
      int[] key = mask.sampleKey(random);
      int[] payload = release.clone();
      mask.apply(payload, key);
      Vectors.add(modulus, sum, 0, payload, 0, sum.length);
      Vectors.add(modulus, keySum, 0, key, 0, DEGREE);
    }
    mask.remove(sum, keySum);
    assertThat(sum).isEqualTo(Arrays.stream(release).map(x -> x * siteCount).toArray());
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void transformIsExactForExtremeInputs(Modulus modulus) {
    int q = modulus.getValue();
    int[] evaluations = new int[DEGREE];
    Arrays.setAll(evaluations, i -> i < DEGREE / 2 ? q - 1 : 1 - q);
    double[][] rows = new double[DEGREE][];
    Arrays.setAll(rows, i -> new double[] {evaluations[i]});
    new InverseNtt(modulus).transformRows(rows);
    int[] expected = interpolateCoefficients(evaluations, q);
    for (int i = 0; i < DEGREE; i++) {
      assertThat(modulus.reduce((long) rows[i][0]))
          .isEqualTo(modulus.multiply(expected[i], DEGREE));
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void roundTripCentersAnyInteger(Modulus modulus) {
    int half = modulus.getValue() / 2;
    int[] edges = {Integer.MIN_VALUE, Integer.MAX_VALUE, half, half + 1, -half, -half - 1, 0};
    int[] values = new int[DEGREE];
    Arrays.setAll(values, i -> edges[i % edges.length]);
    int[] expected = Arrays.stream(values).map(x -> modulus.center(modulus.reduce(x))).toArray();
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    mask.apply(values, key);
    mask.remove(values, key);
    assertThat(values).isEqualTo(expected);
  }

  @Test
  void rejectsPartialBlockAndInvalidKey() {
    Mask mask = new Mask(Fixtures.SMALLEST, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    assertThatIllegalArgumentException().isThrownBy(() -> mask.apply(new int[DEGREE + 1], key));
    assertThatIllegalArgumentException().isThrownBy(() -> mask.apply(new int[DEGREE], new int[1]));
    key[7] = Fixtures.SMALLEST.getValue();
    assertThatIllegalArgumentException().isThrownBy(() -> mask.remove(new int[DEGREE], key));
  }

  /** The quadratic-time definition of the inverse NTT in docs/masking.md. */
  private static int[] interpolateCoefficients(int[] evaluations, int q) {
    long base = 2;
    while (computePower(base, (q - 1) / 2, q) != q - 1) {
      base++;
    }
    long root = computePower(base, (q - 1) / 4096, q);
    int[] coefficients = new int[DEGREE];
    for (int i = 0; i < DEGREE; i++) {
      long inversePoint = computePower(root, -(2 * (Integer.reverse(i) >>> 21) + 1), q);
      long term = Math.floorMod(evaluations[i] * computePower(DEGREE, -1, q), q);
      for (int j = 0; j < DEGREE; j++) {
        coefficients[j] = (int) ((coefficients[j] + term) % q);
        term = term * inversePoint % q;
      }
    }
    return coefficients;
  }

  private static int[] multiplySchoolbook(int[] left, int[] right, int q) {
    int[] product = new int[DEGREE];
    for (int i = 0; i < DEGREE; i++) {
      for (int j = 0; j < DEGREE; j++) {
        long sign = i + j < DEGREE ? 1 : -1;
        int k = (i + j) % DEGREE;
        product[k] = Math.floorMod(product[k] + sign * left[i] * right[j], q);
      }
    }
    return product;
  }

  private static long computePower(long base, int exponent, int q) {
    return BigInteger.valueOf(base)
        .modPow(BigInteger.valueOf(exponent), BigInteger.valueOf(q))
        .longValueExact();
  }
}
