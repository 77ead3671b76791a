package org.nareva.model;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.records.EncodedRecord;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorLayout;

/** A model as a flat vector. {@link Safetensors} also gives its layout. */
public final class ModelFile {
  public static final int DEFAULT_DIMENSION = 4_000_000;

  private ModelFile() {}

  /** Reads all floating-point tensors, in name order. The values may be NaN or infinite. */
  public static float[] read(Path file) throws IOException {
    return Safetensors.readFloats(file).values();
  }

  /** Opens a model that a user supplies, if it is finite. Every failure names {@code file}. */
  public static TensorFile openFinite(Path file) throws IOException {
    try {
      if (Files.isDirectory(file)) {
        throw new InvalidTensorFileException("expected a safetensors file, found a directory");
      }
      try (TensorFile model = TensorFile.open(file)) {
        model.requireFinite();
      }
      return TensorFile.open(file);
    } catch (InvalidTensorFileException e) {
      throw new InvalidTensorFileException(file, e);
    }
  }

  /** As {@link #openFinite}, on the heap. */
  public static FloatTensors readFinite(Path file) throws IOException {
    try (TensorFile model = openFinite(file)) {
      float[] values = new float[model.getLength()];
      model.read(0, values, 0, values.length);
      return new FloatTensors(model.layout(), values, model.metadata());
    }
  }

  /**
   * Writes the weights of a version saved from {@code model}, as {@link
   * ServerOptimizer#createInitial} has them.
   */
  public static void writeCanonical(
      OutputStream output, TensorFile model, @Nullable ModelDescription description)
      throws IOException {
    TensorInfo info = ServerOptimizer.inheritInfo(model);
    // Adding 0.0 turns -0.0 into 0.0, and adding -0.0 changes nothing.
    float zero = info.metadata().containsKey(FrozenTensors.METADATA_KEY) ? -0f : 0f;
    var values =
        new FloatSource() {
          @Override
          public int getLength() {
            return model.getLength();
          }

          @Override
          public void read(int start, float[] target, int offset, int count) throws IOException {
            model.read(start, target, offset, count);
            for (int index = offset; index < offset + count; index++) {
              target[index] += zero;
            }
          }
        };
    Safetensors.writeFloats(
        output,
        info.layout(),
        (description == null ? info : description.attachToInfo(info)).metadata(),
        values);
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
  public static boolean isBuiltIn(TensorInfo model) {
    return model.layout().equals(createLayout(model.layout().getValueCount()));
  }

  /** Returns the log-odds of a record without features. */
  public static float getIntercept(float[] weights) {
    return (float) (EncodedRecord.INTERCEPT_VALUE * weights[0]);
  }

  public static TensorLayout createLayout(int dimension) {
    return TensorLayout.ofVector("weights", dimension);
  }
}
