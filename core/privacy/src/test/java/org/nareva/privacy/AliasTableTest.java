package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class AliasTableTest {
  private static final int COLUMN_BITS = 148;

  /** Counts, by bisection in each column, how many of all 2^160 inputs yield each outcome. */
  @Test
  void everyProbabilityIsExactIncludingTheTail() {
    BigInteger[] weights = DiscreteGaussian.computeWeights(300, 1, 3900);
    AliasTable table = new AliasTable(weights);
    BigInteger capacity = BigInteger.ONE.shiftLeft(COLUMN_BITS);
    BigInteger[] counts = new BigInteger[AliasTable.SIZE];
    Arrays.fill(counts, BigInteger.ZERO);
    for (int column = 0; column < AliasTable.SIZE; column++) {
      int alias = sampleAt(table, column, capacity.subtract(BigInteger.ONE));
      BigInteger threshold = BigInteger.ZERO;
      for (int bit = COLUMN_BITS - 1; bit >= 0; bit--) {
        if (sampleAt(table, column, threshold.setBit(bit).subtract(BigInteger.ONE)) != alias) {
          threshold = threshold.setBit(bit);
        }
      }
      counts[column] = counts[column].add(threshold);
      counts[alias] = counts[alias].add(capacity.subtract(threshold));
    }
    BigInteger totalWeight = Arrays.stream(weights).reduce(BigInteger.ZERO, BigInteger::add);
    for (int i = 1; i < AliasTable.SIZE; i++) {
      BigInteger weight = i < weights.length ? weights[i] : BigInteger.ZERO;
      assertThat(counts[i]).isEqualTo(weight.shiftLeft(160).divide(totalWeight));
    }
    assertThat(counts[weights.length - 1]).isPositive();
  }

  private static int sampleAt(AliasTable table, int column, BigInteger position) {
    RandomGenerator suffixSource =
        new RandomGenerator() {
          @Override
          public long nextLong() {
            throw new AssertionError("a tie must be resolved through nextBytes");
          }

          @Override
          public void nextBytes(byte[] bytes) {
            byte[] encoded = position.setBit(COLUMN_BITS).toByteArray();
            System.arraycopy(encoded, encoded.length - bytes.length, bytes, 0, bytes.length);
          }
        };
    return table.sampleOutcome(position.shiftRight(128).intValue() << 12 | column, suffixSource);
  }
}
