package org.nareva.cli.evaluate;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.TaskOptions;
import org.nareva.cli.task.OneRoundOptions;
import org.nareva.cli.task.OneRoundTask;
import org.nareva.cli.task.TaskPlan;
import org.nareva.client.status.TaskSummary;
import org.nareva.config.ConfigException;
import org.nareva.config.InitialModel;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskKind;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.heldout.EvaluationRequest;
import org.nareva.model.heldout.ModelBundle;
import org.nareva.model.heldout.ModelEvaluation;
import org.nareva.model.patient.FeatureEncoding;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "evaluate",
    description =
        "Evaluate a version or a file on all hospitals' held-out patients. Prints the cost and a forecast first.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class EvaluationCommand implements Callable<Integer> {
  private static final double DEFAULT_SHARE = 0.1;
  private static final double DEFAULT_OUTCOME_RATE = 0.1;
  private static final double DEFAULT_RECORD_LIMIT = 3;

  @Spec CommandSpec spec;
  @Mixin TaskOptions options;
  @Mixin OneRoundOptions oneRound;

  @Parameters(
      index = "1",
      paramLabel = "MODEL",
      description =
          "A version (7, latest, approved or TASK:7) or a safetensors file, which every site, but no reader, can then download.")
  String candidateName;

  @Option(
      names = "--against",
      paramLabel = "MODEL",
      description = "Also evaluate this baseline on the same records, and compare the AUCs.")
  @Nullable String baselineName;

  @Option(
      names = "--by",
      paramLabel = "COLUMN=VALUE,...",
      description =
          "Also evaluate these subgroups. May be repeated; each column widens the intervals.")
  List<String> subgroups = new ArrayList<>();

  @Option(
      names = "--all-records",
      description = "Evaluate every patient, which suits a model that was trained elsewhere.")
  boolean usesAllRecords;

  @Option(
      names = "--record-limit",
      paramLabel = "COUNT",
      description =
          "A patient with more similar records than this is scaled down. The noise grows with it. Default: from a built-in model's statistics, or 3.")
  @Nullable Double recordLimit;

  @Option(
      names = "--expect-records",
      paramLabel = "COUNT",
      description =
          "Evaluated records at all sites, for the forecast. Default: as above, or examples.")
  @Nullable Long expectedRecordCount;

  @Option(
      names = "--expect-rate",
      paramLabel = "FRACTION",
      description =
          "The outcome's rate, for the forecast and the division of the noise. Default: as above, or 0.1.")
  @Nullable Double expectedRate;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.loadOperatorConfig();
    Settings settings = config.getRoster().getSettings();
    ConfigException.require(
        settings.unit() == PrivacyUnit.PATIENT,
        "the hospital unit holds out no patients; each hospital can run 'nareva model evaluate' on its own records");
    RecordSchema records = settings.records();
    if (records == null || config.getRoster().getTaskKind().isOneRound()) {
      throw new ConfigException(
          "an evaluation needs a training task whose [records] name the label");
    }
    Map<String, List<String>> valuesByColumn = parseSubgroups();
    Path directory = Files.createTempDirectory("nareva-evaluation");
    try {
      List<Candidate> candidates = new ArrayList<>();
      for (String name :
          baselineName == null ? List.of(candidateName) : List.of(candidateName, baselineName)) {
        Path target = directory.resolve("model-" + candidates.size());
        Candidate candidate = Candidate.obtain(config, name, target, options.getTimeout());
        if (!usesAllRecords && Candidate.isFile(name) && candidate.model().records() == null) {
          candidate =
              candidate.limitHeldOutFraction(
                  config, listTrainingTasks(config), options.getTimeout());
        }
        candidates.add(candidate);
      }
      if (baselineName != null
          && candidates.getFirst().model().digest().equals(candidates.getLast().model().digest())) {
        throw new IllegalArgumentException(
            "%s and --against %s have the same weights, so a comparison would waste budget"
                .formatted(candidateName, baselineName));
      }
      var evaluation = new EvaluationSettings(selectFraction(candidates), valuesByColumn);
      EvaluationRequest request = createRequest(config, candidates, records, evaluation);
      RecordSchema evaluated = selectColumns(records, request, evaluation);
      InitialModel bundle = writeBundle(candidates, directory.resolve("bundle"));
      return new OneRoundTask(spec, options, oneRound)
          .run(
              config.selectFirstTask(),
              TaskKind.EVALUATION,
              "evaluation",
              settings
                  .forEvaluation(
                      new ModelEvaluation(request, evaluated).getLength(),
                      evaluated,
                      bundle.sha256())
                  .forOneRound(oneRound.getShare(DEFAULT_SHARE)),
              bundle,
              request.toJson());
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private List<String> listTrainingTasks(NodeConfig config) throws InterruptedException {
    return TaskPlan.fetch(config.selectFirstTask(), options).status().tasks().stream()
        .filter(task -> task.kind().equals(TaskKind.TRAINING.toString()))
        .map(TaskSummary::id)
        .toList();
  }

  private Map<String, List<String>> parseSubgroups() {
    Map<String, List<String>> valuesByColumn = new TreeMap<>();
    for (String subgroup : subgroups) {
      String[] parts = subgroup.split("=", 2);
      List<String> values =
          parts.length < 2
              ? List.of("")
              : Arrays.stream(parts[1].split(",", -1)).map(String::strip).distinct().toList();
      if (parts[0].isBlank()
          || values.contains("")
          || valuesByColumn.put(parts[0].strip(), values) != null) {
        throw new IllegalArgumentException(
            "--by needs each column once and with its values, as in sex=F,M, but has " + subgroup);
      }
    }
    return valuesByColumn;
  }

  /** The held-out patients of a smaller fraction are among those of a larger one. */
  private double selectFraction(List<Candidate> candidates) {
    double fraction = 1;
    for (Candidate candidate : usesAllRecords ? List.<Candidate>of() : candidates) {
      if (candidate.heldOutFraction() == 0) {
        throw new IllegalArgumentException(
            "the task of %s, or one with the same dimension, holds out no patients; --all-records evaluates those who trained it, and TASK:N names a file's version"
                .formatted(candidate.model().name()));
      }
      fraction = Math.min(fraction, candidate.heldOutFraction());
    }
    return fraction;
  }

  private EvaluationRequest createRequest(
      NodeConfig config,
      List<Candidate> candidates,
      RecordSchema records,
      EvaluationSettings evaluation)
      throws IOException {
    double rate = DEFAULT_OUTCOME_RATE;
    double limit = DEFAULT_RECORD_LIMIT;
    long recordCount = 0;
    for (Candidate candidate : candidates.reversed()) {
      RecordSchema trained = candidate.model().records();
      TensorInfo info = TensorFile.readInfo(candidate.file());
      Optional<FeatureEncoding.Totals> totals = FeatureEncoding.findTotals(info);
      if (trained != null && totals.isPresent()) {
        limit = EvaluationRequest.selectRecordLimit(totals.get().patientSize());
        recordCount =
            Math.round(
                totals.get().rowCount()
                    * evaluation.heldOutFraction()
                    / (1 - candidate.heldOutFraction()));
        if (trained.hasSameLabel(records)) {
          // The totals weigh patients equally, and frequent ones can have a far higher rate.
          rate =
              PrivateEvaluation.find(info.metadata())
                  .map(found -> found.groups().getFirst().observedRate())
                  .filter(observed -> observed.value() > 0 && observed.value() < 1)
                  .map(PrivateEvaluation.Estimate::value)
                  .orElse(totals.get().baseRate());
        }
      }
    }
    return new EvaluationRequest(
        candidates.stream().map(Candidate::model).toList(),
        Objects.requireNonNullElse(recordLimit, limit),
        Objects.requireNonNullElse(expectedRate, rate),
        Objects.requireNonNullElse(expectedRecordCount, recordCount),
        usesAllRecords,
        config.getRoster().findTask().map(Task::getId).orElse(null),
        EvaluationRequest.LATEST_ESTIMATOR);
  }

  private static RecordSchema selectColumns(
      RecordSchema records, EvaluationRequest request, EvaluationSettings evaluation) {
    try {
      return records.selectFeatures(
          request.models().stream()
              .map(EvaluationRequest.Model::records)
              .filter(Objects::nonNull)
              .toList(),
          evaluation);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the models and the label must read each column in one way: " + e.getMessage(), e);
    }
  }

  private static InitialModel writeBundle(List<Candidate> candidates, Path target)
      throws IOException {
    try (TensorFile first = TensorFile.open(candidates.getFirst().file());
        TensorFile last = TensorFile.open(candidates.getLast().file());
        OutputStream output = Files.newOutputStream(target)) {
      ModelBundle.writeBundle(output, List.of(first, last).subList(0, candidates.size()));
    }
    return InitialModel.read(target);
  }
}
