package org.nareva.records.recipes;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.records.InvalidRecordsException;

/** Translates one format of export into facts. It takes no decision about a label. */
public abstract sealed class Recipe permits OmopRecipe, FhirRecipe {
  final RecipeOptions options;

  Recipe(RecipeOptions options) {
    this.options = options;
  }

  /** Names the export in messages. */
  abstract String getName();

  /** Returns the lines that count the visits which it ignored or whose codes are empty. */
  abstract List<String> readFacts(FactStore store, int exportDay) throws IOException;

  /** One refusal names every missing declaration, since a run can take an hour. */
  final void requireNoProblems(Stream<List<String>> problemLists) throws InvalidRecordsException {
    List<String> problems = problemLists.flatMap(List::stream).toList();
    if (!problems.isEmpty()) {
      throw new InvalidRecordsException(getName(), String.join(". ", problems));
    }
  }
}
