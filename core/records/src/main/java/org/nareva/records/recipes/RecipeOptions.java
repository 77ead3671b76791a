package org.nareva.records.recipes;

import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a hospital declares about its export.
 *
 * @param declarations by field, each CODE=MEANING as the user wrote it
 * @param timeZone into which times with an offset are converted; null keeps the written day
 * @param allowsAbsentReferences whether the export omits rows on purpose that others refer to
 */
public record RecipeOptions(
    List<String> electiveValues,
    Map<CodedField, List<String>> declarations,
    @Nullable ZoneId timeZone,
    boolean allowsAbsentReferences) {
  /** A field whose codes decide a label or a feature. Its option has the name in lower case. */
  public enum CodedField {
    VISIT,
    DISCHARGE,
    SEX,
    STATUS,
    PRIORITY
  }

  boolean isElectiveValue(String value) {
    return electiveValues.stream().anyMatch(value::equalsIgnoreCase);
  }
}
