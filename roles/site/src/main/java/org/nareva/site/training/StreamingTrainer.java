package org.nareva.site.training;

import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;

/** A trainer for which neither the model nor the update is on the site's heap. */
public interface StreamingTrainer extends Trainer {
  /** Returns the update, which can be read until {@code input} is closed. */
  FloatSource streamUpdate(TrainingInput input, long round, TimeBudget budget) throws Exception;

  @Override
  default float[] computeUpdate(float[] model, long round) throws Exception {
    return computeUpdate(ModelFile.createTensors(model), round, TimeBudget.createUnlimited());
  }

  @Override
  default float[] computeUpdate(FloatTensors model, long round, TimeBudget budget)
      throws Exception {
    try (TrainingInput input = TrainingInput.wrap(model)) {
      FloatSource update = streamUpdate(input, round, budget);
      float[] values = new float[update.getLength()];
      update.read(0, values, 0, values.length);
      return values;
    }
  }
}
