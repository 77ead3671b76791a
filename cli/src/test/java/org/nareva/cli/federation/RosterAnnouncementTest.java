package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;

import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.privacy.Budget;
import org.nareva.protocol.config.FederationDirectory;
import org.nareva.protocol.config.FederationFile;
import org.nareva.protocol.config.Provisioner;
import org.nareva.protocol.config.Schedule;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.RoundView;
import org.nareva.transport.Channels;

class RosterAnnouncementTest {
  /** Otherwise a child misses a roster that its leader adopts between two of its streams. */
  @Test
  void acknowledgementHasTheLeadersRosterVersion(@TempDir Path path) throws Exception {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory directory =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    try (var federation = new InProcessFederation(directory)) {
      federation.startNodes();
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
      federation.stopNode("region-0-replica-0");
      ManagedChannel channel =
          Channels.open(
              directory.loadNode("region-0-replica-0"),
              federation.roster.findMember("national-0").orElseThrow());
      try {
        var call = AggregatorGrpc.newBlockingV2Stub(channel).subscribe();
        RoundView view = call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        call.write(ChildReport.getDefaultInstance());
        while (view.hasModel()) {
          view = call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        }

        assertThat(view).isEqualTo(RoundView.newBuilder().setRosterVersion(1).build());
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
