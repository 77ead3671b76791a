package org.nareva.bench.report;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.workload.Workload.Expectations;
import org.nareva.bench.workload.Workload.RoundRegion;

/** Compares a run with the workload's {@code expect} object. */
final class ExpectationCheck {
  private final List<String> failures = new ArrayList<>();

  private ExpectationCheck() {}

  /** Returns one message for each expectation that does not hold. */
  static List<String> listFailures(
      Expectations expected,
      List<Report.Round> rounds,
      double includedFraction,
      List<Report.FaultOutcome> faults) {
    var check = new ExpectationCheck();
    List<Report.Round> saved = rounds.stream().filter(round -> round.version() != null).toList();
    check.requireAtLeast("min_saved_versions", expected.minSavedVersions(), saved.size());
    check.requireAtMost("max_saved_versions", expected.maxSavedVersions(), saved.size());
    check.requireAtLeast("min_included_fraction", expected.minIncludedFraction(), includedFraction);
    check.requireAtLeast(
        "min_auc", expected.minAuc(), saved.isEmpty() ? null : saved.getLast().auc());
    for (Report.Round round : saved) {
      String suffix = " in round " + round.round();
      check.requireAtMost("max_round_s" + suffix, expected.maxRoundSeconds(), round.roundS());
      check.requireAtMost("max_publish_s" + suffix, expected.maxPublishSeconds(), round.publishS());
      for (RoundRegion refused : expected.refusedRegions()) {
        if (refused.round() == round.round()
            && !round.refusedRegions().contains(refused.region())) {
          check.failures.add(
              "expect.refused_regions: region %d is listed%s".formatted(refused.region(), suffix));
        }
      }
    }
    for (Report.FaultOutcome fault : faults) {
      check.requireAtMost(
          "max_recovery_s after %s on %s in round %d"
              .formatted(fault.action(), fault.target(), fault.round()),
          expected.maxRecoverySeconds(),
          fault.recoveryS());
    }
    return check.failures;
  }

  private void requireAtLeast(String name, @Nullable Number limit, @Nullable Number actual) {
    if (limit != null && (actual == null || actual.doubleValue() < limit.doubleValue())) {
      addFailure(name, limit, actual);
    }
  }

  private void requireAtMost(String name, @Nullable Number limit, @Nullable Number actual) {
    if (limit != null && (actual == null || actual.doubleValue() > limit.doubleValue())) {
      addFailure(name, limit, actual);
    }
  }

  private void addFailure(String name, Number limit, @Nullable Number actual) {
    failures.add(
        "expect.%s: the limit is %s, measured %s"
            .formatted(name, limit, actual == null ? "nothing" : actual));
  }
}
