package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.Member;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.WatermarkRegister;
import org.nareva.protocol.v1.WatermarkRegistersGrpc;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

/** One of 3 replicas is down, and the other two stop after a paid round's last acceptance. */
class GroupRestartTest {
  @ParameterizedTest
  @CsvSource({"national, false", "region-0, false", "national, true", "region-0, true"})
  void roundIsSavedWithEverySite(String group, boolean isRolledBack, @TempDir Path directory)
      throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
      List<String> ids = federation.roster.getReplicas(group).stream().map(Member::id).toList();
      federation.startNodes();
      federation.awaitLeaderStatus(ReplicaStatus::getReady);
      waitUntil(() -> ids.stream().allMatch(id -> federation.getAggregator(id).checkReadiness()));
      Path data = federation.getStartedConfig(ids.get(1)).getDataDirectory();
      federation.stopNode(ids.get(1));
      InProcessFederation.copyDirectory(data, directory.resolve("old"));
      federation.startNode(ids.get(1));
      waitUntil(federation.getAggregator(ids.get(1))::checkReadiness);
      federation.stopNode(ids.get(2));
      federation.isMethodBlocked = "Approve"::equals;
      federation.resumeTraining();
      waitUntil(() -> federation.receiptCount.get() == 8);

      federation.stopNode(ids.get(0));
      federation.stopNode(ids.get(1));
      var elections = new CountDownLatch(1);
      federation.aggregatorListener =
          (id, event) -> {
            if (ids.contains(id)
                && event instanceof AggregatorEvent.LeadershipChanged(boolean isLeader, _)
                && isLeader) {
              elections.countDown();
            }
          };
      if (isRolledBack) {
        DurableFiles.deleteRecursively(data);
        InProcessFederation.copyDirectory(directory.resolve("old"), data);
      }
      federation.startNode(ids.get(1));
      federation.startNode(ids.get(2));
      if (isRolledBack) {
        assertThat(elections.await(5, TimeUnit.SECONDS)).as("a leader without receipts").isFalse();
        federation.startNode(ids.get(0));
      }
      assertThat(elections.await(2, TimeUnit.MINUTES)).isTrue();
      federation.isMethodBlocked = _ -> false;

      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(1);
    }
  }

  @Test
  void onlyTheTierBelowReachesRegister(@TempDir Path directory) throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      federation.awaitLeaderStatus(ReplicaStatus::getReady);
      Map<String, String> callerIds =
          Map.of("national-0", "region-0-replica-0", "keyholder-0", "national-0");
      callerIds.forEach(
          (serverId, admittedId) -> {
            for (String id : List.of("operator", "region-0-replica-0", "national-0")) {
              assertThat(findReadRefusal(federation, id, serverId))
                  .as("%s at %s", id, serverId)
                  .isEqualTo(
                      id.equals(admittedId) ? Optional.empty() : Optional.of(Reason.UNAUTHORIZED));
            }
          });
    }
  }

  private static Optional<Reason> findReadRefusal(
      InProcessFederation federation, String callerId, String serverId) {
    ManagedChannel channel =
        Channels.open(
            federation.directory.loadNode(callerId),
            federation.roster.findMember(serverId).orElseThrow());
    try {
      WatermarkRegistersGrpc.newBlockingStub(channel)
          .updateRegister(WatermarkRegister.getDefaultInstance());
      return Optional.empty();
    } catch (StatusRuntimeException e) {
      return Optional.of(Refusals.find(e).orElseThrow(() -> e).getReason());
    } finally {
      channel.shutdownNow();
    }
  }
}
