package org.nareva.model;

import java.io.IOException;

/** Trains logistic regression on one site's records. Deterministic and thread-safe. */
public final class ReadmissionTrainer implements Trainer {
  private final RecordSource records;
  private final TrainingSettings settings;

  public ReadmissionTrainer(RecordSource records, TrainingSettings settings) {
    this.records = records;
    this.settings = settings;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) throws IOException {
    return Lbfgs.minimize(
        new LogisticObjective(model, records, _ -> settings.regularization()),
        settings.learningRate(),
        settings.localEpochs());
  }
}
