package org.nareva.aggregator.rounds;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.PaidRounds;
import org.nareva.protocol.v1.Phase;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the round's age, so that the period continues after a restart of the whole group. */
public final class RoundAgeRecorder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoundAgeRecorder.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);
  private static final String CLOCK_ID = readClockId();

  /** A round's age at the time {@code atNanos} of the monotonic clock {@code clockId}. */
  private record Sample(long round, long ageNanos, long atNanos, String clockId) {}

  private final LocalReplica replica;
  private final Path file;
  private final long startNanos = System.nanoTime();
  private final Optional<Sample> stored;
  private final Thread thread;
  private volatile boolean isClosed;

  public RoundAgeRecorder(LocalReplica replica) {
    this.replica = replica;
    file = replica.config.getDataDirectory().resolve("round-age");
    stored = readSample(file);
    thread = Thread.ofPlatform().name("round-age").daemon().start(this::recordAges);
  }

  private void recordAges() {
    var last = new Sample(0, Long.MAX_VALUE, startNanos, CLOCK_ID);
    try {
      while (true) {
        Signal.Subscription change = replica.applied.viewChanged.subscribe();
        if (isClosed) {
          return;
        }
        stored.ifPresent(this::adoptAge);
        AppliedState.TimedState timed = replica.applied.getCurrent();
        long round = timed.state().getRound().getNumber();
        long now = System.nanoTime();
        Duration maxAge =
            replica.getSchedule().period().multipliedBy(PaidRounds.getPeriodCount(timed.state()));
        boolean isDue =
            round != last.round()
                || (now - last.atNanos() >= WRITE_INTERVAL.toNanos()
                    && Duration.ofNanos(last.ageNanos()).compareTo(maxAge) < 0);
        if (isDue && maxAge.compareTo(WRITE_INTERVAL) > 0) {
          last = new Sample(round, now - timed.openedAtNanos(), now, CLOCK_ID);
          // The log's replay passes earlier rounds and phases, whose ages must not be stored.
          if (stored.isEmpty() || replica.group.isReady()) {
            writeSample(last);
          }
        }
        change.await(WRITE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Applies only to an ended round, so that an outage does not consume a paid round's deadline. */
  private void adoptAge(Sample sample) {
    boolean isSameClock = sample.clockId().equals(CLOCK_ID) && startNanos - sample.atNanos() >= 0;
    long openedAtNanos = (isSameClock ? sample.atNanos() : startNanos) - sample.ageNanos();
    replica.applied.adoptEarlierTimes(
        sample.round(), Phase.PHASE_ENDED, openedAtNanos, System.nanoTime());
    replica.applied.stateChanged.raise();
  }

  private void writeSample(Sample sample) {
    String text =
        sample.round()
            + "\n"
            + sample.ageNanos()
            + "\n"
            + sample.atNanos()
            + "\n"
            + sample.clockId();
    try {
      DurableFiles.write(file, text.getBytes(UTF_8));
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", file, e.toString());
    }
  }

  private static Optional<Sample> readSample(Path file) {
    try {
      List<String> lines = Files.readAllLines(file);
      return Optional.of(
          new Sample(
              Long.parseLong(lines.get(0)),
              Long.parseLong(lines.get(1)),
              Long.parseLong(lines.get(2)),
              lines.get(3)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
      LOGGER.warn("ignoring unreadable {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /** On Linux, processes share {@link System#nanoTime} within one boot and time namespace. */
  private static String readClockId() {
    try {
      Path offsets = Path.of("/proc/self/timens_offsets");
      String origin =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + (Files.exists(offsets) ? Files.readString(offsets) : "");
      return UUID.nameUUIDFromBytes(origin.getBytes(UTF_8)).toString();
    } catch (IOException _) {
      return UUID.randomUUID().toString();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    replica.applied.viewChanged.raise();
    try {
      thread.join(WRITE_INTERVAL.toMillis());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
