package org.nareva.model.copies;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.hospital.CalibratedOptimizer;
import org.nareva.model.hospital.HospitalOptimizer;
import org.nareva.model.hospital.InterceptQuery;
import org.nareva.model.hospital.SlopeQuery;
import org.nareva.model.nesterov.FeatureStatistics;
import org.nareva.model.nesterov.NesterovState;
import org.nareva.model.patient.NewtonOptimizer;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;

/**
 * The compact form in which sites download a sparse readmission model: a {@link KnotCopy}, or an
 * {@link ExactCopy} under the patient unit. Other runs have a {@link QuantizedCopy}, and stored
 * versions also a {@link SparseCopy} or a {@link BitmapCopy}.
 *
 * <p>Rounding errors do not accumulate: a site releases a difference, which the server step adds to
 * its own unrounded state.
 *
 * <p>Encoding is reproducible bit for bit. Replicas and audits repeat it, so a change to it or to
 * any of its constants needs a new format. journal/versions/training-copy.md derives the constants.
 */
public final class TrainingCopy {
  /** The quantization step, in standard deviations of a weight's privacy noise. */
  private static final double STEP_DEVIATIONS = 0.5;

  /** Up to this dimension, a lossless copy is no larger than the default model's quantized one. */
  private static final int MAX_LOSSLESS_DIMENSION = 1 << 19;

  /** Keeps every multiple of the step finite. */
  private static final double MAX_STEP = 0x1p100;

  private TrainingCopy() {}

  /**
   * Returns the copy of a built-in model in which at least half of the weights are zero. Any other
   * model is downloaded as it is published.
   */
  public static Optional<byte[]> encode(Checkpoint checkpoint) throws InvalidTensorFileException {
    FloatTensors model = checkpoint.weights();
    boolean isHospitalStep = HospitalOptimizer.ownsState(checkpoint.optimizerState());
    if ((FeatureMap.hasKnots(model) && !isHospitalStep)
        || NewtonOptimizer.ownsState(checkpoint.optimizerState())) {
      return isSparseBuiltIn(model) ? Optional.of(ExactCopy.encodeModel(model)) : Optional.empty();
    }
    if (FeatureStatistics.isAttached(checkpoint.optimizerState())) {
      return NesterovState.hasTrainingCopy(checkpoint.optimizerState())
          ? Optional.of(SparseCopy.encodeState(checkpoint.optimizerState(), model.values().length))
          : Optional.empty();
    }
    if (!isSparseBuiltIn(model)) {
      return Optional.empty();
    }
    RecordSchema schema = ModelDescription.find(model).map(ModelDescription::records).orElse(null);
    boolean isLossless = model.values().length <= MAX_LOSSLESS_DIMENSION;
    return Optional.of(encodeWithStep(checkpoint, schema, isLossless ? 0 : STEP_DEVIATIONS));
  }

  /**
   * Quantizes a built-in model at {@code stepDeviations} times its noise deviation. The intercept
   * and the numeric columns' weights stay exact, because their errors would shift every prediction.
   */
  public static byte[] encodeWithStep(
      Checkpoint checkpoint, @Nullable RecordSchema schema, double stepDeviations)
      throws InvalidTensorFileException {
    FloatTensors state = checkpoint.optimizerState();
    FloatTensors model = checkpoint.weights();
    boolean isHospitalStep = HospitalOptimizer.ownsState(state);
    double deviation =
        isHospitalStep
            ? HospitalOptimizer.computeWeightNoise(state)
            : CalibratedOptimizer.ownsState(state)
                ? CalibratedOptimizer.computeWeightNoise(state)
                : ServerOptimizer.computeThreshold(state);
    List<Integer> exactIndices = new ArrayList<>(List.of(0));
    if (FeatureMap.hasKnots(model)) {
      IntStream.range(1 + FeatureMap.countCodeWeights(model.values().length), model.values().length)
          .filter(index -> model.values()[index] != 0)
          .forEach(exactIndices::add);
    } else if (schema != null) {
      exactIndices.addAll(schema.computeNumericIndices(model.values().length));
    }
    float step = (float) Math.min(stepDeviations * deviation, MAX_STEP);
    byte[] copy = QuantizedCopy.encodeModel(model, step, exactIndices);
    return isHospitalStep ? KnotCopy.encodeModel(model, copy) : copy;
  }

  /** Returns the copy that format 1 has for {@code model}. It cannot hold an intercept query. */
  public static Optional<byte[]> encodeFormat1(FloatTensors model)
      throws InvalidTensorFileException {
    return isSparseBuiltIn(model) && InterceptQuery.findIn(model).isEmpty()
        ? Optional.of(BitmapCopy.encodeWeights(model.values()))
        : Optional.empty();
  }

  /**
   * Reads a training copy of {@code dimension} weights, or else a safetensors file. The values may
   * be NaN or infinite.
   */
  public static FloatTensors read(Path file, int dimension) throws IOException {
    return read(file, new float[dimension]);
  }

  /** As {@link #read(Path, int)}, but a training copy overwrites all of {@code weights}. */
  public static FloatTensors read(Path file, float[] weights) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] magic = input.readNBytes(QuantizedCopy.MAGIC.length());
      return switch (new String(magic, StandardCharsets.US_ASCII)) {
        case QuantizedCopy.MAGIC -> QuantizedCopy.readModel(input, Files.size(file), weights);
        case KnotCopy.MAGIC -> KnotCopy.readModel(input, weights);
        case ExactCopy.MAGIC -> ExactCopy.readModel(input, weights);
        case SparseCopy.MAGIC -> SparseCopy.readModel(input, weights);
        case BitmapCopy.MAGIC -> BitmapCopy.readModel(input, Files.size(file), weights);
        default -> {
          // As a safetensors header length, each magic exceeds the limit: no file is ambiguous.
          FloatTensors model = Safetensors.readFloats(file);
          // A failure during training would cost budget.
          var _ = InterceptQuery.findIn(model);
          var _ = SlopeQuery.findIn(model);
          var _ = FrozenTensors.findIndices(model);
          yield model;
        }
      };
    }
  }

  /** Returns exactly the next {@code size} bytes of {@code input}, as a little-endian buffer. */
  static ByteBuffer readBytes(InputStream input, int size) throws IOException {
    byte[] bytes = input.readNBytes(size);
    requireValid(bytes.length == size, "size");
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static void requireValid(boolean condition, String field)
      throws InvalidTensorFileException {
    if (!condition) {
      throw new InvalidTensorFileException("the training copy has an invalid " + field);
    }
  }

  private static boolean isSparseBuiltIn(FloatTensors model) {
    if (!ModelFile.isBuiltIn(model)) {
      return false;
    }
    int nonzeroCount = 0;
    for (float weight : model.values()) {
      // Without a branch, which would be mispredicted for every third weight.
      nonzeroCount += -(Float.floatToRawIntBits(weight) & Integer.MAX_VALUE) >>> 31;
    }
    return nonzeroCount <= model.values().length / 2;
  }
}
