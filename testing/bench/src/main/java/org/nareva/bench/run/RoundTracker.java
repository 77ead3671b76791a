package org.nareva.bench.run;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.report.RoundLog;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;

/**
 * Follows the rounds. Events give exact times; national statuses supply the outcomes whose events
 * were lost in a failover. Thread-safe.
 */
final class RoundTracker {
  private final Cluster cluster;
  private final RoundLog log;
  private final Recorder recorder;
  private final Consumer<String> progress;
  private final Set<String> lateSiteIds = ConcurrentHashMap.newKeySet();

  RoundTracker(Cluster cluster, RoundLog log, Recorder recorder, Consumer<String> progress) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.log = log;
    this.progress = progress;
  }

  void handleEvent(NodeEvent event) {
    long round = event.round();
    if (log.recordOpening(round)) {
      progress.accept("round " + round + ": opened");
    }
    log.recordEvent(event);
    boolean isNational = event.group().equals(Roster.NATIONAL_GROUP);
    switch (event.kind()) {
      case SPEC_COMMITTED -> {
        if (isNational) {
          recorder.append(new HistoryEvent.SpecIssued(round));
        }
      }
      case MOVED -> progress.accept("round %d: %s".formatted(round, event.detail()));
      case DELIVERED -> recorder.append(new HistoryEvent.ReceiptReported(event.node(), round));
      case SAVED -> recordOutcome(round, event.value(), "");
      case REFUSED -> {
        if (isNational) {
          recordOutcome(round, 0, event.detail());
        } else {
          progress.accept(
              "round %d: %s refused, %s".formatted(round, event.group(), event.detail()));
        }
      }
      case SEALED -> {
        if (!isNational) {
          log.recordRegionalSeal(round);
          progress.accept(
              "round %d: %s sealed with %d sites".formatted(round, event.group(), event.value()));
        }
      }
      case LATE_UPLOAD_PENDING -> lateSiteIds.add(event.node());
      case LATE_UPLOAD_FINISHED -> lateSiteIds.remove(event.node());
      default -> {}
    }
  }

  void handleStatuses(List<ReplicaStatus> nationalStatuses) {
    for (ReplicaStatus status : nationalStatuses) {
      for (RoundResult result : status.getRecentRoundsList()) {
        if (result.getVersion() > 0) {
          recordOutcome(result.getRound(), result.getVersion(), "");
        } else if (result.hasRefusal()) {
          Refusal refusal = result.getRefusal();
          recordOutcome(result.getRound(), 0, refusal.getReason() + ": " + refusal.getDetail());
        }
      }
    }
  }

  boolean hasPendingLateUploads() {
    return !lateSiteIds.isEmpty();
  }

  private synchronized void recordOutcome(long round, long version, String refusal) {
    if (log.recordOutcome(round, version, refusal)) {
      recorder.append(new HistoryEvent.RoundEnded(round, version));
      cluster.announceRoundEnd(log.getEndedRound());
      progress.accept(
          "round %d: %s"
              .formatted(round, version > 0 ? "saved version " + version : "refused, " + refusal));
    }
  }
}
