package org.nareva.bench.checker;

import java.util.HashMap;
import java.util.Map;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.HeaderRecorded;
import org.nareva.bench.history.HistoryEvent.OfferReserved;
import org.nareva.bench.history.HistoryEvent.OfferSent;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SiteObservation;
import org.nareva.bench.history.HistoryEvent.SiteStarted;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.bench.history.HistoryEvent.UploadStarted;

/** P4: spends are recorded before sending, cover what left, and stay within the cap. */
record LedgerCheck(HistoryIndex history, Findings findings) {
  // Covers the rounding of the grid and the bound to integers, which the formulas here omit.
  private static final double COST_TOLERANCE = 1e-3;
  private static final double EPSILON_TOLERANCE = 1e-6;
  // 64 values with noise have a mean square under (sigma / step)^2 / 10 with probability below
  // 1e-19.
  private static final double MIN_VARIANCE_RATIO = 0.1;

  void run() {
    Map<String, Long> spentBySite = new HashMap<>();
    for (Contribution contribution : history.getContributions()) {
      checkOrder(contribution);
      if (contribution.getReservedHeaders().size() > 1) {
        findings.add(
            Rule.SECOND_HEADER, "%s reserved %s", contribution, contribution.getReservedHeaders());
      }
      for (HeaderInfo header : contribution.getReservedHeaders()) {
        long spent = spentBySite.merge(contribution.getSite(), header.cost(), Long::sum);
        if (header.totalSpent() < spent) {
          findings.add(
              Rule.UNDERSTATED_SPEND,
              "%s signed a total of %d, but releases that cost %d have left",
              contribution,
              header.totalSpent(),
              spent);
        }
        checkCost(contribution, header);
      }
      contribution.getHeaders().forEach(header -> checkCap(contribution, header));
    }
  }

  private void checkOrder(Contribution contribution) {
    long round = contribution.getRound();
    // A release that is lost with its disk before its reservation never left, so it may be redrawn.
    boolean lostDisk = history.getFaults().hasLostDisk(contribution.getSite(), round, round);
    boolean recorded = false;
    boolean reserved = false;
    for (SiteObservation event : contribution.getEvents()) {
      switch (event) {
        case ReleaseDrawn _ -> {
          if (reserved || (recorded && !lostDisk)) {
            findings.add(
                Rule.REDRAWN_NOISE, "%s drew a release after it had recorded one", contribution);
          }
        }
        case HeaderRecorded _ -> recorded = true;
        case OfferReserved _ -> reserved = true;
        case OfferSent offer -> {
          recorded = true;
          checkInLedger(contribution, "Reserve", offer.inLedger());
        }
        case UploadStarted upload -> {
          if (reserved) {
            checkInLedger(contribution, "Upload", upload.inLedger());
          } else {
            findings.add(
                Rule.SENT_BEFORE_RESERVATION, "%s uploaded with no reservation", contribution);
          }
        }
        default -> {}
      }
    }
    if (!lostDisk && contribution.getHeaders().size() > 1) {
      findings.add(
          Rule.SECOND_HEADER, "%s made %d headers", contribution, contribution.getHeaders().size());
    }
  }

  private void checkInLedger(Contribution contribution, String call, boolean inLedger) {
    if (!inLedger) {
      findings.add(
          Rule.SENT_BEFORE_LEDGER,
          "%s sent %s while its ledger lacked the header",
          contribution,
          call);
    }
  }

  private void checkCost(Contribution contribution, HeaderInfo header) {
    SpecInfo spec = history.findSpec(header.specHash());
    if (spec == null) {
      findings.add(Rule.INCOMPLETE_HISTORY, "no site received the spec %s", header.specHash());
      return;
    }
    double cost = PrivacyFormulas.computeCost(spec);
    if (header.cost() < cost * (1 - COST_TOLERANCE)) {
      findings.add(
          Rule.UNDERSTATED_SPEND,
          "%s signed a cost of %d for a release that costs %.0f",
          contribution,
          header.cost(),
          cost);
    }
    checkNoise(contribution, header, spec);
  }

  private void checkNoise(Contribution contribution, HeaderInfo header, SpecInfo spec) {
    if (!PrivacyFormulas.hasAdmissibleStep(spec)) {
      findings.add(
          Rule.MISSING_NOISE,
          "%s released at sigma %d with the inadmissible quantization step %d",
          contribution,
          spec.sigma(),
          spec.quantizationStep());
    }
    ReleaseDrawn release = contribution.findRelease(header);
    if (release != null) {
      double meanSquare =
          release.prefix().stream().mapToDouble(v -> (double) v * v).average().orElse(0);
      double scale = (double) spec.sigma() / spec.quantizationStep();
      if (meanSquare < MIN_VARIANCE_RATIO * scale * scale) {
        findings.add(
            Rule.MISSING_NOISE,
            "%s released values of root mean square %.1f; expected %.1f",
            contribution,
            Math.sqrt(meanSquare),
            scale);
      }
    }
  }

  private void checkCap(Contribution contribution, HeaderInfo header) {
    SiteStarted site = history.findSite(contribution.getSite());
    if (site == null) {
      findings.add(Rule.INCOMPLETE_HISTORY, "the policy of %s is unknown", contribution.getSite());
      return;
    }
    double epsilon = PrivacyFormulas.computeEpsilon(header.totalSpent(), site.delta());
    if (epsilon > site.epsilon() * (1 + EPSILON_TOLERANCE)) {
      findings.add(
          Rule.CAP_EXCEEDED,
          "%s reached epsilon %.6f, over its cap of %s",
          contribution,
          epsilon,
          site.epsilon());
    }
  }
}
