package org.nareva.site.records;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Settings;
import org.nareva.model.Trainer;
import org.nareva.model.patient.PatientTrainer;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvSummary;
import org.nareva.records.EncodedRecords;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.TimeBudget;
import org.nareva.site.SiteNode;
import org.nareva.tensors.FloatTensors;

/**
 * The built-in trainer on a validated snapshot of a site's CSV file. A round never reads the file.
 */
public final class CsvTrainer implements Trainer, Closeable {
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final FileStamp stamp;
  private final LineStatistics lines;
  private final EncodedRecords records;
  private final Trainer trainer;

  private CsvTrainer(
      NodeConfig config, FileStamp stamp, LineStatistics lines, EncodedRecords records) {
    this.stamp = stamp;
    this.lines = lines;
    this.records = records;
    trainer = SiteNode.createBuiltInTrainer(config, records);
  }

  /** Reads {@code file} at start-up, waiting for a writer to finish. */
  public static CsvTrainer loadStableFile(NodeConfig config, Path file) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      FileStamp stamp = new RecordsPath(file).readStamp();
      Duration age = Duration.between(stamp.changeTime(), Instant.now());
      Uninterruptibles.sleepUninterruptibly(
          ReloadPolicy.DEBOUNCE_DELAY.minus(Comparators.max(age, Duration.ZERO)));
      if (stamp.equals(FileStamp.read(file))) {
        CsvTrainer trainer = loadFile(config, file, stamp, LineStatistics.read(file));
        if (stamp.equals(FileStamp.read(file))) {
          return trainer;
        }
        trainer.close();
      }
    }
    throw createUnstableError(file);
  }

  /** The caller checks that {@code file} still has {@code stamp} afterwards. */
  public static CsvTrainer loadFile(
      NodeConfig config, Path file, FileStamp stamp, LineStatistics lines) throws IOException {
    Settings settings = config.getRoster().getSettings();
    var source =
        new CsvRecords(
            file, Objects.requireNonNull(settings.records()), settings.createTrainingMap());
    EncodedRecords records =
        EncodedRecords.encodeFile(
            source, findScratchDirectory(config), settings.unit() == PrivacyUnit.PATIENT);
    if (!records.isGroupedByPatient()
        && records.getSummary().isLastRowIncomplete()
        && !lines.endsWithLineBreak()) {
      records.close();
      throw new InvalidRecordsException(
          file,
          "the file appears truncated: its last row is incomplete and has no line break; export it again");
    }
    return new CsvTrainer(config, stamp, lines, records);
  }

  static InvalidRecordsException createUnstableError(Path file) {
    return new InvalidRecordsException(
        file, "the file keeps changing; export to another name, and rename it when it is complete");
  }

  /** Creates no directory, because {@code doctor} may run as another user than the site. */
  private static Path findScratchDirectory(NodeConfig config) {
    Path directory = config.getDataDirectory().toAbsolutePath();
    while (!Files.isDirectory(directory)) {
      directory = Objects.requireNonNull(directory.getParent());
    }
    return directory;
  }

  public CsvSummary getSummary() {
    return records.getSummary();
  }

  public FileStamp getStamp() {
    return stamp;
  }

  LineStatistics getLines() {
    return lines;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) throws Exception {
    return trainer.computeUpdate(model, round);
  }

  @Override
  public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget) throws Exception {
    return trainer.computeUpdate(model, round, budget);
  }

  @Override
  public Optional<PatientTrainer> findPatientTrainer() {
    return trainer.findPatientTrainer();
  }

  @Override
  public void close() throws IOException {
    records.close();
  }
}
