package org.nareva.model;

import java.util.Optional;
import org.nareva.model.patient.SumTrainer;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.FloatTensors;

/** Computes one site's update. The caller clips it and adds noise. */
@FunctionalInterface
public interface Trainer {
  /**
   * Returns the trained weights minus {@code model}, in a new array of the same length. Does not
   * modify {@code model}, and throws if the thread is interrupted.
   */
  float[] computeUpdate(float[] model, long round) throws Exception;

  /**
   * For a trainer that needs the tensors' names and shapes. Sites call this method, which may
   * overwrite the values of {@code model} and return them. A trainer that can stop early does so
   * once {@code budget} is exhausted.
   */
  default float[] computeUpdate(FloatTensors model, long round, TimeBudget budget)
      throws Exception {
    return computeUpdate(model.values(), round);
  }

  /**
   * Returns the trainer that clips each patient with this product's code, if this is or wraps one.
   */
  default Optional<SumTrainer> findSumTrainer() {
    return Optional.empty();
  }
}
