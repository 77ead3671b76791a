package org.nareva.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Parameters of local training.
 *
 * @param learningRate the fraction of a diagonal Newton step that the first epoch takes
 * @param localEpochs passes over the records
 * @param regularization coefficient of half the squared norm of the update, added to the mean loss;
 *     it keeps the clip norm for features that are frequent enough to outweigh the privacy noise
 */
public record TrainingSettings(
    @JsonProperty("learning_rate") double learningRate,
    @JsonProperty("local_epochs") int localEpochs,
    @JsonProperty("regularization") double regularization) {
  public static final TrainingSettings DEFAULT = new TrainingSettings(1, 1, 0.01);

  private static final int MAX_EPOCHS = 1000;

  public TrainingSettings {
    if (!(learningRate > 0 && learningRate <= 1)) {
      throw new IllegalArgumentException("learning_rate must be in (0, 1], got " + learningRate);
    }
    if (localEpochs < 1 || localEpochs > MAX_EPOCHS) {
      throw new IllegalArgumentException(
          "local_epochs must be in [1, " + MAX_EPOCHS + "], got " + localEpochs);
    }
    if (!(regularization > 0 && Double.isFinite(regularization))) {
      throw new IllegalArgumentException(
          "regularization must be positive and finite, got " + regularization);
    }
  }

  /** Creates settings in which each null parameter has its default value. */
  @JsonCreator
  public static TrainingSettings create(
      @JsonProperty("learning_rate") @Nullable Double learningRate,
      @JsonProperty("local_epochs") @Nullable Integer localEpochs,
      @JsonProperty("regularization") @Nullable Double regularization) {
    return new TrainingSettings(
        Objects.requireNonNullElse(learningRate, DEFAULT.learningRate),
        Objects.requireNonNullElse(localEpochs, DEFAULT.localEpochs),
        Objects.requireNonNullElse(regularization, DEFAULT.regularization));
  }
}
