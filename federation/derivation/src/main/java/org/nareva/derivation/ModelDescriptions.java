package org.nareva.derivation;

import org.nareva.config.Roster;
import org.nareva.model.ModelDescription;

/** Derives a model file's description from the roster, so that an auditor obtains the same one. */
public final class ModelDescriptions {
  private ModelDescriptions() {}

  public static ModelDescription create(Roster roster, ModelDescription.Privacy privacy) {
    return new ModelDescription(roster.getFederation(), privacy, roster.getSettings().records());
  }
}
