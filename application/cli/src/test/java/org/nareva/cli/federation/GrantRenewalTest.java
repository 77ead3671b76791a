package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.RoundView;

@Timeout(300)
class GrantRenewalTest {
  private static final String REPLICA_ID = "region-0-replica-0";
  private static final int SITE_COUNT = 8;

  private final AtomicBoolean dropsGrants = new AtomicBoolean(true);
  private final AtomicInteger grantCount = new AtomicInteger();
  private final AtomicInteger commitCount = new AtomicInteger();

  /** No site can pay, so the region commits nothing but grants. */
  @Test
  void renewalsShareOneCommitOnceTheLastHasAged(@TempDir Path directory) throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, null, null, 1, true);
    Settings settings =
        Settings.create(
            InProcessFederation.DIMENSION, new Budget(8, 1e-6, 1), SITE_COUNT, schedule);
    var file = FederationFile.createLocal(settings, List.of(SITE_COUNT), 1, 1);
    var options =
        new AggregatorOptions(
            this::countCommit, List.of(new ReplyInterceptor<>(RoundView.class, this::dropGrant)));
    try (var federation =
            new InProcessFederation(Provisioner.create(file, directory.resolve("federation")));
        var _ = AggregatorNode.start(federation.directory.loadNode(REPLICA_ID), options)) {
      federation.startNodes(REPLICA_ID);
      federation.resumeTraining();

      InProcessFederation.waitUntil(
          () -> commitCount.get() > SITE_COUNT + 1 && grantCount.get() > 2 * commitCount.get());
      assertThat(federation.receiptCount).hasValue(0);

      dropsGrants.set(false);
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(SITE_COUNT);
    }
  }

  private void countCommit(AggregatorEvent event) {
    if (event instanceof AggregatorEvent.Committed(_, String kind, _) && kind.equals("grant")) {
      commitCount.incrementAndGet();
    }
  }

  private RoundView dropGrant(RoundView view) {
    if (!dropsGrants.get() || view.getGrant().getValidityMillis() == 0) {
      return view;
    }
    grantCount.incrementAndGet();
    return view.toBuilder().clearGrant().build();
  }
}
