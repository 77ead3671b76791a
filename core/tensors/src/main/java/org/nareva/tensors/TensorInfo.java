package org.nareva.tensors;

import java.util.Map;

/** What a safetensors header says about its floating-point tensors. */
public interface TensorInfo {
  TensorLayout layout();

  Map<String, String> metadata();

  static TensorInfo of(TensorLayout layout, Map<String, String> metadata) {
    record Info(TensorLayout layout, Map<String, String> metadata)
        implements TensorInfo {}
    return new Info(layout, Map.copyOf(metadata));
  }
}
