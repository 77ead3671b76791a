package org.nareva.site.records;

import com.google.common.collect.Comparators;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.model.Trainer;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.Snapshot;
import org.nareva.site.SiteNode;
import org.nareva.site.training.CommandTrainer;
import org.nareva.site.training.TimeBuckets;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches a running site's task to each new import, and imports a source that was replaced
 * atomically. It polls on its own timer, so that no round waits for it and no aggregator can
 * trigger it.
 *
 * <p>A site declines from any change until a new snapshot has passed its trial, because the
 * previous one may hold patients who have since been withdrawn.
 */
public final class SnapshotWatcher implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A large directory is polled less often, so that its walks take little of a core. */
  private static final int MIN_INTERVAL_TO_WALK_RATIO = 10;

  /** The newest generation, whether the trainer's snapshot exists, and a state of the source. */
  private record Observation(
      Optional<String> generation, boolean hasSnapshot, SourceStamp source) {}

  /** The snapshot that the trainer uses. */
  private record Accepted(Path directory, Origin origin) {
    static Accepted read(Snapshot snapshot) throws IOException {
      return new Accepted(snapshot.directory(), Origin.read(snapshot.directory()));
    }
  }

  private final NodeConfig config;
  private final String siteId;
  private final SnapshotStore store;
  private final Training training;
  private final Semaphore reloadPermit;
  private volatile Accepted accepted;
  private volatile Observation polled;
  private Duration walkTime = Duration.ZERO;

  /** Needs no further attempt, unless {@link #retryNanos} is set and has passed. */
  private @Nullable Observation handled;

  private @Nullable Long retryNanos;

  private SnapshotWatcher(
      NodeConfig config, Training training, Semaphore reloadPermit, Snapshot snapshot)
      throws IOException {
    this.config = config;
    this.training = training;
    this.reloadPermit = reloadPermit;
    siteId = config.getSelf().id();
    store = new SnapshotStore(config);
    accepted = Accepted.read(snapshot);
    WriteMonitor.watchFile(getSource());
    polled = observeRecords();
    logSnapshot(snapshot);
  }

  /** Returns nothing if the site's trainer has no snapshot. */
  public static Optional<SnapshotWatcher> create(
      NodeConfig config, Training training, Semaphore reloadPermit) throws IOException {
    Optional<Snapshot> snapshot = findSnapshot(training.getTrainer());
    return snapshot.isEmpty()
        ? Optional.empty()
        : Optional.of(new SnapshotWatcher(config, training, reloadPermit, snapshot.get()));
  }

  public static Optional<Snapshot> findSnapshot(Trainer trainer) {
    return switch (trainer) {
      case SnapshotReader reader -> Optional.of(reader.getSnapshot());
      case CommandTrainer command -> command.getSnapshot();
      default -> Optional.empty();
    };
  }

  /** Walks no directory, which takes a time that reveals its size. */
  public RecordsState getState() {
    return computeState(
        Files.isDirectory(getSource()) ? observeRecords(polled.source()) : observeRecords());
  }

  /** Like {@link #getState}, but without I/O, so a change shows only after the next poll. */
  public RecordsState getPolledState() {
    return computeState(polled);
  }

  /** Blocks while the source's file system hangs. Reads no row, and lists no directory. */
  public void probeFileSystem() {
    var _ = FileStamp.read(getSource());
  }

  /** Identifies the snapshot that the trainer uses. */
  public Path getSnapshotDirectory() {
    return accepted.directory();
  }

  @Override
  public void run() {
    watchRecords(() -> true);
  }

  /** Reads no record while {@code isPermitted} is false. Returns once it is interrupted. */
  public void watchRecords(BooleanSupplier isPermitted) {
    try {
      while (true) {
        Thread.sleep(
            TimeBuckets.roundUp(walkTime.multipliedBy(MIN_INTERVAL_TO_WALK_RATIO), POLL_INTERVAL));
        if (isPermitted.getAsBoolean()) {
          pollRecords(System.nanoTime());
        }
      }
    } catch (InterruptedException _) {
      LOGGER.debug("{} stopped watching its records", siteId);
    }
  }

  public void pollRecords(long nowNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    WriteMonitor.readEvents();
    Observation observation = observeRecords();
    polled = observation;
    walkTime =
        Files.isDirectory(getSource())
            ? Duration.ofNanos(System.nanoTime() - startNanos)
            : Duration.ZERO;
    if (computeState(observation) == RecordsState.CURRENT) {
      handled = null;
      return;
    }
    if (!needsAttempt(observation, nowNanos)) {
      return;
    }
    handled = observation;
    retryNanos = null;
    try {
      replaceTrainer(startNanos);
    } catch (IOException | RuntimeException failure) {
      if (!Thread.currentThread().isInterrupted()) {
        boolean isInvalid = failure instanceof InvalidRecordsException;
        handled = observeRecords(observation.source());
        retryNanos = isInvalid ? null : nowNanos + TrainerTrial.MAX_RETRY_DELAY.toNanos();
        LOGGER.error(
            "{} rejected its records, and declines rounds at no cost: {}",
            siteId,
            isInvalid ? failure.getMessage() : failure.toString());
      }
    }
  }

  /** A further change of a file that has been handled is a write in place. */
  private boolean needsAttempt(Observation observation, long nowNanos) {
    if (handled == null
        || !handled.generation().equals(observation.generation())
        || !handled.source().isSameFile(observation.source())) {
      return true;
    }
    return retryNanos != null && nowNanos - retryNanos >= 0;
  }

  private void replaceTrainer(long startNanos) throws IOException, InterruptedException {
    reloadPermit.acquire();
    try {
      if (!store.hasCurrentImport()) {
        LOGGER.error("{}: {}", siteId, store.describeChangeInPlace());
        return;
      }
      switchToNewestSnapshot();
    } finally {
      reloadPermit.release();
    }
    // The region sees when the declines end, and can open rounds at no cost to find out.
    if (!training.sharesCores()) {
      TimeBuckets.sleepUntilBucketEnd(
          startNanos, Comparators.max(TrainerTrial.MIN_START_UP_TIME, training.getDuration()));
    }
    Snapshot snapshot = findSnapshot(training.getTrainer()).orElseThrow();
    accepted = Accepted.read(snapshot);
    WriteMonitor.watchFile(getSource());
    polled = observeRecords();
    handled = null;
    logSnapshot(snapshot);
  }

  private void switchToNewestSnapshot() throws IOException, InterruptedException {
    Trainer previous = training.getTrainer();
    Trainer next = SiteNode.createTrainer(config, store);
    try {
      training.replaceTrainer(next);
    } finally {
      Trainer unused = training.getTrainer().equals(next) ? previous : next;
      if (unused instanceof Closeable records) {
        records.close();
      }
    }
  }

  private RecordsState computeState(Observation observation) {
    return isAcceptedGeneration(observation)
            && accepted.origin().stamp().equals(observation.source())
        ? RecordsState.CURRENT
        : RecordsState.UNAVAILABLE;
  }

  private boolean isAcceptedGeneration(Observation observation) {
    return observation.hasSnapshot()
        && observation.generation().equals(Optional.of(accepted.origin().generation()));
  }

  private Path getSource() {
    return store.selectSource(accepted.origin());
  }

  private Observation observeRecords() {
    return observeRecords(store.readSourceStamp(accepted.origin()));
  }

  private Observation observeRecords(SourceStamp source) {
    return new Observation(store.findGeneration(), Files.exists(accepted.directory()), source);
  }

  private void logSnapshot(Snapshot snapshot) {
    Snapshot.Manifest manifest = snapshot.manifest();
    if (manifest.columns().isEmpty()) {
      LOGGER.info("{} has a copy of {}", siteId, manifest.source());
    } else {
      LOGGER.info("{} has {} records ({})", siteId, manifest.recordCount(), manifest.dialect());
    }
    List<String> warnings =
        training.getTrainer() instanceof SnapshotTrainer builtIn
            ? builtIn.listWarnings()
            : manifest.warnings();
    warnings.forEach(message -> LOGGER.warn("{} {}", siteId, message));
  }
}
