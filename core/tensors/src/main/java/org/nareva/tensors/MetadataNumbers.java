package org.nareva.tensors;

import java.util.Arrays;
import java.util.stream.Collectors;

/** Stores doubles exactly in safetensors metadata. */
public final class MetadataNumbers {
  private MetadataNumbers() {}

  public static String formatArray(double[] values) {
    return Arrays.stream(values).mapToObj(Double::toString).collect(Collectors.joining(" "));
  }

  /** Fills {@code values} with the finite numbers under {@code key}. */
  public static void parseInto(double[] values, TensorInfo tensors, String key)
      throws InvalidTensorFileException {
    String[] fields = tensors.metadata().getOrDefault(key, "").split(" ", -1);
    String message = "metadata needs %d finite numbers for %s".formatted(values.length, key);
    if (fields.length != values.length) {
      throw new InvalidTensorFileException(message);
    }
    try {
      Arrays.setAll(values, index -> Double.parseDouble(fields[index]));
    } catch (NumberFormatException _) {
      throw new InvalidTensorFileException(message);
    }
    if (!Arrays.stream(values).allMatch(Double::isFinite)) {
      throw new InvalidTensorFileException(message);
    }
  }

  public static double parseNonNegative(TensorInfo tensors, String key)
      throws InvalidTensorFileException {
    double[] values = new double[1];
    parseInto(values, tensors, key);
    if (values[0] < 0) {
      throw new InvalidTensorFileException("metadata has a negative number for " + key);
    }
    return values[0];
  }
}
