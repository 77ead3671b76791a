package org.nareva.model;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;

/** A model as a flat vector. {@link Safetensors} also gives its layout. */
public final class ModelFile {
  public static final int DEFAULT_DIMENSION = 4_000_000;

  private ModelFile() {}

  /** Reads all floating-point tensors, in name order. The values may be NaN or infinite. */
  public static float[] read(Path file) throws IOException {
    return Safetensors.readFloats(file).values();
  }

  /** Writes the readmission model's layout: one F32 tensor called "weights". */
  public static void write(OutputStream output, float[] weights) throws IOException {
    Safetensors.writeFloats(
        output, new FloatTensors(createLayout(weights.length), weights, Map.of()));
  }

  static TensorLayout createLayout(int dimension) {
    return TensorLayout.ofVector("weights", dimension);
  }
}
