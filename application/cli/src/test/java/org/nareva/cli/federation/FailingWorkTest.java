package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Spec;

/** Leaders that pass every probe, while the round's own work fails or blocks. */
class FailingWorkTest {
  @FunctionalInterface
  private interface Fault {
    void inject(Path dataDirectory) throws IOException;
  }

  @TempDir Path directory;
  private final CompletableFuture<Boolean> roundEnd = new CompletableFuture<>();

  @Test
  void leaderThatCannotWriteItsSummaryIsReplaced() throws Exception {
    assertAllSitesCount(
        Role.REGION, data -> Files.createDirectories(data.resolve("summary.tmp/entry")));
  }

  @Test
  void leaderThatCannotApplyAnEntryIsReplaced() throws Exception {
    assertAllSitesCount(Role.NATIONAL, _ -> roundEnd.join());
  }

  @Test
  void leaderThatCannotWriteItsCommitIndexIsReplaced() throws Exception {
    assertAllSitesCount(Role.NATIONAL, data -> blockWrites(data.resolve("commit-index")));
  }

  @ParameterizedTest
  @EnumSource(names = {"REGION", "NATIONAL"})
  void unreadablePayloadsCostNoReceipt(Role role) throws Exception {
    assertAllSitesCount(
        role,
        data -> {
          try (Stream<Path> files = Files.list(data.resolve("payloads"))) {
            for (Path file : files.toList()) {
              // A directory can be opened, but each read fails.
              Path link = Files.createSymbolicLink(data.resolve("link"), data);
              Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
            }
          }
        });
  }

  @Test
  void regionThatHasLostEveryCopyOfAPayloadSaysSoAtOnce() throws Exception {
    RoundResult result =
        runRound(
            1,
            Role.REGION,
            data ->
                MoreFiles.deleteDirectoryContents(
                    data.resolve("payloads"), RecursiveDeleteOption.ALLOW_INSECURE));
    assertThat(result.getRefusedChildrenMap().values())
        .extracting(Refusal::getReason)
        .containsExactly(Reason.PAYLOAD_LOST);
  }

  @Test
  void regionThatCannotStoreTheModelIsNeitherAwaitedNorCounted() throws Exception {
    Duration deadline = Duration.ofMinutes(15);
    var schedule = new Schedule(Duration.ZERO, deadline, deadline, null, null, 2, true);
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 2), 8, schedule);
    // A standby would adopt the region's sites 6 s after its withdrawal.
    var plan = FederationFile.createLocal(settings, List.of(19, 8), 1, 1).withoutStandbys();
    try (var federation = new InProcessFederation(Provisioner.create(plan, directory))) {
      // The region copies version 0 as soon as the national tier has saved it.
      federation.startNodes("national-0");
      Files.delete(
          federation.getStartedConfig("region-1-replica-0").getDataDirectory().resolve("uploads"));
      federation.startNode("national-0");
      federation.resumeTraining();
      ReplicaStatus status = federation.awaitRoundEnd(2);
      assertThat(status.getRecentRoundsList())
          .extracting(RoundResult::getSiteCount)
          .containsExactly(19, 19);
      assertThat(Spec.parseFrom(status.getView().getSpec()).getCheckedIn()).isEqualTo(19);
    }
  }

  @Test
  void onlyReplicaWhoseDiskHangsBetweenRoundsIsNotCounted() throws Exception {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, null, null, 1, true);
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 2), 8, schedule);
    var plan = FederationFile.createLocal(settings, List.of(8, 8), 1, 1);
    try (var federation = new InProcessFederation(Provisioner.create(plan, directory))) {
      federation.startNodes();
      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 16);
      Path data = federation.getStartedConfig("region-1-replica-0").getDataDirectory();
      // Opening a named pipe for writing blocks until it has a reader.
      Path pipe = data.resolve("pipe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Path probeFile =
          Files.move(pipe, data.resolve("latency-probe"), StandardCopyOption.ATOMIC_MOVE);

      try {
        federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8);
      } finally {
        try (var _ = new RandomAccessFile(probeFile.toFile(), "rw")) {
          Files.delete(probeFile);
        }
      }

      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 16);
    }
  }

  /** Replaces {@code file} with a full named pipe, which is drained at {@link #roundEnd}. */
  private void blockWrites(Path file) throws IOException {
    Files.delete(file);
    new ProcessBuilder("mkfifo", file.toString()).start().onExit().join();
    Process writer = new ProcessBuilder("cp", "/dev/zero", file.toString()).start();
    var pipe = new FileInputStream(file.toFile());
    while (pipe.available() == 0 && writer.isAlive()) {
      Thread.onSpinWait();
    }
    var _ =
        roundEnd.thenRun(
            () -> {
              writer.destroyForcibly().onExit().join();
              try (pipe) {
                Files.delete(file);
                var _ = pipe.read(new byte[1 << 20]);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private void assertAllSitesCount(Role role, Fault fault) throws Exception {
    assertThat(runRound(3, role, fault).getSiteCount()).isEqualTo(8);
  }

  /** Injects {@code fault} into the leader of {@code role} while it applies the round's seal. */
  private RoundResult runRound(int replicaCount, Role role, Fault fault) throws Exception {
    var isInjected = new AtomicBoolean();
    try (var federation = new InProcessFederation(directory, List.of(8), replicaCount, 1)) {
      federation.aggregatorListener =
          (id, event) -> {
            NodeConfig config = federation.getStartedConfig(id);
            if (event instanceof AggregatorEvent.Sealed
                && config.getSelf().role() == role
                && !isInjected.getAndSet(true)) {
              try {
                fault.inject(config.getDataDirectory());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
          };
      federation.startNodes();
      federation.resumeTraining();
      try {
        RoundResult result = federation.awaitResult(1);
        assertThat(isInjected).isTrue();
        return result;
      } finally {
        roundEnd.complete(true);
      }
    }
  }
}
