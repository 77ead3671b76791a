package org.nareva.monitoring;

import io.micrometer.core.instrument.Counter;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nareva.config.NodeConfig;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;
import org.nareva.site.ledger.BudgetStatus;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.records.RecordsState;
import org.nareva.site.release.Outbox;

/**
 * A site's metrics, for its own operator only: whether training failed depends on its records. No
 * meter shows a record count or the time that training took.
 */
final class SiteMetrics implements Consumer<SiteEvent> {
  private final NodeMeters meters;
  private final Counter recorded;
  private final Counter delivered;
  private final Counter trainingFailures;
  private final Counter trainingOverruns;
  private final Counter lateTrainings;
  private final AtomicLong consecutiveFailureCount = new AtomicLong();
  private final AtomicLong round = new AtomicLong();

  SiteMetrics(NodeMeters meters) {
    this.meters = meters;
    recorded = meters.getCounter("site.releases.recorded");
    delivered = meters.getCounter("site.releases.delivered");
    trainingFailures = meters.getCounter("site.training.failures");
    trainingOverruns = meters.getCounter("site.training.overruns");
    lateTrainings = meters.getCounter("site.training.late");
    meters.registerRefusals("site");
  }

  void addGauges(Supplier<LedgerState> ledger) {
    long damageTime = Outbox.readLastDamageTime(meters.config().getDataDirectory());
    meters.addGauge("site.damaged.release.timestamp.seconds", () -> damageTime);
    meters.addGauge("round", round::get);
    meters.addGauge("site.training.consecutive.failures", consecutiveFailureCount::get);
    meters.addGauge("site.epsilon.spent", () -> getBudget(ledger.get()).epsilonSpent());
    meters.addGauge("site.epsilon.cap", () -> getBudget(ledger.get()).epsilonCap());
    meters.addGauge("site.releases.remaining", () -> getBudget(ledger.get()).remainingReleases());
    meters.addGauge("site.spend.in.doubt", () -> ledger.get().getOpenDoubt() == null ? 0 : 1);
  }

  /** Each is 0 or 1, because a count of rows would reveal more about the records. */
  void addRecordsGauges(SiteNode node) {

    meters.addGauge(
        "site.records.unavailable",
        () -> node.getRecordsState() == RecordsState.UNAVAILABLE ? 1 : 0);
    meters.addGauge("site.records.partial", () -> node.hasInvalidRows() ? 1 : 0);
  }

  @Override
  public void accept(SiteEvent event) {
    switch (event) {
      case SiteEvent.RoundOpened e -> round.set(e.round());
      case SiteEvent.Trained _ -> consecutiveFailureCount.set(0);
      case SiteEvent.TrainingFailed e -> {
        consecutiveFailureCount.incrementAndGet();
        trainingFailures.increment();
        if (e.getOutcome() == TrainingOutcome.OVERRAN) {
          trainingOverruns.increment();
        }
      }
      case SiteEvent.TrainedLate _ -> lateTrainings.increment();
      case SiteEvent.Recorded _ -> recorded.increment();
      case SiteEvent.Delivered _ -> delivered.increment();
      case SiteEvent.Declined e -> meters.countRefusal("site", e.refusal());
      case SiteEvent.Refused e -> meters.countRefusal("site", e.refusal());
      default -> {}
    }
  }

  private BudgetStatus getBudget(LedgerState ledger) {
    NodeConfig config = meters.config();
    return BudgetStatus.create(
        config.getPolicy(), config.getRoster().getSettings(), ledger.totalSpent(), Instant.now());
  }
}
