package org.nareva.bench.campaign;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Seeded random choices. {@link Random}'s algorithm is specified, so a seed replays anywhere. */
final class Sampler {
  private final Random random;

  Sampler(long seed) {
    // Random's first outputs are correlated for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds are inclusive. */
  int drawInt(int low, int high) {
    return low + random.nextInt(high - low + 1);
  }

  /** Returns a uniform value, rounded to two decimals. */
  double drawDouble(double low, double high) {
    return Math.round(100 * (low + random.nextDouble() * (high - low))) / 100.0;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
