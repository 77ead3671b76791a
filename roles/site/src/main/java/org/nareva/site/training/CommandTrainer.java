package org.nareva.site.training;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Settings;
import org.nareva.config.TrainerConfig;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.records.TimeBudget;
import org.nareva.site.records.RecordsPath;
import org.nareva.site.storage.SiteStorage;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.WeightDifference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trains by running the site's own command: a safetensors file in, a safetensors file out.
 *
 * <p>Everything that the command produces may depend on records. So its output goes to a log file
 * of its own, and no exception quotes it, not even a tensor's name.
 */
public final class CommandTrainer implements Trainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandTrainer.class);
  private static final String DIRECTORY_NAME = "trainer";

  /** A trainer written for the hospital unit does not set it, and clips no patient. */
  private static final String PATIENT_SUM_KEY = "patient_sum";

  private final NodeConfig node;
  private final TrainerConfig config;
  private final TrainerSandbox sandbox;
  private final Path directory;
  private final Optional<RecordsPath> records;
  private final Optional<FileStamp> initialRecordsStamp;

  public CommandTrainer(NodeConfig node, TrainerConfig config) throws IOException {
    this.node = node;
    this.config = config;
    directory = node.getDataDirectory().resolve(DIRECTORY_NAME);
    DurableFiles.createDirectories(directory); // This can create the ledger's directory too.
    sandbox = new TrainerSandbox(node, config);
    records =
        node.getRecords() instanceof RecordsConfig.Csv(Path file)
            ? Optional.of(new RecordsPath(file, node.getDataDirectory()))
            : Optional.empty();
    initialRecordsStamp = records.map(RecordsPath::readStamp);
  }

  public Optional<RecordsPath> getRecords() {
    return records;
  }

  /** Returns the stamp of the records from before the start-up trial. */
  public Optional<FileStamp> getInitialRecordsStamp() {
    return initialRecordsStamp;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) throws IOException, InterruptedException {
    return computeUpdate(ModelFile.createTensors(model), round, TimeBudget.createUnlimited());
  }

  @Override
  public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget)
      throws IOException, InterruptedException {
    try (var run = new RunDirectory(directory)) {
      Path runDirectory = run.getPath();
      Path input = runDirectory.resolve("model.safetensors");
      Path output = runDirectory.resolve("trained.safetensors");
      writeInput(run, input, model, round);
      ProcessBuilder builder =
          new ProcessBuilder(sandbox.createCommand(runDirectory))
              .directory(config.directory().toFile());
      builder.environment().clear();
      builder.environment().putAll(createEnvironment(input, output, round, budget));
      int status = TrainerProcess.run(builder, getLogFile(node, round));
      // Here the training duration hides the time that a directory's stamp takes.
      records.ifPresent(RecordsPath::readStamp);
      if (status != 0) {
        throw new IOException("the command exited with status " + status);
      }
      return readUpdate(output, model);
    } catch (IOException | InterruptedException e) {
      keepFailureLog(round);
      throw e;
    }
  }

  private static void writeInput(RunDirectory run, Path input, FloatTensors model, long round)
      throws TrainerSetupException {
    try {
      run.createDirectory();
      // Only the process that holds the data directory's lock runs rounds.
      if (round != TrainerTrial.ROUND) {
        run.deleteStaleSiblings();
      }
      try (OutputStream stream = Files.newOutputStream(input)) {
        Safetensors.writeFloats(stream, model);
      }
    } catch (IOException failure) {
      throw new TrainerSetupException(failure);
    }
  }

  private Map<String, String> createEnvironment(
      Path input, Path output, long round, TimeBudget budget) {
    Map<String, String> environment = new HashMap<>();
    environment.put("PATH", System.getenv().getOrDefault("PATH", "/usr/bin:/bin"));
    environment.put("LANG", "C.UTF-8");
    environment.put("HOME", input.resolveSibling("").toString());
    environment.putAll(config.environment());
    environment.put("NAREVA_MODEL", input.toString());
    environment.put("NAREVA_OUTPUT", output.toString());
    environment.put("NAREVA_ROUND", Long.toString(round));
    long cutoffMillis = System.currentTimeMillis() + budget.getRemaining().toMillis();
    environment.put(
        "NAREVA_CUTOFF", BigDecimal.valueOf(cutoffMillis, /* scale= */ 3).toPlainString());
    Settings settings = node.getRoster().getSettings();
    environment.put("NAREVA_UNIT", settings.unit().toString());
    environment.put("NAREVA_CLIP_NORM", Double.toString(settings.clipNorm()));
    environment.put("NAREVA_SITE", node.getSelf().id());
    if (node.getRecords() instanceof RecordsConfig.Csv(Path path)) {
      environment.put("NAREVA_RECORDS", path.toString());
    }
    return environment;
  }

  private float[] readUpdate(Path output, FloatTensors model) throws IOException {
    // A link could name the site's keys, and a pipe would block the read.
    if (!Files.isRegularFile(output, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException("the command wrote no regular file at NAREVA_OUTPUT");
    }
    FloatTensors result;
    try {
      // Checked before any value is read, so the file cannot decide how much memory is allocated.
      var layout = Safetensors.readLayout(output);
      Optional<String> missing = layout.findMissing(model.layout());
      if (missing.isPresent()) {
        throw new IOException("NAREVA_OUTPUT has " + missing.get());
      }
      if (!layout.equals(model.layout())) {
        throw new IOException("NAREVA_OUTPUT has a floating-point tensor that the model lacks");
      }
      result = Safetensors.readFloats(output);
    } catch (InvalidTensorFileException _) {
      throw new IOException("NAREVA_OUTPUT is not a valid safetensors file");
    }
    if (node.getRoster().getSettings().unit() == PrivacyUnit.HOSPITAL) {
      WeightDifference.subtractModel(result.values(), model);
    } else if (result.metadata().containsKey(PATIENT_SUM_KEY)) {
      WeightDifference.clearFrozen(result.values(), model);
    } else {
      throw new IOException(
          "under the patient unit, NAREVA_OUTPUT must be a sum of clipped updates, with the metadata key "
              + PATIENT_SUM_KEY
              + "; use nareva.run_patient_trainer");
    }
    return result.values();
  }

  /** Throws if {@code node} has an own trainer, and cannot write to that trainer's directory. */
  public static void probeDirectory(NodeConfig node) throws IOException {
    if (node.getTrainer().isPresent()) {
      SiteStorage.probeSubdirectory(
          node.getDataDirectory().resolve(DIRECTORY_NAME), /* syncsFile= */ false);
    }
  }

  static Path getLogFile(NodeConfig node, long round) {
    return node.getDataDirectory()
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
