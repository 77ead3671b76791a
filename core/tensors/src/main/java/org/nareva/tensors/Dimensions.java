package org.nareva.tensors;

/** Argument checks for the length of a weight vector. */
public final class Dimensions {
  private Dimensions() {}

  public static int requirePositive(int dimension) {
    if (dimension < 1) {
      throw new IllegalArgumentException("dimension must be at least 1, got " + dimension);
    }
    return dimension;
  }

  public static void requireMatch(float[] weights, int dimension) {
    if (weights.length != dimension) {
      throw new IllegalArgumentException(
          "the model has " + weights.length + " weights, expected " + dimension);
    }
  }
}
