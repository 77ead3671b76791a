package org.nareva.derivation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nareva.config.Member;
import org.nareva.config.Optimizer;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.model.hospital.HospitalOptimizer;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;

/**
 * Predicts from public parameters whether a run's last version will be marked unreliable. It
 * assumes that every site contributes to every round, from an unspent budget.
 *
 * @param meanWeight of the {@code siteCount} sites
 */
public record CalibrationForecast(Settings settings, int siteCount, double meanWeight) {
  private static final int MAX_SUGGESTED_EPSILON = 30;
  private static final int MAX_SUGGESTED_SITE_COUNT = 2000;

  /** Returns a warning that names the settings to change, if the forecast is negative. */
  public static Optional<String> findWarning(Roster roster) {
    List<Member> sites =
        roster.getRegionIds().stream()
            .map(roster::getSites)
            .filter(region -> region.size() >= Roster.MIN_REGION_SITES)
            .flatMap(List::stream)
            .toList();
    Settings settings = roster.getSettings();
    if (settings.optimizer() != Optimizer.CALIBRATED
        || sites.size() < Math.max(1, settings.minSites())) {
      return Optional.empty();
    }
    double meanWeight = sites.stream().mapToDouble(Member::weight).average().orElseThrow();
    var forecast = new CalibrationForecast(settings, sites.size(), meanWeight);
    return forecast.hasLowNoise() ? Optional.empty() : Optional.of(forecast.formatWarning());
  }

  public boolean hasLowNoise() {
    return hasLowNoise(settings.budget(), settings.countRounds(), siteCount, settings.minSites());
  }

  private boolean hasLowNoise(Budget budget, long roundCount, int sites, int minSites) {
    int floor = Calibration.computeFloor(minSites, settings.floorFraction(), sites);
    Calibration privacy;
    try {
      privacy = Calibration.compute(settings.dimension(), sites, floor, budget.getAllowance());
    } catch (IllegalArgumentException _) {
      return false; // No modulus holds such a round's sum.
    }
    double noiseDeviation =
        privacy.getStandardDeviation(sites) * privacy.getUnit() / (sites * meanWeight);
    return HospitalOptimizer.hasLowNoise(roundCount, noiseDeviation);
  }

  private String formatWarning() {
    List<String> changes = listSufficientChanges();
    return "Warning: with %d sites and this budget, the privacy noise is too high for calibrated risks.%n"
            .formatted(siteCount)
        + "The last version's mean predicted risk may be off by over 15%, and its calibration slope by over 25%."
        + System.lineSeparator()
        + (changes.isEmpty()
            ? "Add sites, raise privacy.epsilon, and let all of at least 10 privacy.planned_rounds run."
            : "Any one of these lowers the noise enough, though only 'nareva model evaluate' shows calibration: "
                + String.join("; ", changes)
                + ".");
  }

  private List<String> listSufficientChanges() {
    Budget budget = settings.budget();
    long roundCount = settings.countRounds();
    int minSites = settings.minSites();
    List<String> changes = new ArrayList<>();
    LongStream.of(roundCount, 10, 30)
        .filter(
            rounds ->
                hasLowNoise(
                    new Budget(budget.epsilon(), budget.delta(), rounds),
                    rounds,
                    siteCount,
                    minSites))
        .findFirst()
        .ifPresent(
            rounds ->
                changes.add("set privacy.planned_rounds and schedule.max_rounds to " + rounds));
    listIncreasingCounts(minSites, siteCount)
        .filter(count -> hasLowNoise(budget, roundCount, siteCount, count))
        .findFirst()
        .ifPresent(count -> changes.add("raise privacy.min_sites to " + count));
    listIncreasingCounts(siteCount, MAX_SUGGESTED_SITE_COUNT)
        .filter(count -> hasLowNoise(budget, roundCount, count, minSites))
        .findFirst()
        .ifPresent(count -> changes.add("enrol " + count + " sites in all"));
    listIncreasingCounts((int) budget.epsilon(), MAX_SUGGESTED_EPSILON)
        .filter(
            epsilon ->
                hasLowNoise(
                    new Budget(epsilon, budget.delta(), budget.plannedRounds()),
                    roundCount,
                    siteCount,
                    minSites))
        .findFirst()
        .ifPresent(epsilon -> changes.add("raise privacy.epsilon to " + epsilon));
    return changes;
  }

  /** Returns integers in (current, max], about 10% apart. */
  private static IntStream listIncreasingCounts(int current, int max) {
    return IntStream.iterate(current + 1, count -> count <= max, count -> count + 1 + count / 10);
  }
}
