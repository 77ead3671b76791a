package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.client.ModelReader;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.SignatureRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.transport.Channels;

class SignedVersionsTest {
  @TempDir Path directory;

  @Test
  void latestWaitsForAMajoritysSignaturesAndNeverFallsBack() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
      // The Raft log uses other connections, so version 1 is committed but cannot be signed.
      federation.aggregatorListener =
          (_, event) -> {
            if (event instanceof AggregatorEvent.Committed(_, String kind, boolean isLeader)
                && isLeader
                && kind.equals("seal")) {
              federation.isLinkCut =
                  (a, b) -> a.role() == Role.NATIONAL && b.role() == Role.NATIONAL;
            }
          };
      federation.startNodes();
      federation.resumeTraining();
      assertThat(federation.awaitCommittedResult(1).getVersion()).isEqualTo(1);

      try (ModelReader reader = Readers.openReader(federation, "national-0")) {
        assertThat(reader.getLatestVersion().version().getNumber()).isZero();
        assertThatThrownBy(() -> reader.getUnlinkedVersion(OptionalLong.of(1)))
            .hasMessageContaining("HTTP status 503");
      }
      federation.isLinkCut = (_, _) -> false;
      federation.awaitRoundEnd(1);
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(1);
    }
  }

  @Test
  void replicaSignsOnlyARecordThatItHasApplied() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startKeyHolders();
      federation.startNode("national-0");
      federation.startNode("region-0-replica-0");
      Version saved = federation.getLatestVersion();
      NodeConfig peer = federation.directory.loadNode("national-0");
      ManagedChannel channel = Channels.open(peer, peer.getSelf());
      try {
        var replica = AggregatorGrpc.newBlockingStub(channel);
        assertThat(replica.signVersion(createRequest(saved)).getSignature()).hasSize(64);
        for (Version other :
            List.of(
                saved.toBuilder().setNumber(1).build(),
                saved.toBuilder().setOperatorId("other").build())) {
          assertThatThrownBy(() -> replica.signVersion(createRequest(other)))
              .hasMessageContaining("is not committed here");
        }
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static SignatureRequest createRequest(Version version) {
    return SignatureRequest.newBuilder().setRecord(version.toByteString()).build();
  }
}
