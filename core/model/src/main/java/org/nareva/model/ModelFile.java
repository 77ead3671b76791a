package org.nareva.model;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.nareva.records.EncodedRecord;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;

/** A model as a flat vector. {@link Safetensors} also gives its layout. */
public final class ModelFile {
  public static final int DEFAULT_DIMENSION = 4_000_000;

  private ModelFile() {}

  /** Reads all floating-point tensors, in name order. The values may be NaN or infinite. */
  public static float[] read(Path file) throws IOException {
    return Safetensors.readFloats(file).values();
  }

  /** Reads a model that a user supplies. Every failure names {@code file}. */
  public static FloatTensors readFinite(Path file) throws IOException {
    try {
      if (Files.isDirectory(file)) {
        throw new InvalidTensorFileException("expected a safetensors file, found a directory");
      }
      return requireFinite(Safetensors.readFloats(file));
    } catch (InvalidTensorFileException e) {
      throw new InvalidTensorFileException(file, e);
    }
  }

  /** Returns {@code model} if it has at least one value, and no NaN or infinity. */
  public static FloatTensors requireFinite(FloatTensors model) throws InvalidTensorFileException {
    float[] values = model.values();
    if (values.length == 0) {
      throw new InvalidTensorFileException("no floating-point tensor has a value");
    }
    int index = 0;
    for (TensorLayout.Tensor tensor : model.layout().tensors()) {
      for (int end = index + tensor.getValueCount(); index < end; index++) {
        if (!Float.isFinite(values[index])) {
          throw new InvalidTensorFileException(
              "tensor \"" + tensor.name() + "\" holds " + values[index]);
        }
      }
    }
    return model;
  }

  /** Writes the weights of a version saved from {@code model}, without a description. */
  public static void writeCanonical(OutputStream output, FloatTensors model) throws IOException {
    Safetensors.writeFloats(output, ServerOptimizer.createInitial(model).weights());
  }

  /** Writes the readmission model's layout: one F32 tensor called "weights". */
  public static void write(OutputStream output, float[] weights) throws IOException {
    Safetensors.writeFloats(output, createTensors(weights));
  }

  /** Gives {@code weights} the readmission model's layout, without copying them. */
  public static FloatTensors createTensors(float[] weights) {
    return new FloatTensors(createLayout(weights.length), weights, Map.of());
  }

  /** Returns whether {@code model} has the layout that the built-in trainer and scoring expect. */
  public static boolean isBuiltIn(FloatTensors model) {
    return model.layout().equals(createLayout(model.values().length));
  }

  /** Returns the log-odds of a record without features. */
  public static float getIntercept(float[] weights) {
    return (float) (EncodedRecord.INTERCEPT_VALUE * weights[0]);
  }

  public static TensorLayout createLayout(int dimension) {
    return TensorLayout.ofVector("weights", dimension);
  }
}
