package org.nareva.aggregator.http;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.ConfigException;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.ValidationConfig;
import org.nareva.documents.TaskIndex;
import org.nareva.model.ModelFile;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.tensors.FloatTensors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The AUC of the first task's served versions on the validation records, computed on demand by one
 * background thread. The scores are a cache: any replica derives the same ones from the saved
 * weights.
 */
final class ValidationScores implements AutoCloseable {
  /** {@code problem} says why scores are missing, or is empty. */
  record Scores(NavigableMap<Integer, Double> aucByVersion, String problem) {}

  /** What an AUC depends on, apart from the weights. Synthetic records have no {@code stamp}. */
  private record Inputs(Settings settings, @Nullable FileStamp stamp) {}

  static final int MAX_VERSION_COUNT = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(ValidationScores.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

  private final NodeConfig config;
  private final DashboardSource source;
  private final NavigableMap<Integer, Double> aucByVersion = new ConcurrentSkipListMap<>();
  private volatile String problem = "";
  private volatile @Nullable Inputs scoredInputs;
  private @Nullable Thread worker;

  ValidationScores(NodeConfig config, DashboardSource source) {
    this.config = config;
    this.source = source;
  }

  /** Returns the scores known so far, and starts to compute the missing and outdated ones. */
  synchronized Scores getScores(GroupState state) {
    Optional<ValidationConfig> validation = config.getValidation();
    if (validation.isEmpty()) {
      return new Scores(new TreeMap<>(), "This replica's node.toml has no [validation] table.");
    }
    // The cache's key is the number, which a recovery can reuse until the version is served.
    List<Integer> selected = selectVersions(listRecordNumbers(state).size() - 1);
    aucByVersion.keySet().retainAll(selected);
    if (worker == null || !worker.isAlive()) {
      worker =
          Thread.ofPlatform()
              .daemon()
              .name("validation")
              .start(() -> scoreVersions(validation.get(), state, selected));
    }
    return new Scores(new TreeMap<>(aucByVersion), problem);
  }

  private static List<Integer> listRecordNumbers(GroupState state) {
    return Tasks.getServedIndex(state)
        .findTask(Task.FIRST_ID)
        .map(TaskIndex.Entry::numbers)
        .orElse(List.of());
  }

  /** Returns {@code latest} and the multiples of a power of two below it, newest first. */
  static List<Integer> selectVersions(int latest) {
    int stride = Math.max(1, 2 * Integer.highestOneBit(Math.max(0, latest) / MAX_VERSION_COUNT));
    return IntStream.rangeClosed(1, latest)
        .filter(number -> number == latest || number % stride == 0)
        .boxed()
        .toList()
        .reversed();
  }

  @Override
  public synchronized void close() {
    if (worker != null) {
      worker.interrupt();
    }
  }

  private void scoreVersions(ValidationConfig validation, GroupState state, List<Integer> numbers) {
    // The worker reads the stamp, so that a hung file system does not block the dashboard.
    var inputs =
        new Inputs(
            config.getRoster().getSettings(),
            validation instanceof ValidationConfig.Csv csv ? FileStamp.read(csv.path()) : null);
    if (!inputs.equals(scoredInputs)) {
      aucByVersion.clear();
      scoredInputs = inputs;
    }
    boolean failed = false;
    for (int number : numbers) {
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
      try {
        if (!aucByVersion.containsKey(number)) {
          aucByVersion.put(number, computeAuc(validation, state, number));
        }
      } catch (IOException | RuntimeException e) {
        if (!failed) {
          // The cause names local paths and columns, so it is logged and not served.
          LOGGER.warn(
              "cannot score version {} on the validation records: {}", number, e.toString());
          problem = "Version " + number + " cannot be scored; the cause is in this replica's log.";
        }
        failed = true;
      }
    }
    if (!failed) {
      problem = "";
      return;
    }
    try {
      Thread.sleep(RETRY_DELAY);
    } catch (InterruptedException _) {
      // The replica is closing.
    }
  }

  private double computeAuc(ValidationConfig validation, GroupState state, int number)
      throws IOException {
    FloatTensors model;
    try (FileLease weights =
        source.leaseFile(
            Rounds.parseVersion(Chains.getVersion(state, listRecordNumbers(state).get(number)))
                .getWeights())) {
      model = ModelFile.readFinite(weights.path());
    }
    if (!ModelFile.isBuiltIn(model)) {
      throw new ConfigException("only the built-in model can be scored; remove [validation]");
    }
    Settings settings = config.getRoster().getSettings();
    double auc =
        Evaluation.computeAuc(model, settings.records(), validation.createRecords(settings));
    if (Double.isNaN(auc)) {
      throw new ConfigException("the validation records need both positive and negative labels");
    }
    return auc;
  }
}
