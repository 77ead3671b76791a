package org.nareva.tensors;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The tensors that every version of a run keeps bit for bit. A model's metadata names them in a
 * JSON array, so the hash in each signed version covers the list.
 *
 * <p>Sites still send noise for these values, because the noise also hides the mask's key. The
 * server step discards it.
 */
public final class FrozenTensors {
  public static final String METADATA_KEY = "frozen_tensors";

  /** The names of normalization statistics in PyTorch, Keras, PaddlePaddle and Flax. */
  private static final Pattern RUNNING_STATISTIC =
      Pattern.compile(
          "((running|moving)_|\\._)(mean|var|variance)(:\\d+)?$|(^|[./])batch_stats[./]");

  /** The frozen ranges of indices. */
  private final NavigableMap<Integer, Integer> endsByStart;

  private FrozenTensors(NavigableMap<Integer, Integer> endsByStart) {
    this.endsByStart = endsByStart;
  }

  /** Returns the indices of the frozen values of {@code model}. */
  public static BitSet findIndices(TensorInfo model) throws InvalidTensorFileException {
    var indices = new BitSet();
    parse(model).endsByStart.forEach(indices::set);
    return indices;
  }

  /**
   * Zeroes the frozen ones of the values {@code [start, start + count)}, which are at {@code
   * chunk[0]}.
   */
  public void clearValues(float[] chunk, int start, int count) {
    forEachRange(start, count, (from, end) -> Arrays.fill(chunk, from, end, 0));
  }

  void clearValues(double[] chunk, int start, int count) {
    forEachRange(start, count, (from, end) -> Arrays.fill(chunk, from, end, 0));
  }

  private void forEachRange(int start, int count, BiConsumer<Integer, Integer> consumer) {
    int first = Objects.requireNonNullElse(endsByStart.floorKey(start), start);
    endsByStart
        .subMap(first, start + count)
        .forEach(
            (from, end) ->
                consumer.accept(
                    Math.max(0, from - start), Math.clamp((long) end - start, 0, count)));
  }

  public static FrozenTensors parse(TensorInfo model) throws InvalidTensorFileException {
    Set<String> names = parseNames(model);
    NavigableMap<Integer, Integer> endsByStart = new TreeMap<>();
    int start = 0;
    for (TensorLayout.Tensor tensor : model.layout().tensors()) {
      int end = start + tensor.getValueCount();
      if (names.remove(tensor.name()) && end > start) {
        endsByStart.put(start, end);
      }
      start = end;
    }
    if (!names.isEmpty()) {
      throw new InvalidTensorFileException(
          "metadata %s names \"%s\", which is not a floating-point tensor of the model"
              .formatted(METADATA_KEY, names.iterator().next()));
    }
    return new FrozenTensors(endsByStart);
  }

  /** Requires that {@code model} freezes all its running statistics, and not all its values. */
  public static void requireTrainable(TensorInfo model) throws InvalidTensorFileException {
    int frozenCount =
        parse(model).endsByStart.entrySet().stream()
            .mapToInt(range -> range.getValue() - range.getKey())
            .sum();
    if (frozenCount == model.layout().getValueCount()) {
      throw new InvalidTensorFileException(
          "metadata " + METADATA_KEY + " names every tensor, so no round could change the model");
    }
    Set<String> names = parseNames(model);
    for (TensorLayout.Tensor tensor : model.layout().tensors()) {
      if (RUNNING_STATISTIC.matcher(tensor.name()).find() && !names.contains(tensor.name())) {
        throw new InvalidTensorFileException(
            "tensor \"%s\" is a running statistic, and privacy noise would make a variance negative; save the model with nareva.save_weights(network, path), or list its buffers and untrained weights in the safetensors metadata %s, as a JSON array of names"
                .formatted(tensor.name(), METADATA_KEY));
      }
    }
  }

  static Set<String> parseNames(TensorInfo model) throws InvalidTensorFileException {
    Set<String> names = new HashSet<>();
    String text = model.metadata().get(METADATA_KEY);
    if (text == null) {
      return names;
    }
    String message = "metadata " + METADATA_KEY + " is not a JSON array of tensor names";
    try {
      JsonNode array = JsonMapper.shared().readTree(text);
      if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isString)) {
        throw new InvalidTensorFileException(message);
      }
      array.forEach(name -> names.add(name.stringValue()));
      return names;
    } catch (JacksonException _) {
      throw new InvalidTensorFileException(message);
    }
  }
}
