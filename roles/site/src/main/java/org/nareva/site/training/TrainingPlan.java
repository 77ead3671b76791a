package org.nareva.site.training;

import java.time.Duration;
import org.nareva.model.Trainer;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorNames;

/**
 * How a site trains. {@link TrainerTrial} creates it before the site sees any message, so no
 * aggregator can influence it.
 *
 * @param layout the tensors that the trainer accepts; the site declines any other model
 * @param names the ties and the order of those tensors
 * @param duration the public time from the start of training until the release is sent
 * @param sharesCores whether other sites run on the same cores. The time that an in-process trainer
 *     waits for a core then does not count toward its cutoff.
 */
public record TrainingPlan(
    Trainer trainer,
    TensorLayout layout,
    TensorNames names,
    Duration duration,
    boolean sharesCores) {
  public TrainingPlan(
      Trainer trainer, TensorLayout layout, Duration duration, boolean sharesCores) {
    this(trainer, layout, TensorNames.DEFAULT, duration, sharesCores);
  }

  public TrainingPlan withTrainer(Trainer replacement) {
    return new TrainingPlan(replacement, layout, names, duration, sharesCores);
  }
}
