package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Receipt;

@Timeout(300)
class SlowReplicaLinksTest {
  @Test
  void sitesSendTheirPayloadsToTheFollowerThemselves(@TempDir Path directory) throws Exception {
    Duration timeout = Duration.ofMinutes(4);
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 1, true);
    Settings settings = Settings.create(6_000_000, new Budget(8, 1e-6, 1), 8, schedule);
    var copyCount = new AtomicInteger();
    try (var network = new FaultyNetwork();
        var federation =
            new InProcessFederation(
                Provisioner.create(
                    network.routeRaftPorts(FederationFile.createLocal(settings, List.of(8), 3, 1)),
                    directory.resolve("federation")))) {
      network.findLinks((_, _) -> true).forEach(link -> link.bytesPerSecond = 2 << 20);
      federation.responseFilter =
          response -> {
            if (response.equals(Receipt.getDefaultInstance())) {
              copyCount.incrementAndGet();
            }
            return response;
          };
      federation.startNodes();

      assertThat(federation.runOneRound().hasRefusal()).isFalse();
      assertThat(federation.getLatestVersion().getSiteCount()).isEqualTo(8);
      assertThat(copyCount).hasPositiveValue();
    }
  }
}
