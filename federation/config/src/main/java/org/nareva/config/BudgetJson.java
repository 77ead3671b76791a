package org.nareva.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.Budget;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** A {@link Budget} in a roster. A share of 1 is omitted, as in the rosters of formats 1 to 4. */
record BudgetJson(
    double epsilon,
    double delta,
    long plannedRounds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double share) {
  @JsonSerialize(converter = Encoder.class)
  @JsonDeserialize(converter = Decoder.class)
  interface MixIn {}

  static final class Encoder extends StdConverter<Budget, BudgetJson> {
    @Override
    public BudgetJson convert(Budget budget) {
      return new BudgetJson(
          budget.epsilon(),
          budget.delta(),
          budget.plannedRounds(),
          budget.share() == 1 ? null : budget.share());
    }
  }

  static final class Decoder extends StdConverter<BudgetJson, Budget> {
    @Override
    public Budget convert(BudgetJson json) {
      return new Budget(
          json.epsilon,
          json.delta,
          json.plannedRounds,
          Objects.requireNonNullElse(json.share, 1.0));
    }
  }
}
