package org.nareva.derivation;

import org.nareva.config.Roster;
import org.nareva.model.ModelDescription;

/** Derives a model file's description from the roster, so that an auditor obtains the same one. */
public final class ModelDescriptions {
  /** A task has this parameter if its initial model is another task's noised one. */
  public static final String NOISED_START_KEY = "noised_start";

  private ModelDescriptions() {}

  /** Describes version 0 of the task that {@code roster} selects. */
  public static ModelDescription createInitial(Roster roster) {
    boolean isNoised =
        roster.findTask().filter(task -> task.getParameters().has(NOISED_START_KEY)).isPresent();
    return create(
        roster, isNoised ? ModelDescription.Privacy.NOISED : ModelDescription.Privacy.PUBLIC);
  }

  public static ModelDescription create(Roster roster, ModelDescription.Privacy privacy) {
    return new ModelDescription(roster.getFederation(), privacy, roster.getSettings().records());
  }
}
