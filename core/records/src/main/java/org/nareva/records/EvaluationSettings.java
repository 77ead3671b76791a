package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code records.evaluation}: which patients evaluate the model instead of training it.
 *
 * @param subgroups by column, the values that are also evaluated separately
 * @param overlapCount how many subgroups one record can be in, less one for each column. An
 *     evaluation on request states it, and scales its records to fit that many.
 */
public record EvaluationSettings(
    @JsonProperty(value = "held_out_fraction", required = true) double heldOutFraction,
    @JsonProperty("subgroups") Map<String, List<String>> subgroups,
    @JsonProperty("overlap_count") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Integer overlapCount) {
  public static final EvaluationSettings DEFAULT = new EvaluationSettings(0.1, Map.of());

  /** A record's groups are the bits of an int, and group 0 is all held-out records. */
  private static final int MAX_SUBGROUP_COUNT = 30;

  public EvaluationSettings(double heldOutFraction, Map<String, List<String>> subgroups) {
    this(heldOutFraction, subgroups, /* overlapCount= */ null);
  }

  @JsonCreator
  public EvaluationSettings {
    if (overlapCount != null && (overlapCount < 1 || overlapCount >= MAX_SUBGROUP_COUNT)) {
      throw new IllegalArgumentException("overlap_count is out of range: " + overlapCount);
    }
    if (!(heldOutFraction > 0 && heldOutFraction <= 1)) {
      throw new IllegalArgumentException(
          "held_out_fraction must be in (0, 1], got " + heldOutFraction);
    }
    Map<String, List<String>> copy = new TreeMap<>(Objects.requireNonNullElse(subgroups, Map.of()));
    copy.replaceAll((_, values) -> List.copyOf(values));
    subgroups = Collections.unmodifiableMap(copy);
    if (subgroups.values().stream().mapToInt(List::size).sum() > MAX_SUBGROUP_COUNT) {
      throw new IllegalArgumentException(
          "subgroups must list at most " + MAX_SUBGROUP_COUNT + " values");
    }
  }

  /** Depends on the id alone, so a patient stays on one side in every file and round. */
  public boolean isHeldOut(String patientId) {
    return (FeatureHash.combine(0, patientId) >>> 32) < heldOutFraction * 0x1p32;
  }

  /** Returns how many subgroups one record can be in. */
  public int countSubgroupsPerRecord() {
    return subgroups.size() + Objects.requireNonNullElse(overlapCount, 0);
  }

  /** Returns each group's name, in the order of their bits. */
  public List<String> listGroupNames() {
    List<String> names = new ArrayList<>(List.of("all"));
    subgroups.forEach(
        (column, values) -> values.forEach(value -> names.add(column + " = " + value)));
    return names;
  }
}
