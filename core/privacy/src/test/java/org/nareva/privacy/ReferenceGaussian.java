package org.nareva.privacy;

import java.math.BigInteger;
import java.util.Random;

/** The exact sampler of Canonne, Kamath and Steinke (2020): rejection from a discrete Laplace. */
final class ReferenceGaussian {
  private final Random random = new Random(1);

  int sampleValue(int sigma) {
    BigInteger twiceVariance = BigInteger.valueOf(2L * sigma * sigma);
    while (true) {
      int candidate = sampleLaplace(sigma);
      BigInteger distance = BigInteger.valueOf(Math.abs(candidate) - sigma);
      if (sampleBernoulliExp(distance.pow(2), twiceVariance)) {
        return candidate;
      }
    }
  }

  private int sampleLaplace(int scale) {
    while (true) {
      int magnitude = random.nextInt(scale);
      if (sampleBernoulliExp(BigInteger.valueOf(magnitude), BigInteger.valueOf(scale))) {
        while (sampleBernoulliExp(BigInteger.ONE, BigInteger.ONE)) {
          magnitude += scale;
        }
        boolean isNegative = random.nextBoolean();
        if (!isNegative || magnitude != 0) {
          return isNegative ? -magnitude : magnitude;
        }
      }
    }
  }

  /** Returns true with probability {@code exp(-numerator / denominator)}. */
  private boolean sampleBernoulliExp(BigInteger numerator, BigInteger denominator) {
    if (numerator.compareTo(denominator) > 0) {
      return sampleBernoulliExp(BigInteger.ONE, BigInteger.ONE)
          && sampleBernoulliExp(numerator.subtract(denominator), denominator);
    }
    long k = 1;
    while (random.nextLong(denominator.longValueExact() * k) < numerator.longValueExact()) {
      k++;
    }
    return k % 2 == 1;
  }
}
