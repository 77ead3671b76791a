package org.nareva.aggregator.unmasking;

import java.time.Duration;
import java.util.Set;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.DrainPolicy;
import org.nareva.protocol.v1.KeyUsageReport;

/** Tells the key holders, while this replica leads, which keys are in use and who may stop. */
public final class KeyUsageReporter implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(3);

  private final LocalReplica replica;
  private final KeyHolders keyHolders;
  private final Thread thread;

  public KeyUsageReporter(LocalReplica replica, KeyHolders keyHolders) {
    this.replica = replica;
    this.keyHolders = keyHolders;
    thread = Thread.ofVirtual().name("key-usage").start(this::run);
  }

  private void run() {
    try {
      while (true) {
        KeyUsageReport report = createReport();
        boolean isLeader = replica.group.isLeader();
        if (isLeader) {
          sendReport(report);
        }
        var _ =
            replica.applied.viewChanged.waitUntil(
                () -> replica.group.isLeader() != isLeader || !createReport().equals(report),
                report.getKeyHashesCount() > 0 ? ROUND_INTERVAL : IDLE_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private KeyUsageReport createReport() {
    return DrainPolicy.createReport(replica.getRound());
  }

  private void sendReport(KeyUsageReport report) throws InterruptedException {
    Set<String> stoppableIds =
        DrainPolicy.selectStoppableIds(keyHolders.reportKeyUsage(report, Set.of()));
    if (!stoppableIds.isEmpty() && createReport().equals(report)) {
      var _ = keyHolders.reportKeyUsage(report, stoppableIds);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
