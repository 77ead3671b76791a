package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShamirTest {
  private static final int[] POINTS = {1, 2, 3, 4, 5, 6, 7};

  private final Keystream random = Fixtures.createStream();

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void sharesAreValuesOfOneRandomPolynomial(Modulus modulus) {
    int[] points = {1, 2, 3, 4, modulus.getValue() - 1};
    int[][] shares = new Shamir(modulus, 5).split(new int[] {42}, points, random);
    int[] coefficients = Fixtures.createStream().sampleResidues(modulus, 4);
    for (int holder = 0; holder < points.length; holder++) {
      BigInteger value = BigInteger.valueOf(42);
      for (int degree = 1; degree <= 4; degree++) {
        BigInteger power = BigInteger.valueOf(points[holder]).pow(degree);
        value = value.add(power.multiply(BigInteger.valueOf(coefficients[4 - degree])));
      }
      assertThat(shares[holder])
          .containsExactly(value.mod(BigInteger.valueOf(modulus.getValue())).intValueExact());
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void exactlyTheSubsetsOfFiveOrMoreRecoverTheSum(Modulus modulus) {
    Shamir shamir = new Shamir(modulus, 5);
    int[] secretSum = new int[16];
    int[][] shareSums = new int[POINTS.length][16];
    for (int site = 0; site < 3; site++) {
      int[] secret = random.sampleResidues(modulus, 16);
      Vectors.add(modulus, secretSum, 0, secret, 0, 16);
      int[][] shares = shamir.split(secret, POINTS, random);
      for (int holder = 0; holder < POINTS.length; holder++) {
        Vectors.add(modulus, shareSums[holder], 0, shares[holder], 0, 16);
      }
    }
    for (int subset : IntStream.range(1, 128).toArray()) {
      int[] points = Arrays.stream(POINTS).filter(x -> ((subset >> (x - 1)) & 1) == 1).toArray();
      int[][] shares = Arrays.stream(points).mapToObj(x -> shareSums[x - 1]).toArray(int[][]::new);
      int[] result = new Shamir(modulus, 1).interpolate(points, shares);
      assertThat(Arrays.equals(result, secretSum)).isEqualTo(points.length >= 5);
    }
  }

  @Test
  void rejectsInvalidPointsAndShares() {
    Shamir shamir = new Shamir(Fixtures.SMALLEST, 2);
    for (int[] points : new int[][] {{1}, {1, 1}, {0, 1}, {1, 12289}}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> shamir.split(new int[1], points, random));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> shamir.interpolate(points, new int[points.length][1]));
    }
    for (int[][] shares : new int[][][] {{{0}}, {{0}, {0, 0}}, {{0}, {12289}}}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> shamir.interpolate(new int[] {1, 2}, shares));
    }
  }
}
