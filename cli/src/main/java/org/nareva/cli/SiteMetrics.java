package org.nareva.cli;

import io.micrometer.core.instrument.Counter;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.site.RecordsState;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;

/**
 * A site's metrics. The state of its records file is for its own operator only. The outcome and
 * duration of training depend on records, so the training events must change no meter.
 */
final class SiteMetrics implements Consumer<SiteEvent> {
  private final NodeMeters meters;
  private final Counter recorded;
  private final Counter delivered;
  private final AtomicLong round = new AtomicLong();
  private final AtomicLong totalSpent = new AtomicLong();

  SiteMetrics(NodeMeters meters) {
    this.meters = meters;
    recorded = meters.getCounter("site.releases.recorded");
    delivered = meters.getCounter("site.releases.delivered");
    meters.registerRefusals("site");
  }

  /** {@code ledgerTotal} is the ledger's spend at any time since the listener was installed. */
  void addGauges(long ledgerTotal) {
    raiseTotal(ledgerTotal);
    meters.addGauge("round", round::get);
    meters.addGauge("site.epsilon.spent", () -> getBudget().epsilonSpent());
    meters.addGauge("site.epsilon.cap", () -> getBudget().epsilonCap());
    meters.addGauge("site.releases.remaining", () -> getBudget().remainingReleases());
  }

  /** Each is 0 or 1, because a count of rows would reveal more about the records. */
  void addRecordsGauges(SiteNode node) {
    meters.addGauge(
        "site.records.stale", () -> node.getRecordsState() == RecordsState.STALE ? 1 : 0);
    meters.addGauge(
        "site.records.unavailable",
        () -> node.getRecordsState() == RecordsState.UNAVAILABLE ? 1 : 0);
    meters.addGauge("site.records.partial", () -> node.hasInvalidRows() ? 1 : 0);
  }

  @Override
  public void accept(SiteEvent event) {
    switch (event) {
      case SiteEvent.RoundOpened e -> round.set(e.round());
      case SiteEvent.SpendAssumed e -> raiseTotal(e.totalSpent());
      case SiteEvent.TotalAdopted e -> raiseTotal(e.totalSpent());
      case SiteEvent.Recorded e -> {
        raiseTotal(SiteHeader.parse(e.header()).getTotalSpent());
        recorded.increment();
      }
      case SiteEvent.Delivered _ -> delivered.increment();
      case SiteEvent.Declined e -> meters.countRefusal("site", e.refusal());
      case SiteEvent.Refused e -> meters.countRefusal("site", e.refusal());
      default -> {}
    }
  }

  private void raiseTotal(long total) {
    totalSpent.accumulateAndGet(total, Math::max);
  }

  private BudgetStatus getBudget() {
    NodeConfig config = meters.config();
    return BudgetStatus.create(
        config.getPolicy(), config.getRoster().getSettings(), totalSpent.get(), Instant.now());
  }
}
