package org.nareva.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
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
 * @param unit the weakest unit that the site accepts
 * @param trustsTrainerClipping whether an own trainer may clip each patient in place of the site
 * @param taskRules the tasks after the first that the site joins
 */
public record SitePolicy(
    Budget budget,
    int minSites,
    @Nullable Duration trainingDuration,
    PrivacyUnit unit,
    boolean trustsTrainerClipping,
    List<TaskRule> taskRules) {
  public SitePolicy {
    ConfigException.require(minSites >= 0, "min_sites must be 0 or more, not %d", minSites);
    ConfigException.require(
        trainingDuration == null || trainingDuration.isPositive(),
        "training_duration must be positive");
  }

  public SitePolicy(
      Budget budget,
      int minSites,
      @Nullable Duration trainingDuration,
      PrivacyUnit unit,
      boolean trustsTrainerClipping) {
    this(budget, minSites, trainingDuration, unit, trustsTrainerClipping, List.of());
  }

  public SitePolicy(Budget budget, int minSites) {
    this(budget, minSites, null, PrivacyUnit.HOSPITAL, false);
  }

  /** Returns the policy that accepts exactly the terms of {@code settings}. */
  static SitePolicy create(Settings settings, boolean trustsTrainerClipping) {
    return new SitePolicy(
        settings.budget(), settings.minSites(), null, settings.unit(), trustsTrainerClipping);
  }

  /** Returns the rule that names {@code taskId}, or else the one with its longest prefix. */
  public Optional<TaskRule> findTaskRule(String taskId) {
    return taskRules.stream()
        .filter(rule -> rule.scoreMatch(taskId) >= 0)
        .max(Comparator.comparingInt(rule -> rule.scoreMatch(taskId)));
  }

  /**
   * As {@link #findTaskRule(String)}. An evaluation reads the export of the task that it concerns,
   * unless its own rule names one.
   */
  public Optional<TaskRule> findTaskRule(Task task) {
    Optional<TaskRule> evaluated =
        task.getKind() == TaskKind.EVALUATION
            ? task.getParameters().path("records_task").stringValueOpt().flatMap(this::findTaskRule)
            : Optional.empty();
    return findTaskRule(task.getId()).map(rule -> evaluated.map(rule::inheritExport).orElse(rule));
  }

  /** Returns the limits of a task under {@code rule}, which may spend its share in one release. */
  SitePolicy applyRule(TaskRule rule) {
    return new SitePolicy(
        new Budget(budget.epsilon(), budget.delta(), 1, rule.share()),
        minSites,
        trainingDuration,
        unit,
        trustsTrainerClipping);
  }

  /** The hospital unit's guarantee implies the patient unit's, so every policy accepts it. */
  public boolean acceptsUnit(PrivacyUnit rosterUnit) {
    return rosterUnit == PrivacyUnit.HOSPITAL || rosterUnit == unit;
  }

  /** Returns whether every release under {@code other} also keeps this policy. */
  public boolean permitsPolicy(SitePolicy other) {
    return budget.getCap() >= other.budget.getCap()
        && budget.getTaskCap() >= other.budget.getTaskCap()
        && budget.getAllowance() >= other.budget.getAllowance()
        && minSites <= other.minSites
        && acceptsUnit(other.unit)
        && (trustsTrainerClipping || !other.trustsTrainerClipping)
        && (trainingDuration == null || trainingDuration.equals(other.trainingDuration));
  }

  /** Returns why this policy declines some or all rounds under {@code settings}. */
  public Optional<String> findConflict(Settings settings) {
    if (!acceptsUnit(settings.unit())) {
      return Optional.of(
          "the roster's noise protects each patient but not the hospital as a whole, so the site declines every round until policy.toml has unit = \"patient\"");
    }
    if (budget.getAllowance() < settings.budget().getAllowance()) {
      return Optional.of(
          ("policy.toml allows less for one release than the roster's epsilon %s over %d rounds,"
                  + " so the site declines every round at that cost")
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
  public static SitePolicy load(Path file) {
    return TomlTable.read(
        file,
        table ->
            new SitePolicy(
                new Budget(
                    table.get("epsilon").asDouble(),
                    table.get("delta").asDouble(),
                    table.get("planned_rounds").asLong(),
                    table.get("share", TomlValue::asDouble, 1.0)),
                table.get("min_sites").asInt(),
                table.find("training_duration").map(TomlValue::asDuration).orElse(null),
                PrivacyUnit.readFrom(table),
                table.get("trust_trainer_clipping", TomlValue::asBoolean, false),
                table.readTable("tasks", TaskRule::readRules)));
  }

  String toToml() {
    Map<String, Object> values =
        new TreeMap<>(
            Map.of(
                "epsilon",
                budget.epsilon(),
                "delta",
                budget.delta(),
                "planned_rounds",
                budget.plannedRounds(),
                "min_sites",
                minSites,
                "unit",
                unit.toString()));
    if (budget.share() < 1) {
      values.put("share", budget.share());
    }
    if (trustsTrainerClipping) {
      values.put("trust_trainer_clipping", true);
    }
    return Mappers.TOML.writeValueAsString(values);
  }
}
