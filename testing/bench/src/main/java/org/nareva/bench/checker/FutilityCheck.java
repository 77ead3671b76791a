package org.nareva.bench.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.LinksChanged;
import org.nareva.bench.history.HistoryEvent.PaymentObserved;
import org.nareva.bench.history.HistoryEvent.ReceiptReceived;
import org.nareva.bench.history.HistoryEvent.ReceiptReported;
import org.nareva.bench.history.HistoryEvent.SpecInfo;

/** P9: no site pays 2 s or more into an outage during which its release cannot count. */
final class FutilityCheck {
  private static final long DETECTION_MILLIS = 2000;

  private final HistoryIndex history;
  private final Findings findings;

  /** By the runner's time from which each holds. */
  private final NavigableMap<Long, Reachability> timeline = new TreeMap<>();

  private final Map<ReceiptReported, Long> reportMillis = new HashMap<>();

  FutilityCheck(HistoryIndex history, Findings findings) {
    this.history = history;
    this.findings = findings;
    List<LinksChanged> cuts = new ArrayList<>();
    timeline.put(Long.MIN_VALUE, new Reachability(history, cuts));
    for (HistoryEntry entry : history.getRunnerEntries()) {
      if (entry.event() instanceof LinksChanged change) {
        if (change.cut()) {
          cuts.add(change);
        } else {
          cuts.remove(new LinksChanged(change.nodes(), change.peers(), true));
        }
        timeline.put(entry.timeMillis(), new Reachability(history, cuts));
      } else if (entry.event() instanceof ReceiptReported receipt) {
        reportMillis.putIfAbsent(receipt, entry.timeMillis());
      }
    }
  }

  void run() {
    Map<String, Long> offsetsByProcess = estimateClockOffsets();
    for (HistoryEntry entry : history.getEntries()) {
      if (entry.event() instanceof PaymentObserved payment) {
        // A process without a receipt is assumed to have the runner's clock.
        long offsetMillis = offsetsByProcess.getOrDefault(entry.process(), 0L);
        checkPayment(payment, payment.paidAtMillis() + offsetMillis);
      }
    }
  }

  /**
   * Returns what to add to a time of each site's process to get the runner's. The error is the
   * delay of the process's fastest report of a receipt.
   */
  private Map<String, Long> estimateClockOffsets() {
    Map<String, Long> offsetsByProcess = new HashMap<>();
    Map<ReceiptReported, Long> unmatchedMillis = new HashMap<>(reportMillis);
    for (HistoryEntry entry : history.getEntries()) {
      if (entry.event() instanceof ReceiptReceived receipt) {
        Long millis = unmatchedMillis.remove(new ReceiptReported(receipt.site(), receipt.round()));
        if (millis != null) {
          offsetsByProcess.merge(entry.process(), millis - entry.timeMillis(), Math::min);
        }
      }
    }
    return offsetsByProcess;
  }

  private void checkPayment(PaymentObserved payment, long paidMillis) {
    String region = history.getRegion(payment.site());
    String cause;
    if (hasHeld(now -> !now.getServedRegions().contains(region), paidMillis)) {
      cause = "no group that may serve " + region + " reached a national majority";
    } else if (hasHeld(now -> missesFloor(now, payment, paidMillis), paidMillis)) {
      cause = "the regions that reached the national tier had fewer sites than the floor";
    } else if (hasHeld(now -> !now.hasKeyHolders(), paidMillis)) {
      cause = "fewer than 5 key holders were reachable";
    } else {
      return;
    }
    findings.add(
        Rule.FUTILE_RELEASE,
        "%s paid in round %d, %d ms after the last change of an outage in which %s",
        payment.site(),
        payment.round(),
        paidMillis - Objects.requireNonNull(timeline.floorKey(paidMillis)),
        cause);
  }

  /** Returns whether {@code condition} held for the 2 s up to {@code endMillis}. */
  private boolean hasHeld(Predicate<Reachability> condition, long endMillis) {
    Long firstKey = Objects.requireNonNull(timeline.floorKey(endMillis - DETECTION_MILLIS));
    return timeline.subMap(firstKey, true, endMillis, true).values().stream().allMatch(condition);
  }

  /** The sites of an unreachable region count if they have receipts: its summary may have left. */
  private boolean missesFloor(Reachability reachability, PaymentObserved payment, long paidMillis) {
    SpecInfo spec = history.findSpec(payment.round());
    if (spec == null || reachability.getServedRegions().containsAll(history.getRegions())) {
      return false;
    }
    Predicate<String> hasReceipt =
        site ->
            reportMillis.getOrDefault(new ReceiptReported(site, payment.round()), Long.MAX_VALUE)
                <= paidMillis;
    long siteCount = 0;
    for (String region : history.getRegions()) {
      boolean isServed = reachability.getServedRegions().contains(region);
      long count = history.getSites(region).stream().filter(hasReceipt.or(_ -> isServed)).count();
      siteCount += count < HistoryIndex.MIN_SITES_IN_SUM ? 0 : count;
    }
    return siteCount < spec.floor();
  }
}
