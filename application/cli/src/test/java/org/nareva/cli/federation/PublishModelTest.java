package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.federation.InProcessFederation.DIMENSION;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.client.GroupClient;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.Artifact;
import org.nareva.model.ModelFile;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;

class PublishModelTest {
  @TempDir Path directory;

  @Test
  void savesSuppliedAndRepublishedModelsBetweenRoundsAndOnceAcrossAFailover() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 2);
        var operator = openOperator(federation);
        var reader = Readers.openReader(federation, "region-0-replica-0")) {
      var leaderId = new CompletableFuture<String>();
      var opened = new CompletableFuture<Void>();
      federation.aggregatorListener =
          (id, event) -> {
            if (event instanceof AggregatorEvent.RoundOpened) {
              opened.complete(null);
            } else if (event instanceof AggregatorEvent.ModelPublished) {
              leaderId.complete(id);
            }
          };
      // Round 1 cannot end until the last site starts, and round 2 is due at once.
      federation.startNodes("region-0-site-0");
      federation.resumeTraining();
      opened.get();
      Path file = writeModel("weights", DIMENSION, 100);
      PublishRequest request = createRequest(1, file).build();
      var publication = new FutureTask<>(() -> operator.publishModel(request, file, TIMEOUT));
      Thread.startVirtualThread(publication);
      assertThatThrownBy(() -> operator.publishModel(request, file, Duration.ofSeconds(3)))
          .hasMessageContaining("PublishModel");
      federation.startNode("region-0-site-0");

      ByteString supplied = publication.get();
      assertThat(Version.parseFrom(supplied).getNumber()).isEqualTo(2);
      assertThat(federation.awaitResult(2).getVersion()).isEqualTo(3);
      Version trained = reader.getVersion(3).version();
      assertThat(trained.getPreviousHash()).isEqualTo(Hashes.compute(supplied));
      Path weights = directory.resolve("trained");
      reader.downloadArtifact(trained, Artifact.WEIGHTS, weights);
      for (float weight : ModelFile.read(weights)) {
        assertThat(weight).isBetween(90f, 110f);
      }
      assertThat(reader.getUnverifiedDescription(reader.getVersion(2)).get("origin").asString())
          .isEqualTo("supplied");
      assertThat(reader.getUnverifiedDescription(reader.getVersion(3)).get("origin").asString())
          .isEqualTo("round");
      Version first = reader.getVersion(1).version();

      federation.stopNode(leaderId.getNow(""));
      assertThat(operator.publishModel(request, file, TIMEOUT)).isEqualTo(supplied);
      Version restored =
          Version.parseFrom(
              operator.publishModel(
                  createRequest(2).setRepublishedVersion(1).build(), null, TIMEOUT));
      assertThat(restored.getNumber()).isEqualTo(4);
      assertThat(restored.getOrigin()).isEqualTo(Version.Origin.REPUBLISHED);
      assertThat(restored.getOperatorId()).isEqualTo("operator");
      assertThat(restored.getWeights()).isEqualTo(first.getWeights());
      assertThat(restored.getOptimizerState()).isEqualTo(first.getOptimizerState());
      URI url = federation.getHttpUri("region-0-replica-0");
      assertThat(AuditRunner.runAudit(federation, url, "audit").out())
          .contains("0 to 4 are verified", "2 is a supplied model", "4 republishes version 1");
    }
  }

  @Test
  void servesAModelThatIsSavedBeforeTheRoundsVersionIsServed() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        var operator = openOperator(federation)) {
      var saved = new CompletableFuture<Void>();
      federation.aggregatorListener =
          (_, event) -> {
            if (event instanceof AggregatorEvent.ModelPublished) {
              saved.complete(null);
            }
          };
      federation.startNodes();
      assertThat(federation.getLatestVersion().getNumber()).isZero();
      // Neither record is served until both are saved.
      federation.isMethodBlocked = "SignCheckpoint"::equals;
      federation.resumeTraining();
      assertThat(federation.awaitCommittedResult(1).getVersion()).isOne();
      Path file = writeModel("weights", DIMENSION, 100);
      PublishRequest request = createRequest(1, file).build();
      var publication = new FutureTask<>(() -> operator.publishModel(request, file, TIMEOUT));
      Thread.startVirtualThread(publication);
      InProcessFederation.waitUntil(saved::isDone);

      federation.isMethodBlocked = _ -> false;

      assertThat(Version.parseFrom(publication.get()).getNumber()).isEqualTo(2);
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(2);
    }
  }

  @Test
  void republishesBetweenConsecutiveRoundsWhileAFollowerIsSilent() throws Exception {
    int roundCount = 10_000;
    var schedule =
        new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, roundCount, true);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, roundCount), 8, schedule);
    var plan = FederationFile.createLocal(settings, List.of(8), 1, 3);
    try (var network = new FaultyNetwork();
        var federation =
            new InProcessFederation(
                Provisioner.create(network.routeRaftPorts(plan), directory.resolve("federation")));
        var operator = openOperator(federation)) {
      federation.startNodes();
      federation.resumeTraining();
      InProcessFederation.waitUntil(() -> federation.getLatestVersion().getNumber() >= 2);
      String leaderId = federation.awaitLeaderStatus(_ -> true).getNodeId();
      String silentId = leaderId.equals("national-0") ? "national-1" : "national-0";
      network
          .findLinks((node, _) -> node.id().equals(silentId))
          .forEach(link -> link.fault = FaultyNetwork.Fault.DROP);

      ByteString record =
          operator.publishModel(createRequest(1).setRepublishedVersion(1).build(), null, TIMEOUT);

      assertThat(Version.parseFrom(record).getRepublishedVersion()).isOne();
    }
  }

  @Test
  void refusesInvalidModelsAndSavesNothing() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        var operator = openOperator(federation)) {
      federation.startKeyHolders();
      federation.startNode("national-0");
      federation.startNode("region-0-replica-0");
      Path renamed = writeModel("layer", DIMENSION, 1);
      Map.of(
              writeModel("weights", DIMENSION + 1, 1),
              "dimension is 3000",
              writeModel("weights", DIMENSION, Float.NaN),
              "holds NaN",
              writeModel("weights", 2_000_000, 1),
              "bytes, expected",
              Files.writeString(directory.resolve("text"), "not a model"),
              "header size",
              renamed,
              "--new-layout",
              writeModel(
                  "weights", DIMENSION, 1, Map.of("tied_weights", "{\"head\": \"weights\"}")),
              "other tied tensors")
          .forEach(
              (file, message) ->
                  assertThatThrownBy(
                          () ->
                              operator.publishModel(createRequest(1, file).build(), file, TIMEOUT))
                      .hasMessageContaining(message));
      assertThatThrownBy(
              () ->
                  operator.publishModel(
                      createRequest(1).setRepublishedVersion(1).build(), null, TIMEOUT))
          .hasMessageContaining("version 1 does not exist");
      assertThat(Version.parseFrom(operator.getVersion(OptionalLong.empty(), TIMEOUT)).getNumber())
          .isZero();

      PublishRequest request = createRequest(1, renamed).setAllowNewLayout(true).build();
      assertThat(Version.parseFrom(operator.publishModel(request, renamed, TIMEOUT)).getWeights())
          .isEqualTo(request.getFile());
    }
  }

  static GroupClient openOperator(InProcessFederation federation) {
    return new GroupClient(federation.directory.loadOperator(), Roster.NATIONAL_GROUP, List.of());
  }

  private Path writeModel(String name, int dimension, float value) throws IOException {
    return writeModel(name, dimension, value, Map.of());
  }

  private Path writeModel(String name, int dimension, float value, Map<String, String> metadata)
      throws IOException {
    float[] values = new float[dimension];
    Arrays.fill(values, value);
    Path file = Files.createTempFile(directory, name, ".safetensors");
    try (OutputStream output = Files.newOutputStream(file)) {
      Safetensors.writeFloats(
          output, new FloatTensors(TensorLayout.ofVector(name, dimension), values, metadata));
    }
    return file;
  }

  private static PublishRequest.Builder createRequest(int id) {
    return PublishRequest.newBuilder().setRequestId(ByteString.copyFromUtf8("%016d".formatted(id)));
  }

  static PublishRequest.Builder createRequest(int id, Path file) throws IOException {
    ByteString content = ByteString.copyFrom(Files.readAllBytes(file));
    return createRequest(id)
        .setFile(BlobRef.newBuilder().setHash(Hashes.compute(content)).setSize(content.size()));
  }
}
