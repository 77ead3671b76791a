package org.nareva.protocol.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;

/**
 * The limits that a site enforces, from its own policy file. No other node can change them.
 *
 * @param trainingDuration the time from the start of training until the release is sent, or null to
 *     derive it from the start-up trial
 */
public record SitePolicy(Budget budget, int minSites, @Nullable Duration trainingDuration) {
  public SitePolicy {
    ConfigException.require(minSites >= 0, "min_sites must be 0 or more, not %d", minSites);
    ConfigException.require(
        trainingDuration == null || trainingDuration.isPositive(),
        "training_duration must be positive");
  }

  public SitePolicy(Budget budget, int minSites) {
    this(budget, minSites, null);
  }

  /** Returns the policy that accepts exactly the terms of {@code settings}. */
  static SitePolicy create(Settings settings) {
    return new SitePolicy(settings.budget(), settings.minSites());
  }

  /** Returns why this policy declines some or all rounds under {@code settings}. */
  public Optional<String> findConflict(Settings settings) {
    if (budget.getAllowance() < settings.budget().getAllowance()) {
      return Optional.of(
          ("policy.toml allows less for one release than the roster's epsilon %s over %d rounds,"
                  + " so the site declines rounds that cost more")
              .formatted(settings.budget().epsilon(), settings.budget().plannedRounds()));
    }
    int minFloor = Calibration.computeFloor(settings.minSites(), settings.floorFraction(), 0);
    return minSites > minFloor
        ? Optional.of(
            "the site declines rounds whose floor is below its min_sites of %d; the roster allows %d"
                .formatted(minSites, minFloor))
        : Optional.empty();
  }

  /** Every limit is required: a deleted line must not fall back to a laxer default. */
  static SitePolicy load(Path file) {
    return TomlTable.read(
        file,
        table ->
            new SitePolicy(
                new Budget(
                    table.get("epsilon").asDouble(),
                    table.get("delta").asDouble(),
                    table.get("planned_rounds").asLong()),
                table.get("min_sites").asInt(),
                table.find("training_duration").map(TomlValue::asDuration).orElse(null)));
  }

  String toToml() {
    return Mappers.TOML.writeValueAsString(
        new TreeMap<>(
            Map.of(
                "epsilon", budget.epsilon(),
                "delta", budget.delta(),
                "planned_rounds", budget.plannedRounds(),
                "min_sites", minSites)));
  }
}
