package org.nareva.records;

/** The 64-bit hash of feature names. Saved models depend on it, so it must never change. */
public final class FeatureHash {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private FeatureHash() {}

  /** Returns output number {@code value} of the SplitMix64 generator with seed {@code prefix}. */
  public static long combine(long prefix, long value) {
    long bits = prefix + (value + 1) * GOLDEN_RATIO;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Folds the length and then each UTF-16 code unit of {@code text} into {@code prefix}. */
  public static long combine(long prefix, String text) {
    long hash = combine(prefix, text.length());
    for (int i = 0; i < text.length(); i++) {
      hash = combine(hash, (long) text.charAt(i));
    }
    return hash;
  }
}
