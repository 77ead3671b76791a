package org.nareva.cli.ledger;

import static org.nareva.cli.common.Output.formatEpsilon;
import static org.nareva.cli.common.Output.formatNumber;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.cli.common.Output;
import org.nareva.cli.doctor.KeyProvenance;
import org.nareva.config.Member;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.SitePolicy;
import org.nareva.config.TaskRule;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.Hashes;
import org.nareva.site.ledger.BudgetStatus;

/**
 * The page that {@code privacy report} prints. Each epsilon is that of the site's {@link
 * LifetimeSpend}.
 */
final class PrivacyReport {
  private final Roster roster;
  private final Settings settings;
  private final SitePolicy policy;
  private final boolean hasOwnTrainer;
  private final Budget budget;
  private final Optional<LedgerSnapshot> ledger;
  private final LifetimeSpend spend;

  /** {@code ledger} is empty if the site has none. */
  PrivacyReport(
      Roster roster, SitePolicy policy, Optional<LedgerSnapshot> ledger, boolean hasOwnTrainer) {
    this.hasOwnTrainer = hasOwnTrainer;
    this.roster = roster;
    this.policy = policy;
    this.ledger = ledger;
    settings = roster.getSettings();
    budget = policy.budget();
    spend = new LifetimeSpend(roster, policy, ledger.map(LedgerSnapshot::contents));
  }

  String renderPage(Member site, KeyProvenance keys, Instant now) {
    BudgetStatus status =
        BudgetStatus.create(
            policy, settings, ledger.map(LedgerSnapshot::computeTotalSpent).orElse(0L), now);
    return String.join(
        "\n",
        """
        # Privacy report for %s

        Federation %s: %d hospitals in %d regions. Written on %s from this site's
        policy.toml and roster version %d (SHA-256 %s).
        """
            .formatted(
                site.id(),
                "`" + Output.toSingleLine(roster.getFederation()).replace('`', '\'') + "`",
                roster.getSites().size(),
                roster.getRegionIds().size(),
                LocalDate.ofInstant(now, ZoneOffset.UTC),
                roster.getVersion(),
                Hashes.toHex(roster.getHash())),
        renderGuarantee(status),
        renderSharedPatients(),
        renderCollusion(),
        keys.renderSection(),
        renderResources());
  }

  /** Returns the epsilon left once {@code colluderCount} other sites disclose their noise. */
  double computeEpsilonWithColluders(int colluderCount) {
    return Accountant.computeEpsilon(spend.computeRho(colluderCount), budget.delta());
  }

  private double computeEpsilon(double rhoFactor) {
    return Accountant.computeEpsilon(
        rhoFactor * Accountant.convertUnitsToRho(spend.getTotal()), budget.delta());
  }

  private String renderGuarantee(BudgetStatus status) {
    boolean exceedsCap = spend.getTotal() > budget.getCap();
    return """
    ## The guarantee

    **Epsilon %s at delta %s**, for all tasks together. %s
    %s

    - Records never leave the hospital. A round takes one release, noised and masked: a model update, or the sums of a query or an evaluation.
    - Only a total of %d or more hospitals' releases is ever unmasked.
    - Not covered: that the hospital takes part, when it does, its roster weight and its spend.
    - Timing: %s
    - %s
    - Remaining: %s.
    """
            .formatted(
                exceedsCap ? formatEpsilon(computeEpsilon(1)) : formatNumber(budget.epsilon()),
                formatNumber(budget.delta()),
                exceedsCap
                    ? "That is the most that earlier releases have cost.\nThe lower cap in policy.toml cannot recall them."
                    : "No other party can raise this cap.",
                describeUnit(),
                spend.getMinFloor(),
                describeTiming(),
                ledger.isPresent()
                    ? "Spent: " + ledger.get().describeSpend(status) + "."
                    : "There is no ledger here. The next line assumes that nothing was spent.",
                status.describeForecast(policy))
        + policy.taskRules().stream()
            .map(PrivacyReport::describeTaskRule)
            .collect(Collectors.joining())
        + ledger.stream()
            .flatMap(snapshot -> snapshot.listWarnings().stream())
            .map(warning -> "- Warning: " + warning + "\n")
            .collect(Collectors.joining())
        + (status.policyConflict() == null ? "" : "- Warning: " + status.policyConflict() + ".\n");
  }

  private static String describeTaskRule(TaskRule rule) {
    return "- Within this cap, each task `%s` that the operator signs may spend a share of %s, and read %s.%s\n"
        .formatted(
            rule.pattern(),
            formatNumber(rule.share()),
            rule.columns() == null || rule.trainer() != null
                ? "any column of its export"
                : "the columns "
                    + Output.toSingleLine(String.join(", ", rule.columns()))
                    + ", besides any patient id",
            rule.pattern().endsWith("*") ? " Only the cap limits their number." : "");
  }

  /** One release under the patient unit ends the hospital's guarantee for the ledger's lifetime. */
  private boolean hasHospitalGuarantee() {
    return policy.unit() == PrivacyUnit.HOSPITAL && !spend.hasPatientRelease();
  }

  private String describeUnit() {
    if (hasHospitalGuarantee()) {
      return "It covers any change to this hospital's records, from one patient to all of them.";
    }
    return """
        It covers **each patient**: whether they are in this hospital's records, and all their rows.
        It does **not** cover facts about the hospital as a whole, such as its size or its outcome
        rate. Only the sum with the other hospitals hides those. A patient with two ids counts as
        one at two hospitals."""
        + (policy.trustsTrainerClipping() || spend.mayHaveUsedOwnTrainer()
            ? " The guarantee holds only if the hospital's own trainer clips\neach patient in any release that it makes or made, which the site cannot check."
            : "");
  }

  private String describeTiming() {
    String schedule =
        hasHospitalGuarantee()
            ? "each release leaves after a fixed training duration, even if training fails.\n  "
            : """
            the region sees when training overruns or fails, which is outside the guarantee.
              Otherwise each release leaves after a fixed training duration.
             \s""";
    Duration duration = policy.trainingDuration();
    if (duration != null && spend.mayHaveUsedAutomaticDuration()) {
      return schedule
          + """
        policy.toml now sets it to %s s. Earlier releases may have used a duration from a local trial,
          which revealed the training time within a factor of 4, outside the guarantee."""
              .formatted(formatNumber(duration.toMillis() / 1000.0));
    }
    return duration != null
        ? schedule
            + "policy.toml sets it to %s s, so it reveals nothing of the records."
                .formatted(formatNumber(duration.toMillis() / 1000.0))
        : schedule
            + """
        The region sees that duration: 1 s, 4 s, 16 s and so on, at least 3 times a local trial.
          That reveals the training time within a factor of 4, so roughly a large hospital's size,
          outside the guarantee. A training_duration in policy.toml reveals nothing.""";
  }

  private String renderSharedPatients() {
    return """
    ## A patient with records at several hospitals

    If each of them has this epsilon, the patient is covered at the same delta and this epsilon:

    | Hospitals | 1 | 2 | 3 | 5 | 10 |
    | --- | --- | --- | --- | --- | --- |
    | Epsilon | %s |
    """
        .formatted(
            IntStream.of(1, 2, 3, 5, 10)
                .mapToObj(count -> formatEpsilon(computeEpsilon(count * count)))
                .collect(Collectors.joining(" | ")));
  }

  private String renderCollusion() {
    int minFloor = spend.getMinFloor();
    int toleratedCount = minFloor - Calibration.computeHonestCount(minFloor);
    int halfCount = minFloor / 2;
    return """
    ## Who must collude to weaken it

    | These parties act together | Epsilon left |
    | --- | --- |
    | All aggregators, cheating, with 2 of the 7 key holders and %d of the other hospitals | %s |
    | The same, with %d of the other hospitals | %s |
    | All other hospitals | %s |
    | Cheating aggregators with 3 key holders, or this region's aggregator with 5 | %<s |
    | Cheating aggregators with the root key, which can enrol invented members | No useful bound |

    Rows 3 and 4 leave only this hospital's own share of the noise. Even then the colluders
    get its releases, not its records. The cap relies on the ledger: if it is lost, cheating
    aggregators can understate the earlier spend. The protocol has had no outside review.
    """
        .formatted(
            toleratedCount,
            formatEpsilon(computeEpsilonWithColluders(toleratedCount)),
            halfCount,
            formatEpsilon(computeEpsilonWithColluders(halfCount)),
            formatEpsilon(computeEpsilonWithColluders(Integer.MAX_VALUE)));
  }

  private String renderResources() {
    long releaseCount = BudgetStatus.create(policy, settings, 0, Instant.EPOCH).remainingReleases();
    Calibration widest =
        LifetimeSpend.FloorRange.create(roster, policy.minSites())
            .streamFloors()
            .boxed()
            .map(
                floor ->
                    settings.computeCalibration(
                        settings.dimension(), roster.getSizeClasses(), floor))
            .max(
                Comparator.comparingInt(Calibration::uploadBits)
                    .thenComparingInt(Calibration::modulus))
            .orElseThrow();
    SiteResources resources = SiteResources.estimate(settings, widest, releaseCount, hasOwnTrainer);
    Duration period = settings.schedule().period();
    long monthlyCount =
        period.isZero()
            ? releaseCount
            : Math.min(
                releaseCount, Math.ceilDiv(SiteResources.MONTH.toMillis(), period.toMillis()));
    return """
    ## What the hospital provides

    | Resource | Estimate for task `main` |
    | --- | --- |
    | Disk, apart from the records, the software and logs | %s |
    | Memory, apart from a trainer command | %s |
    | Traffic in one round | %s up, %s down |
    | Traffic in 30 days, at most %d rounds | %s up, %s down |

    Heartbeats add about 1 GB in 30 days at the default site_timeout. The site only dials out.%s\
    """
        .formatted(
            formatSize((double) resources.diskSize()),
            formatSize((double) resources.memorySize()),
            formatSize((double) resources.uploadSize()),
            formatSize((double) resources.downloadSize()),
            monthlyCount,
            formatSize((double) monthlyCount * (double) resources.uploadSize()),
            formatSize((double) monthlyCount * (double) resources.downloadSize()),
            policy.taskRules().isEmpty()
                ? ""
                : "\nEach other task adds rounds, a model and a snapshot of its own, which the table omits.");
  }

  private static String formatSize(double byteCount) {
    boolean isLarge = byteCount >= 1e9;
    return BigDecimal.valueOf(byteCount / (isLarge ? 1e9 : 1e6))
            .round(new MathContext(3, RoundingMode.UP))
            .stripTrailingZeros()
            .toPlainString()
        + (isLarge ? " GB" : " MB");
  }
}
