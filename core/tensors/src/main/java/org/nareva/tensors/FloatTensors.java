package org.nareva.tensors;

import java.util.Map;

/** The floating-point tensors of a safetensors file as one vector, which is not copied. */
@SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never compared.
public record FloatTensors(TensorLayout layout, float[] values, Map<String, String> metadata)
    implements TensorInfo {
  public FloatTensors {
    Dimensions.requireMatch(values, layout.getValueCount());
    metadata = Map.copyOf(metadata);
  }
}
