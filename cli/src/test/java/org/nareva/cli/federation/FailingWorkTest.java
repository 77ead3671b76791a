package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundResult;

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
