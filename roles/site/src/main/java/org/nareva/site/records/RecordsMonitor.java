package org.nareva.site.records;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.model.Trainer;
import org.nareva.records.CsvSummary;
import org.nareva.records.InvalidRecordsException;
import org.nareva.site.training.CommandTrainer;
import org.nareva.site.training.TimeBuckets;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates a site's records file whenever it changes. It polls on its own timer, so that no round
 * waits for it and no aggregator can trigger it.
 *
 * <p>A site declines from any change until the new records are complete and have passed a trial,
 * because the previous ones may hold patients who have since been withdrawn.
 */
public final class RecordsMonitor implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordsMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final int MIN_LINE_PERCENT = 90;
  private static final LineStatistics NO_LINES =
      new LineStatistics(0, /* endsWithLineBreak= */ false, /* isBinary= */ false);

  /** A large directory is polled less often, so that its walks take little of a core. */
  private static final int MIN_INTERVAL_TO_WALK_RATIO = 10;

  /** An outcome with this many records does not disappear from the next export by chance. */
  private static final int MIN_PERSISTENT_CLASS_COUNT = 20;

  private final Semaphore reloadPermit;
  private final NodeConfig config;
  private final String siteId;
  private final Path file;
  private final RecordsPath records;
  private final Training training;
  private final ReloadPolicy policy;
  private LineStatistics acceptedLines;
  private boolean hadWriter;
  private Duration stampTime = Duration.ZERO;
  private volatile FileStamp acceptedStamp;
  private volatile FileStamp polledStamp;
  private volatile RecordsState state = RecordsState.CURRENT;

  private RecordsMonitor(
      NodeConfig config,
      Path file,
      RecordsPath records,
      Training training,
      Semaphore reloadPermit,
      FileStamp stamp,
      LineStatistics lines) {
    this.config = config;
    this.file = file;
    this.records = records;
    this.training = training;
    this.reloadPermit = reloadPermit;
    siteId = config.getSelf().id();
    policy = new ReloadPolicy(stamp);
    acceptedStamp = stamp;
    polledStamp = stamp;
    acceptedLines = lines;
    if (hasWriter()) {
      state = RecordsState.UNAVAILABLE;
      policy.requestReload(System.nanoTime());
    }
  }

  /** Returns nothing for synthetic records, or for an own trainer's pipe, socket or device. */
  public static Optional<RecordsMonitor> create(
      NodeConfig config, Training training, Semaphore reloadPermit) throws IOException {
    if (!(config.getRecords() instanceof RecordsConfig.Csv(Path file))) {
      return Optional.empty();
    }
    if (training.getTrainer() instanceof CsvTrainer trainer) {
      logSummary(config.getSelf().id(), trainer.getSummary());
      return Optional.of(
          new RecordsMonitor(
              config,
              file,
              new RecordsPath(file),
              training,
              reloadPermit,
              trainer.getStamp(),
              trainer.getLines()));
    }
    RecordsPath records;
    FileStamp stamp;
    if (training.getTrainer() instanceof CommandTrainer command) {
      records = command.getRecords().orElseThrow();
      stamp = command.getInitialRecordsStamp().orElseThrow();
    } else {
      records = new RecordsPath(file);
      stamp = records.readStamp();
    }
    if (isSpecialFile(file)) {
      return Optional.empty();
    }
    LineStatistics lines = Files.isRegularFile(file) ? LineStatistics.read(file) : NO_LINES;
    return Optional.of(
        new RecordsMonitor(config, file, records, training, reloadPermit, stamp, lines));
  }

  /** Throws if a monitor would not accept the records on which {@code trainer} passed a trial. */
  public static void requireStableRecords(Path file, Path dataDirectory, Trainer trainer)
      throws IOException {
    if (isSpecialFile(file)) {
      return;
    }
    var records = new RecordsPath(file, dataDirectory);
    records.readStamp();
    if (records.hasWriter()) {
      throw new IOException(
          file + " is open for writing, so the site declines rounds until it is closed");
    }
    if (trainer instanceof CommandTrainer command
        && !command
            .getInitialRecordsStamp()
            .equals(command.getRecords().map(RecordsPath::readStamp))) {
      throw new IOException(describeChangeDuringTrial(file));
    }
  }

  private static String describeChangeDuringTrial(Path file) {
    return file
        + " changed during the trial; if the trainer writes there, even a temporary file, the site declines every round";
  }

  private static boolean isSpecialFile(Path file) {
    return Files.exists(file) && !Files.isRegularFile(file) && !Files.isDirectory(file);
  }

  public RecordsState getState() {
    return acceptedStamp.equals(records.getRecentStamp()) ? state : RecordsState.UNAVAILABLE;
  }

  /** Like {@link #getState}, but without I/O, so a change shows only after the next poll. */
  public RecordsState getPolledState() {
    return acceptedStamp.equals(polledStamp) ? state : RecordsState.UNAVAILABLE;
  }

  /** Blocks while the records' file system hangs. Reads no row, and lists no directory. */
  public void probeFileSystem() {
    var _ = FileStamp.read(file);
  }

  public FileStamp getAcceptedStamp() {
    return acceptedStamp;
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(
            TimeBuckets.roundUp(stampTime.multipliedBy(MIN_INTERVAL_TO_WALK_RATIO), POLL_INTERVAL));
        pollFile(System.nanoTime());
      }
    } catch (InterruptedException _) {
      LOGGER.debug("{} stopped monitoring its records", siteId);
    }
  }

  public void pollFile(long nowNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    FileStamp stamp = records.readStamp();
    polledStamp = stamp;
    stampTime =
        Files.isDirectory(file) ? Duration.ofNanos(System.nanoTime() - startNanos) : Duration.ZERO;
    switch (policy.decideAction(stamp, nowNanos)) {
      case WAIT -> {}
      case REPORT_UNSTABLE -> rejectFile(CsvTrainer.createUnstableError(file));
      case RELOAD -> {
        if (state == RecordsState.CURRENT && stamp.equals(acceptedStamp)) {
          // A temporary file has been deleted. A trial would create it again.
          policy.recordReload(/* needsRetry= */ false, nowNanos);
        } else if (!hasWriter()) {
          reloadFile(stamp, nowNanos);
        }
      }
    }
  }

  private boolean hasWriter() {
    boolean hasWriter = records.hasWriter();
    if (hasWriter && !hadWriter) {
      LOGGER.warn(
          "{} declines rounds at no cost until the writer of {} closes it; if the export is complete, run 'touch' on its files",
          siteId,
          file);
    }
    hadWriter = hasWriter;
    return hasWriter;
  }

  /** Discards the result if the file changes meanwhile, which the next poll then detects. */
  private void reloadFile(FileStamp stamp, long nowNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      LineStatistics lines = NO_LINES;
      if (hasSnapshot() || !Files.isDirectory(file)) {
        lines = LineStatistics.read(file);
        if (hasSnapshot() || !acceptedLines.isBinary()) {
          compareLines(lines);
        }
      }
      // The region sees when the declines end, and can open rounds at no cost to find out.
      if (training.getTrainer() instanceof CsvTrainer previous) {
        replaceSnapshot(previous, stamp, lines);
        if (!training.sharesCores()) {
          TimeBuckets.sleepUntilBucketEnd(
              startNanos, Comparators.max(TrainerTrial.MIN_START_UP_TIME, training.getDuration()));
        }
      } else {
        training.replaceTrainer(training.getTrainer());
        TimeBuckets.sleepUntilBucketEnd(startNanos, training.getDuration());
        requireStamp(stamp);
        LOGGER.info("{}: the trainer passed its trial on the changed records", siteId);
      }
      acceptedLines = lines;
      acceptedStamp = stamp;
      state = RecordsState.CURRENT;
      policy.recordReload(/* needsRetry= */ false, nowNanos);
    } catch (IOException | RuntimeException failure) {
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
      if (stamp.equals(records.readStamp())) {
        rejectFile(failure);
        policy.recordReload(!(failure instanceof InvalidRecordsException), nowNanos);
      } else if (!hasSnapshot()) {
        LOGGER.warn("{}: {}", siteId, describeChangeDuringTrial(file));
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
    if (!stamp.equals(records.readStamp())) {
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
