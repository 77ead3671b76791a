package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The enumeration behind the norm check's bound for a sparse key error in
 * docs/design/quantization.md.
 */
class SparseKeyErrorTest {
  /** The consecutive coefficients of one ring element in one block. */
  private static final int WINDOW_LENGTH = 256;

  @ParameterizedTest
  @ValueSource(ints = {12_289, 40_961, 61_441, 65_537})
  void everyGeometricSequenceOfAPrimitiveRootHasALargeNorm(int q) {
    Modulus modulus = Modulus.of(q);
    var squaredNorms =
        IntStream.range(1, q)
            .filter(root -> modulus.computePower(root, Ring.DEGREE) == q - 1)
            .mapToLong(root -> findMinSquaredNorm(modulus, root))
            .summaryStatistics();

    assertThat(squaredNorms.getCount()).isEqualTo(Ring.DEGREE);
    assertThat(Math.sqrt((double) squaredNorms.getMin() / WINDOW_LENGTH)).isGreaterThan(0.2 * q);
  }

  /** Slides a window along each orbit of {@code root}. Magnitudes repeat after 2048 terms. */
  private static long findMinSquaredNorm(Modulus modulus, int root) {
    var visited = new BitSet();
    long[] squares = new long[Ring.DEGREE];
    long min = Long.MAX_VALUE;
    for (int first = 1; first <= modulus.getValue() / 2; first = visited.nextClearBit(first)) {
      int magnitude = first;
      long sum = 0;
      for (int i = 0; i < Ring.DEGREE; i++) {
        visited.set(magnitude);
        squares[i] = (long) magnitude * magnitude;
        sum += i < WINDOW_LENGTH ? squares[i] : 0;
        magnitude = Math.abs(modulus.center(modulus.multiply(magnitude, root)));
      }
      for (int i = 0; i < Ring.DEGREE; i++) {
        min = Math.min(min, sum);
        sum += squares[(i + WINDOW_LENGTH) % Ring.DEGREE] - squares[i];
      }
    }
    return min;
  }
}
