package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.ModelReader;
import org.nareva.documents.Artifact;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Spec;
import org.nareva.tensors.Safetensors;
import tools.jackson.databind.JsonNode;

class RoundTest {
  @TempDir Path directory;

  @Test
  void publishesTheExactSumOfTheListedReleasesAndLeavesOutARegionOfSeven() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9, 7, 8), 3, 2)) {
      federation.startNodes();
      federation.resumeTraining();
      RoundResult result = federation.awaitResult(2);
      assertThat(result.getVersion()).isEqualTo(2);
      assertThat(result.getSiteCount()).isEqualTo(17);
      assertThat(result.getRefusedChildrenOrThrow("region-1").getReason())
          .isEqualTo(Reason.REGION_TOO_SMALL);
      assertThat(federation.releases.get(2L).keySet()).noneMatch(id -> id.startsWith("region-1"));
      assertAggregateIsExact(federation, "national-1", 1, directory);
      assertAggregateIsExact(federation, "region-2-replica-0", 2, directory);
    }
  }

  @Test
  void specWaitsForKeyHoldersThatMissTheirFirstDeadline() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        var _ = startSlowKeyHolder(federation, "keyholder-0");
        var _ = startSlowKeyHolder(federation, "keyholder-4")) {
      federation.startNodes("keyholder-0", "keyholder-4");
      federation.resumeTraining();

      Spec spec = Spec.parseFrom(federation.awaitRoundEnd(1).getView().getSpec());
      assertThat(spec.getRoundKeysList()).hasSize(7);
    }
  }

  /** The holder never answers its first request for a key. */
  private static KeyHolderNode startSlowKeyHolder(InProcessFederation federation, String id)
      throws IOException {
    var hasIgnoredRequest = new AtomicBoolean();
    ServerInterceptor interceptor =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            boolean isKeyRequest =
                "GetRoundKey".equals(call.getMethodDescriptor().getBareMethodName());
            return isKeyRequest && !hasIgnoredRequest.getAndSet(true)
                ? new ServerCall.Listener<>() {}
                : next.startCall(call, headers);
          }
        };
    return KeyHolderNode.start(federation.directory.loadNode(id), List.of(interceptor), _ -> {});
  }

  @Test
  void savesWithTwoKeyHoldersDown() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodesAndStop(List.of("keyholder-0", "keyholder-4"));
      federation.resumeTraining();
      assertThat(federation.awaitResult(1).getVersion()).isEqualTo(1);
      assertAggregateIsExact(federation, "national-0", 1, directory);
    }
  }

  static void assertAggregateIsExact(
      InProcessFederation federation, String replicaId, long number, Path directory)
      throws Exception {
    try (var reader = Readers.openReader(federation, replicaId)) {
      ModelReader.PublishedVersion published = reader.getVersion(number);
      Path file = directory.resolve("aggregate-" + number);
      reader.downloadArtifact(published.version(), Artifact.AGGREGATE, file);
      int[] aggregate = Safetensors.readInts(file, "aggregate");
      int[] expected = new int[aggregate.length];
      for (JsonNode contribution :
          reader.getUnverifiedDescription(published).get("contributions")) {
        int[] release = federation.releases.get(number).get(contribution.get("site").asString());
        Arrays.setAll(expected, index -> expected[index] + release[index]);
      }
      assertThat(aggregate).isEqualTo(expected).hasSize(4096);
    }
  }
}
