package org.nareva.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.nareva.model.CsvSummary;
import org.nareva.model.InvalidRecordsException;
import org.nareva.protocol.config.FileStamp;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.PrivacyUnit;
import org.nareva.protocol.config.RecordsConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates a site's records file whenever it changes. It polls on its own timer, so that no round
 * waits for it and no aggregator can trigger it.
 *
 * <p>A site declines while its file is deleted or rejected, because the previous file may hold
 * patients who have since been withdrawn. An own trainer reads the file itself, so its site also
 * declines until a changed file has passed a trial.
 */
final class RecordsMonitor implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordsMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final int MIN_LINE_PERCENT = 90;

  /** An outcome with this many records does not disappear from the next export by chance. */
  private static final int MIN_PERSISTENT_CLASS_COUNT = 20;

  private final Semaphore reloadPermit;
  private final NodeConfig config;
  private final String siteId;
  private final Path file;
  private final Training training;
  private final ReloadPolicy policy;
  private LineStatistics acceptedLines;
  private volatile FileStamp acceptedStamp;
  private volatile RecordsState state = RecordsState.CURRENT;

  private RecordsMonitor(
      NodeConfig config,
      Path file,
      Training training,
      Semaphore reloadPermit,
      FileStamp stamp,
      LineStatistics lines) {
    this.config = config;
    this.file = file;
    this.training = training;
    this.reloadPermit = reloadPermit;
    siteId = config.getSelf().id();
    policy = new ReloadPolicy(stamp);
    acceptedStamp = stamp;
    acceptedLines = lines;
  }

  /** Returns nothing for synthetic records, or an own trainer without a regular records file. */
  static Optional<RecordsMonitor> create(
      NodeConfig config, Training training, Semaphore reloadPermit) throws IOException {
    if (!(config.getRecords() instanceof RecordsConfig.Csv(Path file))) {
      return Optional.empty();
    }
    if (training.getTrainer() instanceof CsvTrainer trainer) {
      logSummary(config.getSelf().id(), trainer.getSummary());
      return Optional.of(
          new RecordsMonitor(
              config, file, training, reloadPermit, trainer.getStamp(), trainer.getLines()));
    }
    FileStamp stamp =
        training.getTrainer() instanceof CommandTrainer command
            ? command.getInitialRecordsStamp().orElseThrow()
            : FileStamp.read(file);
    return Files.isRegularFile(file)
        ? Optional.of(
            new RecordsMonitor(
                config, file, training, reloadPermit, stamp, LineStatistics.read(file)))
        : Optional.empty();
  }

  RecordsState getState() {
    return hasSnapshot() || acceptedStamp.equals(FileStamp.read(file))
        ? state
        : RecordsState.UNAVAILABLE;
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        pollFile(System.nanoTime());
      }
    } catch (InterruptedException _) {
      LOGGER.debug("{} stopped monitoring its records", siteId);
    }
  }

  void pollFile(long nowNanos) throws InterruptedException {
    FileStamp stamp = FileStamp.read(file);
    switch (policy.decideAction(stamp, nowNanos)) {
      case WAIT -> {}
      case REPORT_UNSTABLE -> rejectFile(CsvTrainer.createUnstableError(file));
      case RELOAD -> reloadFile(stamp, nowNanos);
    }
  }

  /** Discards the result if the file changes meanwhile, which the next poll then detects. */
  private void reloadFile(FileStamp stamp, long nowNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      LineStatistics lines = LineStatistics.read(file);
      compareLines(lines);
      if (training.getTrainer() instanceof CsvTrainer previous) {
        replaceSnapshot(previous, stamp, lines);
      } else {
        training.replaceTrainer(training.getTrainer());
        // The region sees when the declines end, and can open rounds at no cost to find out.
        TimeBuckets.sleepUntilBucketEnd(startNanos, training.getDuration());
        requireStamp(stamp);
        LOGGER.info("{}: the trainer passed its trial on the changed records", siteId);
      }
      acceptedLines = lines;
      acceptedStamp = stamp;
      state = RecordsState.CURRENT;
      policy.recordReload(/* needsRetry= */ false, nowNanos);
    } catch (IOException | RuntimeException failure) {
      if (!Thread.currentThread().isInterrupted() && stamp.equals(FileStamp.read(file))) {
        rejectFile(failure);
        policy.recordReload(!(failure instanceof InvalidRecordsException), nowNanos);
      }
    }
  }

  private void compareLines(LineStatistics lines) throws InvalidRecordsException {
    if (acceptedLines.endsWithLineBreak() && !lines.endsWithLineBreak()) {
      reportContentProblem(
          "the file appears truncated: unlike the previous file, it does not end with a line break; if it is complete, restart the site");
    }
    if (100 * lines.lineBreakCount() < MIN_LINE_PERCENT * acceptedLines.lineBreakCount()) {
      LOGGER.warn(
          "{}: the records file shrank from {} to {} lines; check that the export is complete",
          siteId,
          acceptedLines.lineBreakCount(),
          lines.lineBreakCount());
    }
  }

  private void replaceSnapshot(CsvTrainer previous, FileStamp stamp, LineStatistics lines)
      throws IOException, InterruptedException {
    reloadPermit.acquire();
    try {
      CsvTrainer next = CsvTrainer.loadFile(config, file, stamp, lines);
      try {
        requireStamp(stamp);
        requireBothOutcomes(previous.getSummary(), next.getSummary());
        training.replaceTrainer(next);
      } catch (IOException | RuntimeException failure) {
        next.close();
        throw failure;
      }
      previous.close();
      logSummary(siteId, next.getSummary());
    } finally {
      reloadPermit.release();
    }
  }

  private void requireBothOutcomes(CsvSummary previous, CsvSummary next)
      throws InvalidRecordsException {
    if (next.getMinorityClassCount() == 0
        && previous.getMinorityClassCount() >= MIN_PERSISTENT_CLASS_COUNT) {
      reportContentProblem(
          "all rows have the same outcome, unlike in the previous file; if that is correct, restart the site");
    }
  }

  /** Under the patient unit, no patient's rows may decide whether the site takes part. */
  private void reportContentProblem(String detail) throws InvalidRecordsException {
    if (config.getRoster().getSettings().unit() == PrivacyUnit.HOSPITAL) {
      throw new InvalidRecordsException(file, detail);
    }
    LOGGER.error("{} uses its changed records, although {}", siteId, detail);
  }

  private void requireStamp(FileStamp stamp) throws InvalidRecordsException {
    if (!stamp.equals(FileStamp.read(file))) {
      throw CsvTrainer.createUnstableError(file);
    }
  }

  private void rejectFile(Exception failure) {
    state = RecordsState.UNAVAILABLE;
    LOGGER.error(
        "{} rejected its records file, and declines rounds at no cost: {}",
        siteId,
        failure instanceof InvalidRecordsException ? failure.getMessage() : failure.toString());
  }

  private boolean hasSnapshot() {
    return training.getTrainer() instanceof CsvTrainer;
  }

  private static void logSummary(String siteId, CsvSummary summary) {
    LOGGER.info("{} has {} records", siteId, summary.getRecordCount());
    summary.listWarnings().forEach(message -> LOGGER.warn("{} {}", siteId, message));
  }
}
