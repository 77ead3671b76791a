package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Reason;

@Timeout(300)
class UploadAdmissionTest {
  private static final int SITE_COUNT = 9;
  private static final int SLOW_BYTES_PER_SECOND = 50_000;

  /** The payloads of over 1 MB each do not fit the deadline at the assumed rate of 1 MB/s. */
  @Test
  void nobodyPaysUntilTheUploadsFitTheDeadline(@TempDir Path directory) throws Exception {
    var schedule =
        new Schedule(
            Duration.ZERO, Duration.ofSeconds(8), InProcessFederation.TIMEOUT, null, null, 0, true);
    Settings settings = Settings.create(1_000_000, new Budget(8, 1e-6, 100), 8, schedule);
    var plan = FederationFile.createLocal(settings, List.of(SITE_COUNT), 1, 1);
    var grantCount = new AtomicInteger();
    try (var network = new FaultyNetwork();
        var federation =
            new InProcessFederation(
                Provisioner.create(network.routeNodes(plan), directory.resolve("federation")))) {
      federation.aggregatorListener =
          (_, event) -> {
            if (event instanceof AggregatorEvent.Committed(_, String kind, _)
                && kind.equals("grant")) {
              grantCount.incrementAndGet();
            }
          };
      var siteLinks = network.findLinks((node, _) -> node.role() == Role.SITE);
      for (var link : siteLinks) {
        link.uploadListener =
            size ->
                Uninterruptibles.sleepUninterruptibly(
                    Duration.ofSeconds(size).dividedBy(SLOW_BYTES_PER_SECOND));
      }
      federation.startNodes();
      federation.resumeTraining();

      waitUntil(() -> grantCount.get() > 0 || hasOverloadRefusal(federation));
      assertThat(grantCount).hasValue(0);

      siteLinks.forEach(link -> link.uploadListener = _ -> {});
      waitUntil(() -> federation.receiptCount.get() >= 8);
    }
  }

  private static boolean hasOverloadRefusal(InProcessFederation federation) {
    return federation.getAggregator("region-0-replica-0").getStatus().getRecentRoundsList().stream()
        .flatMap(result -> result.getRefusedChildrenMap().values().stream())
        .anyMatch(refusal -> refusal.getReason() == Reason.REGION_OVERLOADED);
  }
}
