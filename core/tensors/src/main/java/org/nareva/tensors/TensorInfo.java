package org.nareva.tensors;

import java.util.Map;

/** What a safetensors header says about its floating-point tensors. */
public interface TensorInfo {
  TensorLayout layout();

  Map<String, String> metadata();

  static TensorInfo of(TensorLayout layout, Map<String, String> metadata) {
    record Header(TensorLayout layout, Map<String, String> metadata) implements TensorInfo {}
    return new Header(layout, Map.copyOf(metadata));
  }
}
