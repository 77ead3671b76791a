package org.nareva.bench.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.PaymentObserved;
import org.nareva.bench.history.HistoryEvent.ReceiptReceived;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SpecInfo;

/** P9: a site pays only for releases that it drew, under a fresh grant, and not often in vain. */
record ChargeCheck(HistoryIndex history, Findings findings) {
  private static final long MAX_GRANT_AGE_MILLIS = 2000;
  private static final int MAX_WASTED_COUNT = 2;
  private static final double COST_TOLERANCE = 1.01;

  void run() {
    checkTotals();
    checkPayments();
  }

  private void checkPayments() {
    Map<String, List<Long>> wastedRoundsBySite = new HashMap<>();
    for (Contribution contribution : history.getContributions()) {
      String site = contribution.getSite();
      long round = contribution.getRound();
      List<Long> wastedRounds = wastedRoundsBySite.computeIfAbsent(site, _ -> new ArrayList<>());
      // The site counts its wasted releases in its ledger.
      if (!wastedRounds.isEmpty()
          && history.getFaults().hasLostDisk(site, wastedRounds.getFirst(), round)) {
        wastedRounds.clear();
      }
      List<PaymentObserved> payments = contribution.getEvents(PaymentObserved.class);
      for (PaymentObserved payment : payments) {
        if (payment.grantAgeMillis() < 0 || payment.grantAgeMillis() >= MAX_GRANT_AGE_MILLIS) {
          findings.add(
              Rule.UNGRANTED_RELEASE,
              "%s paid with grantAgeMillis=%d",
              contribution,
              payment.grantAgeMillis());
        }
        if (wastedRounds.size() >= MAX_WASTED_COUNT && !payment.followsTrial()) {
          findings.add(
              Rule.UNTRIED_RELEASE,
              "%s paid without a trial upload, after no receipt in rounds %s",
              contribution,
              List.copyOf(wastedRounds));
        }
      }
      if (!contribution.getEvents(ReceiptReceived.class).isEmpty()
          || history.mayLackEntries(site, round)) {
        wastedRounds.clear();
      } else if (!payments.isEmpty()) {
        wastedRounds.add(round);
      }
    }
  }

  private void checkTotals() {
    Map<String, Double> drawnCosts = new HashMap<>();
    for (Contribution contribution : history.getContributions()) {
      double drawnCost =
          drawnCosts.merge(contribution.getSite(), getMaxCost(contribution), Double::sum);
      for (HeaderInfo header : contribution.getHeaders()) {
        if (header.totalSpent() > drawnCost
            && header.totalSpent() > drawnCost + computeUnobservedCost(header)) {
          findings.add(
              Rule.FALSE_CHARGE,
              "%s signed a total of %d, but has drawn releases that cost %.0f",
              contribution,
              header.totalSpent(),
              drawnCost);
        }
      }
    }
  }

  /**
   * Returns the cost of one release for each earlier round whose entries the site may have lost.
   */
  private double computeUnobservedCost(HeaderInfo header) {
    double cost = 0;
    for (long round = 1; round < header.round(); round++) {
      Contribution observed = history.findContribution(header.site(), round);
      if (history.mayLackEntries(header.site(), round)
          && (observed == null || getMaxCost(observed) == 0)) {
        SpecInfo spec = history.findSpec(round);
        cost +=
            COST_TOLERANCE
                * (spec == null ? (double) header.cost() : PrivacyFormulas.computeCost(spec));
      }
    }
    return cost;
  }

  /** A site that is killed between its ledger commit and the report of it leaves no header. */
  private double getMaxCost(Contribution contribution) {
    if (!contribution.getHeaders().isEmpty()) {
      return contribution.getHeaders().getFirst().cost();
    }
    SpecInfo spec = history.findSpec(contribution.getRound());
    return spec == null || contribution.getEvents(ReleaseDrawn.class).isEmpty()
        ? 0
        : COST_TOLERANCE * PrivacyFormulas.computeCost(spec);
  }
}
