package org.nareva.tensors;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The names and shapes that give structure to a flat vector. The vector holds the tensors in name
 * order, each in row-major order.
 */
public record TensorLayout(List<Tensor> tensors) {
  /** The most values in a vector. */
  public static final int MAX_VALUE_COUNT = Integer.MAX_VALUE - 8;

  /** One named tensor. An empty shape is a scalar. */
  public record Tensor(String name, List<Integer> shape) {
    public Tensor {
      shape = List.copyOf(shape);
      if (name.equals(SafetensorsHeader.METADATA_KEY)) {
        throw new IllegalArgumentException("tensor name \"" + name + "\" is reserved");
      }
      long product = 1;
      for (int length : shape) {
        product *= length;
        if (length < 0 || product > MAX_VALUE_COUNT) {
          throw new IllegalArgumentException(
              "tensor \"" + name + "\" has a negative or oversized shape");
        }
      }
    }

    public int getValueCount() {
      return shape.stream().reduce(1, Math::multiplyExact);
    }
  }

  public TensorLayout {
    tensors = tensors.stream().sorted(Comparator.comparing(Tensor::name)).toList();
    if (tensors.stream().map(Tensor::name).distinct().count() != tensors.size()) {
      throw new IllegalArgumentException("tensor names must be distinct");
    }
    if (tensors.stream().mapToLong(Tensor::getValueCount).sum() > MAX_VALUE_COUNT) {
      throw new IllegalArgumentException("tensors hold more than " + MAX_VALUE_COUNT + " values");
    }
  }

  /** Returns the layout of a single one-dimensional tensor. */
  public static TensorLayout ofVector(String name, int length) {
    return new TensorLayout(List.of(new Tensor(name, List.of(length))));
  }

  public int getValueCount() {
    return tensors.stream().mapToInt(Tensor::getValueCount).sum();
  }

  /**
   * Describes the first tensor of {@code expected} that this layout lacks or shapes differently.
   */
  public Optional<String> findMissing(TensorLayout expected) {
    Set<Tensor> present = Set.copyOf(tensors);
    return expected.tensors.stream()
        .filter(tensor -> !present.contains(tensor))
        .findFirst()
        .map(
            tensor ->
                "no floating-point tensor \"%s\" of shape %s"
                    .formatted(tensor.name(), tensor.shape()));
  }
}
