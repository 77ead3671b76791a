package org.nareva.config;

import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;

/**
 * Bounds {@code held_out_fraction}. The region sees whether a site's own command fails on its
 * table, so a task that narrowed that table to single patients could search for their ids' hashes.
 */
final class HeldOutLimits {
  private static final double MAX_TRAINING_FRACTION = 0.5;
  private static final double MIN_OWN_MODEL_FRACTION = 0.01;

  private HeldOutLimits() {}

  /** Checks the task that {@code task} selects. */
  static void requireTaskFraction(Roster task) {
    RecordSchema records = task.getSettings().records();
    EvaluationSettings settings = records == null ? null : records.evaluation();
    if (settings == null) {
      return;
    }
    if (task.getTaskKind() == TaskKind.TRAINING) {
      requireTrainingFraction(settings);
    } else if (task.findEvaluation().filter(each -> each.getRequest().hasOwnModel()).isPresent()) {
      ConfigException.require(
          settings.heldOutFraction() >= MIN_OWN_MODEL_FRACTION,
          "an own model's evaluation needs a held_out_fraction of at least %s, not %s",
          MIN_OWN_MODEL_FRACTION,
          settings.heldOutFraction());
    }
  }

  static void requireTrainingFraction(EvaluationSettings settings) {
    ConfigException.require(
        settings.heldOutFraction() <= MAX_TRAINING_FRACTION,
        "records.evaluation.held_out_fraction must be at most %s, not %s",
        MAX_TRAINING_FRACTION,
        settings.heldOutFraction());
  }
}
