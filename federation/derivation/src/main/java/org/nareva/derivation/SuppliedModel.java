package org.nareva.derivation;

import java.io.IOException;
import java.io.OutputStream;
import org.nareva.config.Optimizer;
import org.nareva.config.Settings;
import org.nareva.model.ServerOptimizer;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;

/** The optimizer state with which a run starts from a supplied model. */
public final class SuppliedModel {
  private SuppliedModel() {}

  /** Returns whether such a run has deltas, and so starts with {@link #writeEmptyState}. */
  public static boolean usesDeltas(Settings settings) {
    return settings.optimizer() != Optimizer.NEWTON;
  }

  public static void writeEmptyState(OutputStream output) throws IOException {
    DeltaOptimizer.writeInitialState(output);
  }

  /** Writes the state of a Newton run, and of every run in formats 1 to 4: the weights again. */
  static void writeWeightsAsState(OutputStream output, TensorFile model) throws IOException {
    Safetensors.writeFloats(
        output, model.layout(), ServerOptimizer.createInitialMetadata(model), model);
  }
}
