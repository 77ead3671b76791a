package org.nareva.cli.evaluate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.TaskOptions;
import org.nareva.cli.model.ModelDownload;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.documents.Versions;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.heldout.EvaluationRequest;
import org.nareva.model.heldout.ModelBundle;
import org.nareva.protocol.v1.Version;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorFile;

/**
 * A model to evaluate, in a local file.
 *
 * @param heldOutFraction of the patients, which its task has not trained on
 */
record Candidate(Path file, EvaluationRequest.Model model, double heldOutFraction) {
  private static final Pattern VERSION =
      Pattern.compile("(?:([a-z0-9_-]+):)?(\\d{1,18}|latest|approved)");
  private static final int NAME_DIGEST_LENGTH = 12;

  /**
   * Opens a file, or downloads a version to {@code target}.
   *
   * @param config selects the task of a file, and of a version that names none
   */
  static Candidate obtain(NodeConfig config, String argument, Path target, Duration timeout)
      throws IOException, InterruptedException {
    Matcher matcher = VERSION.matcher(argument);
    if (!matcher.matches()) {
      if (!Files.exists(Path.of(argument))) {
        throw new IllegalArgumentException(
            argument + " is neither a file nor a version such as 7, latest, approved or TASK:7");
      }
      return describeFile(Path.of(argument), null, config.getRoster().getSettings());
    }
    NodeConfig task =
        matcher.group(1) == null
            ? config
            : TaskOptions.selectTask(
                config.selectFirstTask(), Task.parseName(matcher.group(1)), timeout);
    String taskName = Task.formatName(task.getRoster().getTaskId());
    if (task.getRoster().getTaskKind().isOneRound()) {
      throw new IllegalArgumentException("task " + taskName + " has a result, and no models");
    }
    OptionalLong number =
        switch (matcher.group(2)) {
          case "latest" -> OptionalLong.empty();
          case "approved" -> OptionalLong.of(Versions.LATEST_APPROVAL);
          default -> OptionalLong.of(Long.parseLong(matcher.group(2)));
        };
    Version version = ModelDownload.saveWeights(task, number, target, timeout);
    return describeFile(
        target,
        "version %d of task %s".formatted(Versions.getTaskVersion(version), taskName),
        task.getRoster().getSettings());
  }

  /** A user's file has no {@code versionName}. Its name stays out of the public request. */
  private static Candidate describeFile(Path file, @Nullable String versionName, Settings task)
      throws IOException {
    try (TensorFile model = ModelFile.openFinite(file)) {
      RecordSchema described =
          ModelDescription.find(model).map(ModelDescription::records).orElse(null);
      boolean isBuiltIn =
          ModelFile.isBuiltIn(model)
              && (task.optimizer() == Optimizer.NEWTON || FeatureMap.hasKnots(model));
      RecordSchema records = described == null ? task.records() : described;
      if (versionName == null) {
        requireShareable(file, model, isBuiltIn ? records : described);
      }
      String digest = ModelBundle.computeDigest(model);
      double heldOutFraction = getHeldOutFraction(task.records());
      if (described != null && described.evaluation() != null) {
        // A file can be another task's version.
        heldOutFraction = Math.min(heldOutFraction, getHeldOutFraction(described));
      }
      return new Candidate(
          file,
          new EvaluationRequest.Model(
              versionName == null ? "file " + digest.substring(0, NAME_DIGEST_LENGTH) : versionName,
              digest,
              model.getLength(),
              isBuiltIn && records != null
                  ? records.selectFeatures(List.of(records), EvaluationSettings.DEFAULT)
                  : null),
          heldOutFraction);
    }
  }

  /**
   * An own model's file does not name its task, so it may be a version of any training task with
   * its dimension. Returns it with the smallest of their held-out fractions.
   */
  Candidate limitHeldOutFraction(NodeConfig config, List<String> taskNames, Duration timeout)
      throws IOException, InterruptedException {
    double fraction = heldOutFraction;
    for (String name : taskNames) {
      Settings settings =
          TaskOptions.selectTask(config.selectFirstTask(), Task.parseName(name), timeout)
              .getRoster()
              .getSettings();
      if (settings.optimizer() != Optimizer.NEWTON && settings.dimension() == model.valueCount()) {
        fraction = Math.min(fraction, getHeldOutFraction(settings.records()));
      }
    }
    return new Candidate(file, model, fraction);
  }

  /** Returns whether {@code argument} of {@link #obtain} names a file. */
  static boolean isFile(String argument) {
    return !VERSION.matcher(argument).matches();
  }

  private static double getHeldOutFraction(@Nullable RecordSchema records) {
    return records == null || records.evaluation() == null
        ? 0
        : records.evaluation().heldOutFraction();
  }

  /** Every site can download an evaluated file, as it can a published one. */
  private static void requireShareable(Path file, TensorFile model, @Nullable RecordSchema records)
      throws InvalidTensorFileException {
    try {
      ModelDescription.requirePublishable(model, records);
      var _ = FeatureMap.fromModel(model, records);
    } catch (InvalidTensorFileException e) {
      throw new InvalidTensorFileException(file, e);
    }
  }
}
