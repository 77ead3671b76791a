package org.nareva.cli.evaluate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.model.ModelDownload;
import org.nareva.client.GroupClient;
import org.nareva.config.NodeConfig;
import org.nareva.documents.Versions;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.heldout.ModelBundle;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.TensorFile;

/**
 * Finds what training rounds have measured of a version's weights. A round evaluates the weights
 * that it starts from, so that result is in a later version.
 */
final class RoundEvaluations {
  /** A version with the digest of its weights, and the evaluation that its file holds. */
  record Model(Version version, String digest, @Nullable PrivateEvaluation evaluation) {}

  private final NodeConfig config;
  private final Duration timeout;
  private final Path file;

  /** {@code config} selects the task, and each download replaces {@code file}. */
  RoundEvaluations(NodeConfig config, Duration timeout, Path file) {
    this.config = config;
    this.timeout = timeout;
    this.file = file;
  }

  Model downloadModel(long taskVersion) throws IOException, InterruptedException {
    Version version =
        ModelDownload.saveWeights(config, OptionalLong.of(taskVersion), file, timeout);
    try (TensorFile model = TensorFile.open(file)) {
      return new Model(
          version,
          ModelBundle.computeDigest(model),
          PrivateEvaluation.findInFile(file).orElse(null));
    }
  }

  /** Includes the evaluations of the version of which {@code model} is a copy. */
  List<PrivateEvaluation> listEvaluations(Model model) throws IOException, InterruptedException {
    List<PrivateEvaluation> evaluations = new ArrayList<>();
    try (GroupClient client = ClientOptions.openClient(config)) {
      long latestNumber =
          Versions.getTaskVersion(client.getTaskVersion(OptionalLong.empty(), timeout));
      Version version = model.version();
      addEvaluations(evaluations, model, Versions.getTaskVersion(version), latestNumber);
      while (version.getOrigin() == Version.Origin.REPUBLISHED
          || version.getOrigin() == Version.Origin.RESTORED) {
        version =
            Versions.parse(
                client.getVersion(OptionalLong.of(version.getRepublishedVersion()), timeout));
        addEvaluations(evaluations, model, Versions.getTaskVersion(version), latestNumber);
      }
    }
    return evaluations.stream().distinct().toList();
  }

  /** Reads from {@code firstNumber}, which has {@code model}'s file, until the weights change. */
  private void addEvaluations(
      List<PrivateEvaluation> evaluations, Model model, long firstNumber, long latestNumber)
      throws IOException, InterruptedException {
    for (long number = firstNumber; number <= latestNumber; number++) {
      Model next;
      try {
        next = number == firstNumber ? model : downloadModel(number);
      } catch (RefusedException e) {
        if (e.getReason() != Reason.NOT_FOUND) {
          throw e;
        }
        return; // That version has lost its files, and with them its evaluation.
      }
      boolean hasSameWeights = next.digest().equals(model.digest());
      boolean isRound = next.version().getOrigin() == Version.Origin.ORIGIN_UNSPECIFIED;
      PrivateEvaluation evaluation = next.evaluation();
      if (evaluation != null
          && (evaluation.gradientRoundsSince() == 0
              ? hasSameWeights
              : evaluation.gradientRoundsSince() == 1 && isRound && number > firstNumber)) {
        evaluations.add(evaluation);
      }
      if (!hasSameWeights) {
        return;
      }
    }
  }
}
