package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShamirTest {
  private static final int[] POINTS = {1, 2, 3, 4, 5, 6, 7};

  private final Keystream random = Fixtures.createStream();

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void fiveValuesDetermineTheirPolynomial(Modulus modulus) {
    int[] coefficients = random.sampleResidues(modulus, 5);
    IntFunction<int[]> polynomial =
        x -> {
          int value = 0;
          for (int coefficient : coefficients) {
            value = modulus.reduce((long) value * x + coefficient);
          }
          return new int[] {value};
        };
    int[] points = {1, 2, 3, 4, modulus.getValue() - 1};
    int[][] shares = Arrays.stream(points).mapToObj(polynomial).toArray(int[][]::new);
    for (int target : new int[] {0, 3, 7, modulus.getValue() - 2}) {
      assertThat(new Shamir(modulus, 5).evaluateAt(target, points, shares))
          .isEqualTo(polynomial.apply(target));
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void exactlyTheSubsetsOfFiveOrMoreRecoverTheSum(Modulus modulus) {
    Shamir shamir = new Shamir(modulus, 5);
    int[] secretSum = new int[16];
    int[][] shareSums = new int[POINTS.length][16];
    for (int site = 0; site < 3; site++) {
      int[] drawnPoints = Arrays.copyOf(POINTS, 5);
      int[][] drawn = new int[5][];
      Arrays.setAll(drawn, _ -> random.sampleResidues(modulus, 16));
      Vectors.add(modulus, secretSum, 0, shamir.interpolate(drawnPoints, drawn), 0, 16);
      for (int holder = 0; holder < POINTS.length; holder++) {
        int[] share = shamir.evaluateAt(POINTS[holder], drawnPoints, drawn);
        Vectors.add(modulus, shareSums[holder], 0, share, 0, 16);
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
          .isThrownBy(() -> shamir.interpolate(points, new int[points.length][1]));
    }
    for (int[][] shares : new int[][][] {{{0}}, {{0}, {0, 0}}, {{0}, {12289}}}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> shamir.interpolate(new int[] {1, 2}, shares));
    }
  }
}
