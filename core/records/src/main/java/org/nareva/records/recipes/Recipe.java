package org.nareva.records.recipes;

import java.io.IOException;

/** Translates one format of export into facts. It takes no decision about a label. */
public abstract sealed class Recipe permits OmopRecipe, FhirRecipe {
  /** Names the export in messages. */
  abstract String getName();

  abstract void readFacts(FactStore store) throws IOException;
}
