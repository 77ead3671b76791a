package org.nareva.aggregator.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.model.ModelFile;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

class ValidationScoresTest {
  private static final int DIMENSION = 1000;

  /** Versions 0 and 1 both have the weights of {@code weightsFile}. */
  private record TwoVersions(Path weightsFile) implements DashboardSource {
    @Override
    public boolean awaitCurrent(Duration timeout) {
      return true;
    }

    @Override
    public GroupState getState() {
      GroupState.Builder state = GroupState.newBuilder();
      state.getRecoveryBuilder().getServedBuilder().setCount(2);
      return state
          .addRecentVersions(Version.getDefaultInstance().toByteString())
          .addRecentVersions(Version.newBuilder().setNumber(1).build().toByteString())
          .build();
    }

    @Override
    public FileLease leaseFile(BlobRef artifact) {
      return new FileLease(weightsFile);
    }
  }

  @Test
  void scoresFollowAChangedValidationFile(@TempDir Path directory) throws Exception {
    Path csv = Files.writeString(directory.resolve("validation.csv"), "label,ward\n1,a\n0,b\n");
    var source = new TwoVersions(directory.resolve("weights"));
    float[] weights = new float[DIMENSION];
    for (int index = 0; index < DIMENSION; index++) {
      weights[index] = index / 1000f;
    }
    try (OutputStream output = Files.newOutputStream(source.weightsFile())) {
      ModelFile.write(output, weights);
    }
    try (var scores = new ValidationScores(createConfig(directory, csv), source)) {
      double auc = awaitOtherAuc(scores, source.getState(), Double.NaN);
      assertThat(auc).isIn(0.0, 1.0);

      Files.writeString(csv, "label,ward\n0,a\n1,b\n1,b\n");

      assertThat(awaitOtherAuc(scores, source.getState(), auc)).isEqualTo(1 - auc);
    }
  }

  @Test
  void versionThatIsNotServedHasNoScore(@TempDir Path directory) throws Exception {
    Path csv = Files.writeString(directory.resolve("validation.csv"), "label,ward\n1,a\n0,b\n");
    var source = new TwoVersions(directory.resolve("weights"));
    DurableFiles.write(
        source.weightsFile(), output -> ModelFile.write(output, new float[DIMENSION]));
    GroupState state =
        source.getState().toBuilder()
            .addRecentVersions(Version.newBuilder().setNumber(2).build().toByteString())
            .build();

    try (var scores = new ValidationScores(createConfig(directory, csv), source)) {
      // The newest version is scored first.
      var _ = awaitOtherAuc(scores, state, Double.NaN);

      assertThat(scores.getScores(state).aucByVersion()).containsOnlyKeys(1);
    }
  }

  private static NodeConfig createConfig(Path directory, Path csv) throws IOException {
    Path federationFile =
        Files.writeString(
            directory.resolve("federation.toml"),
            """
            name = "test"
            privacy.unit = "hospital"
            privacy.planned_rounds = 2160
            model.dimension = %d
            regions = [{ id = "north", sites = 8 }]
            records = { label = "label", categorical = ["ward"] }
            """
                .formatted(DIMENSION));
    Path nodeFile =
        Provisioner.create(FederationFile.load(federationFile), directory.resolve("nodes"))
            .getNodeFile("national-0");
    Files.writeString(
        nodeFile,
        Files.readString(nodeFile)
            .replaceFirst("synthetic_seed = \\d+", "csv = '%s'".formatted(csv)));
    return NodeConfig.load(nodeFile);
  }

  /** Returns the AUC of version 1 once it differs from {@code oldAuc}, or that at the timeout. */
  private static double awaitOtherAuc(ValidationScores scores, GroupState state, double oldAuc)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (true) {
      Map<Integer, Double> aucByVersion = scores.getScores(state).aucByVersion();
      double auc = aucByVersion.getOrDefault(1, oldAuc);
      if (Double.compare(auc, oldAuc) != 0 || System.nanoTime() - deadlineNanos > 0) {
        return auc;
      }
      Thread.sleep(10);
    }
  }

  @Test
  void selectionIsBoundedAndStartsAtLatestVersion() {
    assertThat(ValidationScores.selectVersions(-1)).isEmpty();
    assertThat(ValidationScores.selectVersions(3)).containsExactly(3, 2, 1);
    for (int latest = 1; latest <= 2160; latest++) {
      assertThat(ValidationScores.selectVersions(latest))
          .startsWith(latest)
          .hasSizeBetween(
              Math.min(latest, ValidationScores.MAX_VERSION_COUNT / 2),
              ValidationScores.MAX_VERSION_COUNT);
    }
  }
}
