package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.RoundKeyRequest;
import org.nareva.transport.Channels;

class KeyHolderProcessTest {
  /** Deadline and grace together exceed two of the 3 s intervals between reads of the roster. */
  private static final Duration DEADLINE = Duration.ofSeconds(4);

  @Test
  void installedRosterWaitsForTheRoundOfAnIssuedKey(@TempDir Path path) throws Exception {
    var schedule = new Schedule(Duration.ZERO, DEADLINE, DEADLINE, null, null, 1, true);
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 1), 8, schedule);
    var directory =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    NodeConfig holder = directory.loadNode("keyholder-0");
    Path nextRoster = path.resolve("roster-2");
    new RosterDraft(RootKey.load(directory.getRootKeyFile()), directory.getRosterFile())
        .signRoster(nextRoster);
    ManagedChannel channel = Channels.open(directory.loadNode("national-0"), holder.getSelf());
    var arguments = List.of("keyholder", "--exit-with-parent", holder.getFile().toString());
    Process process =
        new ProcessBuilder(JvmCommand.create(Role.KEY_HOLDER, 16, 1, Main.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(path.resolve("keyholder.log").toFile())
            .start();
    try {
      var stub =
          KeyHolderGrpc.newBlockingStub(channel)
              .withWaitForReady()
              .withDeadlineAfter(InProcessFederation.TIMEOUT);
      var statusRequest = KeyHolderStatusRequest.getDefaultInstance();
      assertThat(stub.getStatus(statusRequest).getRosterVersion()).isOne();
      long startNanos = System.nanoTime();
      var _ = stub.getRoundKey(RoundKeyRequest.newBuilder().setRound(1).build());

      Consortium.runSuccessfully("enrol", "install", holder.getFile(), nextRoster);
      waitUntil(() -> stub.getStatus(statusRequest).getRosterVersion() == 2);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(schedule.deadline().plus(schedule.grace()));
    } finally {
      channel.shutdownNow();
      process.destroyForcibly().waitFor();
    }
  }
}
