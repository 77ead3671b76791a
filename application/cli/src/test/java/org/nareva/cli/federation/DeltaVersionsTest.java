package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.Blobs;
import org.nareva.client.ModelReader;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Settings;
import org.nareva.documents.Artifact;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;

/** A supplied model's versions, from the server step to sites, readers and the auditor. */
@SuppressWarnings("NullAway.Init")
class DeltaVersionsTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final String REGION_REPLICA_ID = "region-0-replica-0";
  private static final String NATIONAL_ID = "national-0";

  @TempDir Path directory;

  @Test
  void sitesAndRegionsComputeAVersionFromItsDeltaBeforeTheNextRound() throws Exception {
    try (InProcessFederation federation = startRun("1h", 5)) {
      try (ModelReader reader = Readers.openReader(federation, REGION_REPLICA_ID)) {
        downloadWeights(reader, federation.getVersion(1));
        federation.resumeTraining();
        Version version = federation.getVersion(federation.awaitResult(1).getVersion());

        downloadWeights(reader, reader.getLatestVersion().version());
        assertThat(getCachedFile(federation, REGION_REPLICA_ID, version.getDelta())).exists();
        assertThat(version.getDelta().getSize()).isLessThan(version.getWeights().getSize() / 5);
        Path siteFile =
            getDataDirectory(federation, SITE_ID)
                .resolve("models/" + Hashes.toHex(version.getWeights().getHash()));
        waitUntil(() -> Files.exists(siteFile));
        assertThat(BlobId.compute(siteFile)).isEqualTo(Blobs.toId(version.getWeights()));
      }
    }
  }

  @Test
  void versionsAreReplayedRepublishedAndAuditedAcrossACheckpoint() throws Exception {
    try (InProcessFederation federation = startRun("0s", 33)) {
      federation.resumeTraining();
      federation.awaitLeaderStatus(status -> status.getLatestVersion() == 34);
      Version checkpoint = federation.getVersion(32);
      for (BlobRef file : List.of(checkpoint.getWeights(), checkpoint.getOptimizerState())) {
        waitUntil(() -> Files.exists(getStoredFile(federation, file)));
      }
      Version earlier = federation.getVersion(31);
      assertThat(List.of(earlier.getWeights(), earlier.getOptimizerState(), earlier.getDelta()))
          .noneMatch(file -> Files.exists(getStoredFile(federation, file)));
      assertAuditPasses(federation);

      federation.stopNode(NATIONAL_ID);
      DurableFiles.deleteRecursively(getDataDirectory(federation, NATIONAL_ID).resolve("cache"));
      federation.startNode(NATIONAL_ID);
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(34);
      try (ModelReader reader = Readers.openReader(federation, NATIONAL_ID)) {
        for (long number : List.of(33L, 31L, 2L)) {
          downloadWeights(reader, federation.getVersion(number));
        }
      }
      runSuccessfully("model", "republish", federation.directory.path(), "31");
      assertThat(federation.getLatestVersion().getDelta()).isEqualTo(earlier.getDelta());
      assertAuditPasses(federation);
    }
  }

  @Test
  void adamIsReplayedAndAudited() throws Exception {
    try (InProcessFederation federation =
        startRun("0s", 4, Map.of(RunPlan.METADATA_KEY, "{\"optimizer\": \"adam\"}"))) {
      for (int round = 1; round <= 4; round++) {
        federation.runOneRound();
      }
      federation.stopNode(NATIONAL_ID);
      DurableFiles.deleteRecursively(getDataDirectory(federation, NATIONAL_ID).resolve("cache"));
      federation.startNode(NATIONAL_ID);
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(5);

      try (ModelReader reader = Readers.openReader(federation, NATIONAL_ID)) {
        downloadWeights(reader, federation.getVersion(4));
      }
      assertThat(RunPlan.Progress.find(TensorFile.readInfo(directory.resolve("weights"))))
          .contains(new RunPlan.Progress(3, 1, 1));
      assertThat(federation.getVersion(4).getOptimizerState().getSize())
          .isGreaterThan(5L * InProcessFederation.DIMENSION);
      assertAuditPasses(federation);
    }
  }

  private InProcessFederation startRun(String period, int roundCount) throws Exception {
    return startRun(period, roundCount, Map.of());
  }

  /** Version 1 is the supplied model. */
  private InProcessFederation startRun(String period, int roundCount, Map<String, String> metadata)
      throws Exception {
    int dimension = InProcessFederation.DIMENSION;
    Path file =
        Files.writeString(
            directory.resolve("federation.toml"),
            """
            name = "test"
            privacy = { unit = "hospital", planned_rounds = %d }
            schedule = { period = "%s", start_paused = true, max_rounds = %d }
            model = { dimension = %d }
            regions = [{ id = "north", sites = 8 }]
            """
                .formatted(roundCount, period, roundCount, dimension));
    Settings settings = FederationFile.load(file).settings();
    float[] weights = new float[dimension];
    Arrays.fill(weights, 0.25f);
    Path model = directory.resolve("model.safetensors");
    try (OutputStream output = Files.newOutputStream(model)) {
      Safetensors.writeFloats(
          output, new FloatTensors(ModelFile.createLayout(dimension), weights, metadata));
    }
    var federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, List.of(8), 1, 1),
                directory.resolve("federation")));
    federation.startNodes();
    assertThat(federation.getLatestVersion().getNumber()).isZero();
    runSuccessfully("model", "publish", federation.directory.path(), model);
    return federation;
  }

  /** The reader verifies the hash. */
  private void downloadWeights(ModelReader reader, Version version)
      throws IOException, InterruptedException {
    reader.downloadArtifact(version, Artifact.WEIGHTS, directory.resolve("weights"));
  }

  private static void assertAuditPasses(InProcessFederation federation) {
    var result = AuditRunner.runAudit(federation, federation.getHttpUri(NATIONAL_ID), "audit.json");
    assertThat(result.status()).as(result.toString()).isZero();
  }

  private static Path getStoredFile(InProcessFederation federation, BlobRef file) {
    return getDataDirectory(federation, NATIONAL_ID)
        .resolve("payloads/" + Blobs.toId(file).toFileName());
  }

  private static Path getCachedFile(InProcessFederation federation, String id, BlobRef file) {
    return getDataDirectory(federation, id).resolve("cache/files/" + Blobs.toId(file).toFileName());
  }

  private static Path getDataDirectory(InProcessFederation federation, String id) {
    return federation.getStartedConfig(id).getDataDirectory();
  }
}
