package org.nareva.site.training;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TrainerConfig;
import org.nareva.model.heldout.ModelBundle;
import org.nareva.records.Snapshot;
import org.nareva.records.TimeBudget;
import org.nareva.site.records.SnapshotStore;
import org.nareva.site.storage.SiteStorage;
import org.nareva.site.training.TrainerProcess.OutputParser;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.ChannelChunks;
import org.nareva.tensors.DoubleSource;
import org.nareva.tensors.FileDoubles;
import org.nareva.tensors.FileFloats;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.WeightDifference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trains by running the site's own command: a safetensors file in, a safetensors file out.
 *
 * <p>Everything that the command produces may depend on records. So its output goes to a log file
 * of its own, and no exception quotes it, not even a tensor's name.
 */
public final class CommandTrainer implements StreamingTrainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandTrainer.class);
  private static final String DIRECTORY_NAME = "trainer";

  /** A trainer written for the hospital unit does not set it, and clips no patient. */
  private static final String PATIENT_SUM_KEY = "patient_sum";

  /** With it, a scorer states that each score depends only on that patient's rows. */
  private static final String PATIENT_SCORES_KEY = "patient_scores";

  private interface OutputCopier {
    /** Returns the metadata of the safetensors file {@code input}. */
    Map<String, String> copyValues(InputStream input, long size, FileChannel target)
        throws IOException;
  }

  private interface ParserFactory<T> {
    /** Runs before the command, and reserves what the parser needs. */
    OutputParser<T> createParser(RunDirectory run) throws IOException;
  }

  private interface SnapshotOpener {
    Optional<Snapshot> openSnapshot() throws IOException;
  }

  private final NodeConfig node;
  private final TrainerConfig config;
  private final TrainerSandbox sandbox;
  private final Path directory;
  private final Optional<Snapshot> snapshot;
  private final Optional<Snapshot> visibleSnapshot;
  private volatile boolean needsProbe;

  public CommandTrainer(NodeConfig node, TrainerConfig config) throws IOException {
    this(node, config, new SnapshotStore(node));
  }

  public CommandTrainer(NodeConfig node, TrainerConfig config, SnapshotStore store)
      throws IOException {
    this(
        node,
        config,
        () -> store.hasSource() ? Optional.of(store.openSnapshot()) : Optional.empty());
  }

  private CommandTrainer(NodeConfig node, TrainerConfig config, SnapshotOpener records)
      throws IOException {
    this.node = node;
    this.config = config;
    directory = node.getTaskDirectory().resolve(DIRECTORY_NAME);
    DurableFiles.createDirectories(directory); // This can create the ledger's directory too.
    TrainerSandbox.requireSeparateRecords(node, config);
    snapshot = records.openSnapshot();
    visibleSnapshot =
        snapshot.isEmpty() ? snapshot : Optional.of(snapshot.get().selectTrainerView());
    sandbox = new TrainerSandbox(node, config, visibleSnapshot.map(Snapshot::directory));
  }

  /** Returns a command that can read only {@code records}, for {@link #scoreRows}. */
  static CommandTrainer createScorer(NodeConfig node, TrainerConfig config, Snapshot records)
      throws IOException {
    return new CommandTrainer(node, config, () -> Optional.of(records));
  }

  /** Returns nothing if the site has no records, or names a pipe, a socket or a device. */
  public Optional<Snapshot> getSnapshot() {
    return snapshot;
  }

  @Override
  public FloatSource streamUpdate(TrainingInput model, long round, TimeBudget budget)
      throws IOException, InterruptedException {
    int length = model.getValues().getLength();
    var update =
        new FileFloats(
            runCommand(
                model,
                round,
                budget,
                Float.BYTES,
                (input, size, file) ->
                    Safetensors.copyFloats(input, size, new FileFloats(file, 0, length))),
            0,
            length);
    new WeightDifference(model, model.getValues()).subtractModel(update, update);
    return update;
  }

  /** Returns the patient unit's sum, which can be read until {@code model} is closed. */
  DoubleSource streamSum(TrainingInput model, long round) throws IOException, InterruptedException {
    int length = model.getValues().getLength();
    FrozenTensors frozen = FrozenTensors.parse(model);
    OutputCopier copier =
        (input, size, file) ->
            Safetensors.copyDoubles(input, size, frozen, new FileDoubles(file, length));
    return new FileDoubles(
        runCommand(model, round, TimeBudget.createUnlimited(), Double.BYTES, copier), length);
  }

  /** Returns the log-odds of each of the records' {@code rowCount} rows. Any may be NaN. */
  double[] scoreRows(ModelBundle.Member model, long round, int rowCount)
      throws IOException, InterruptedException {
    return runCommand(
        model.info(),
        model.values(),
        round,
        TimeBudget.createUnlimited(),
        _ -> (input, size) -> readScores(input, size, rowCount));
  }

  /** Returns the file in which {@code copier} has stored values of {@code valueSize} bytes. */
  private FileChannel runCommand(
      TrainingInput model, long round, TimeBudget budget, int valueSize, OutputCopier copier)
      throws IOException, InterruptedException {
    return runCommand(
        model,
        model.getValues(),
        round,
        budget,
        run -> {
          FileChannel update = createUpdateFile(run, model, valueSize);
          return (input, size) -> readOutput(input, size, model, copier, update);
        });
  }

  private <T> T runCommand(
      TensorInfo model, FloatSource values, long round, TimeBudget budget, ParserFactory<T> parsers)
      throws IOException, InterruptedException {
    try (var run = new RunDirectory(directory)) {
      OutputParser<T> parser = prepareFiles(run, model, values, round, parsers);
      ProcessBuilder builder =
          createBuilder(sandbox.createCommand(run, TrainerProcess.wrapCommand(config.command())));
      builder.environment().putAll(createRunEnvironment(run, round, budget));
      return TrainerProcess.run(builder, getLogFile(node, round), parser)
          .orElseThrow(() -> new IOException("the command wrote no regular file at NAREVA_OUTPUT"));
    } catch (IOException | InterruptedException e) {
      if (e instanceof TrainerSetupException && round != TrainerTrial.ROUND) {
        needsProbe = true;
      }
      keepFailureLog(round);
      throw e;
    }
  }

  /**
   * After a round in which the command could not be started, throws until its sandbox can be
   * created and contains its program. Reads no record.
   */
  void probeSandbox() throws IOException {
    if (!needsProbe) {
      return;
    }
    ProcessBuilder builder =
        createBuilder(sandbox.createProbeCommand(TrainerProcess.wrapProbe(config.command())));
    try {
      var _ = TrainerProcess.run(builder, directory.resolve("probe.log"), (_, size) -> size);
      needsProbe = false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the probe of the trainer's sandbox was interrupted");
    }
  }

  private static <T> OutputParser<T> prepareFiles(
      RunDirectory run, TensorInfo model, FloatSource values, long round, ParserFactory<T> parsers)
      throws TrainerSetupException {
    try {
      run.createDirectory();
      // Only the process that holds the data directory's lock runs rounds.
      if (round != TrainerTrial.ROUND) {
        run.deleteStaleSiblings();
      }
      try (OutputStream stream = Files.newOutputStream(run.getModelFile())) {
        Safetensors.writeFloats(stream, model.layout(), model.metadata(), values);
      }
      return parsers.createParser(run);
    } catch (IOException failure) {
      throw new TrainerSetupException(failure);
    }
  }

  /**
   * The file has no name, and takes its space before the command starts, so that a full disk cannot
   * fail the run.
   */
  private static FileChannel createUpdateFile(RunDirectory run, TrainingInput model, int valueSize)
      throws IOException {
    FileChannel channel =
        model.addResource(
            FileChannel.open(
                run.getPath().resolve("update"), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
    long size = (long) valueSize * model.getValues().getLength();
    ByteBuffer zeros = ByteBuffer.allocate(ChannelChunks.MAX_SIZE);
    for (long position = 0; position < size; position += zeros.capacity()) {
      zeros.clear().limit((int) Math.min(zeros.capacity(), size - position));
      ChannelChunks.writeFully(channel, position, zeros);
    }
    return channel;
  }

  private ProcessBuilder createBuilder(List<String> command) {
    var builder = new ProcessBuilder(command).directory(config.directory().toFile());
    Map<String, String> environment = builder.environment();
    environment.clear();
    environment.put("PATH", System.getenv().getOrDefault("PATH", "/usr/bin:/bin"));
    environment.put("LANG", "C.UTF-8");
    environment.putAll(config.environment());
    return builder;
  }

  private Map<String, String> createRunEnvironment(
      RunDirectory run, long round, TimeBudget budget) {
    Path scratch = run.getScratchDirectory();
    Map<String, String> environment = new HashMap<>();
    environment.put("HOME", config.environment().getOrDefault("HOME", scratch.toString()));
    environment.put("NAREVA_MODEL", run.getModelFile().toString());
    environment.put("NAREVA_OUTPUT", scratch.resolve("trained.safetensors").toString());
    environment.put(
        "NAREVA_MODE", node.getRoster().findEvaluation().isPresent() ? "score" : "train");
    environment.put("NAREVA_ROUND", Long.toString(round));
    long cutoffMillis = System.currentTimeMillis() + budget.getRemaining().toMillis();
    environment.put(
        "NAREVA_CUTOFF", BigDecimal.valueOf(cutoffMillis, /* scale= */ 3).toPlainString());
    Settings settings = node.getRoster().getSettings();
    environment.put("NAREVA_UNIT", settings.unit().toString());
    environment.put("NAREVA_CLIP_NORM", Double.toString(settings.clipNorm()));
    environment.put("NAREVA_SITE", node.getSelf().id());
    environment.put("NAREVA_TASK", Task.formatName(node.getRoster().getTaskId()));
    if (node.getRecords() instanceof RecordsConfig.Csv(Path path)) {
      environment.put(
          "NAREVA_RECORDS", visibleSnapshot.map(Snapshot::getRecordsPath).orElse(path).toString());
    }
    return environment;
  }

  private FileChannel readOutput(
      InputStream pipe, long size, TrainingInput model, OutputCopier copier, FileChannel update)
      throws IOException {
    var input = new BufferedInputStream(pipe);
    Map<String, String> metadata;
    try {
      // Checked before any value is read, so the file cannot decide how much is stored.
      var layout = Safetensors.peekLayout(input, size);
      Optional<String> missing = layout.findMissing(model.layout());
      if (missing.isPresent()) {
        throw new IOException("NAREVA_OUTPUT has " + missing.get());
      }
      if (!layout.equals(model.layout())) {
        throw new IOException("NAREVA_OUTPUT has a floating-point tensor that the model lacks");
      }
      metadata = copier.copyValues(input, size, update);
    } catch (InvalidTensorFileException _) {
      throw new IOException("NAREVA_OUTPUT is not a valid safetensors file");
    }
    if (node.getRoster().getSettings().unit() == PrivacyUnit.PATIENT
        && !metadata.containsKey(PATIENT_SUM_KEY)) {
      throw new IOException(
          "under the patient unit, NAREVA_OUTPUT must be a sum of clipped updates, with the metadata key "
              + PATIENT_SUM_KEY
              + "; use nareva.run_patient_trainer");
    }
    return update;
  }

  private static double[] readScores(InputStream pipe, long size, int rowCount) throws IOException {
    var input = new BufferedInputStream(pipe);
    try {
      if (Safetensors.peekLayout(input, size).equals(TensorLayout.ofVector("log_odds", rowCount))) {
        FloatTensors scores = Safetensors.readFloats(input, size);
        if (scores.metadata().containsKey(PATIENT_SCORES_KEY)) {
          return IntStream.range(0, rowCount).mapToDouble(row -> scores.values()[row]).toArray();
        }
      }
    } catch (InvalidTensorFileException _) {
      // Reported below.
    }
    throw new IOException(
        "with NAREVA_MODE=score, NAREVA_OUTPUT must have the tensor log_odds with one value for each row, and the metadata key "
            + PATIENT_SCORES_KEY
            + "; use nareva.run_patient_scorer");
  }

  /** Throws if {@code node} has an own trainer, and cannot write to that trainer's directory. */
  public static void probeDirectory(NodeConfig node) throws IOException {
    if (node.getTrainer().isPresent()) {
      SiteStorage.probeSubdirectory(
          node.getTaskDirectory().resolve(DIRECTORY_NAME), /* syncsFile= */ false);
    }
  }

  static Path getLogFile(NodeConfig node, long round) {
    return node.getTaskDirectory()
        .resolve(DIRECTORY_NAME)
        .resolve(round == TrainerTrial.ROUND ? "trial.log" : "round.log");
  }

  /** The next rounds replace the log, possibly before an operator has read it. */
  private void keepFailureLog(long round) {
    try {
      Files.copy(
          getLogFile(node, round),
          directory.resolve("last-failure.log"),
          StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      LOGGER.warn("cannot keep the trainer's log: {}", e.toString());
    }
  }
}
