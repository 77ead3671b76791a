package org.nareva.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.history.Replica;
import org.nareva.bench.report.RoundLog;
import org.nareva.bench.workload.Workload;
import org.nareva.client.ModelReader;
import org.nareva.client.ReadEndpoints;
import org.nareva.client.UnavailableException;
import org.nareva.config.Roster;
import org.nareva.documents.Artifact;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.privacy.Accountant;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Version;
import org.nareva.records.synthetic.SyntheticRecords;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import tools.jackson.databind.JsonNode;

/** Reads each saved version as a user would, and computes its epsilon and held-out AUC. */
final class VersionEvaluator implements AutoCloseable {
  private static final int VALIDATION_RECORD_COUNT = 50_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Workload workload;
  private final RoundLog log;
  private final Consumer<String> progress;
  private final ModelReader reader;
  private final Path weightsFile;
  private final Thread thread;
  private volatile long evaluatedVersion;
  private volatile String lastError = "";
  private long highestTotalSpent;

  VersionEvaluator(Workload workload, Cluster cluster, RoundLog log, Consumer<String> progress)
      throws IOException {
    this.workload = workload;
    this.log = log;
    this.progress = progress;
    List<Replica> replicas =
        cluster.listReplicaIds(Roster.NATIONAL_GROUP).stream().map(cluster::getReadApi).toList();
    reader =
        new ModelReader(
            new ReadEndpoints(
                replicas.stream().map(Replica::baseUri).toList(),
                READ_TIMEOUT,
                replicas.getFirst().token(),
                cluster.createReaderContext()),
            cluster
                .getConfig(cluster.listReplicaIds(Roster.NATIONAL_GROUP).getFirst())
                .getRootPublicKey());
    weightsFile = cluster.getDirectory().resolve("weights.safetensors");
    thread = Thread.ofPlatform().daemon().name("evaluator").unstarted(this::evaluateVersions);
  }

  void start() {
    thread.start();
  }

  boolean isUpToDate() {
    return evaluatedVersion >= log.getSavedVersion();
  }

  String getLastError() {
    return lastError;
  }

  @Override
  public void close() {
    thread.interrupt();
    reader.close();
  }

  private void evaluateVersions() {
    try {
      while (true) {
        if (isUpToDate() || !tryEvaluateNextVersion()) {
          Thread.sleep(POLL_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryEvaluateNextVersion() throws InterruptedException {
    long number = evaluatedVersion + 1;
    try {
      ModelReader.PublishedVersion published = reader.getVersion(number);
      Version version = published.version();
      for (JsonNode contribution :
          reader.getUnverifiedDescription(published).required("contributions")) {
        highestTotalSpent =
            Math.max(highestTotalSpent, contribution.required("total_spent").asLong());
      }
      double epsilon =
          Accountant.computeEpsilon(
              Accountant.convertUnitsToRho(highestTotalSpent), workload.budget().delta());
      Double auc = computeAuc(version);
      log.recordEvaluation(version.getRound(), epsilon, auc);
      progress.accept(
          String.format(
              Locale.ROOT,
              "version %d: %d of %d sites included, epsilon spent %.2f of %.2f%s",
              number,
              version.getSiteCount(),
              workload.getSiteCount(),
              epsilon,
              workload.budget().epsilon(),
              auc == null ? "" : String.format(Locale.ROOT, ", held-out AUC %.4f", auc)));
      evaluatedVersion = number;
      return true;
    } catch (IOException | UnavailableException | RefusedException e) {
      lastError = "version " + number + ": " + e;
      return false;
    }
  }

  private @Nullable Double computeAuc(Version version) throws IOException, InterruptedException {
    if (workload.trainer() != Workload.TrainerKind.READMISSION) {
      return null;
    }
    reader.downloadArtifact(version, Artifact.WEIGHTS, weightsFile);
    FloatTensors model = Safetensors.readFloats(weightsFile);
    Files.delete(weightsFile);
    return Evaluation.computeAuc(
        model,
        /* schema= */ null,
        SyntheticRecords.createValidationSet(
            workload.seed(), VALIDATION_RECORD_COUNT, workload.dimension()));
  }
}
