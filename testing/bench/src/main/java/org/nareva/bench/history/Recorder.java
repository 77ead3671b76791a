package org.nareva.bench.history;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.nareva.bench.history.HistoryEvent.ObserverFailed;

/**
 * Appends one process's events to a file of its own. Each event is one unbuffered write, so it
 * survives SIGKILL. Thread-safe.
 */
public final class Recorder implements AutoCloseable {
  /** A step of an observer. */
  interface Observation {
    void run() throws Exception;
  }

  private static final String SECRET_FILE = "secret";

  private static final AtomicInteger OPEN_COUNT = new AtomicInteger();

  private final Path directory;
  private final String process;
  private final long secret;
  private final Set<HistoryEvent> appendedOnce = new HashSet<>();
  // Not a FileChannel, which an interrupt of any writing thread would close.
  private final FileOutputStream output;
  private final SecretFingerprint fingerprint;
  private final Marker marker;
  private long sequence;

  private Recorder(Path directory, String process, long secret) throws IOException {
    this.directory = directory;
    this.process = process;
    this.secret = secret;
    output = new FileOutputStream(directory.resolve(process + History.FILE_SUFFIX).toFile(), true);
    fingerprint = new SecretFingerprint(secret);
    marker = Marker.create(secret);
  }

  /**
   * Starts a history file in {@code directory}. The first call creates the file {@code secret}
   * there, which seeds the fingerprints and the marker.
   *
   * @param process must sort after the ids of the same nodes' earlier processes
   */
  public static Recorder open(Path directory, String process) throws IOException {
    Files.createDirectories(directory);
    return new Recorder(directory, process, readOrCreateSecret(directory));
  }

  /** Starts a history file whose id sorts after those that this JVM has started before. */
  public static Recorder open(Path directory) throws IOException {
    return open(
        directory,
        "local-%d-%06d".formatted(ProcessHandle.current().pid(), OPEN_COUNT.incrementAndGet()));
  }

  /** Makes recorders in {@code directory} share the secret of a recorder on another machine. */
  public static void writeSecret(Path directory, long secret) throws IOException {
    Files.writeString(
        Files.createDirectories(directory).resolve(SECRET_FILE), Long.toString(secret));
  }

  public long getSecret() {
    return secret;
  }

  public Path getDirectory() {
    return directory;
  }

  public synchronized void append(HistoryEvent event) {
    var entry = new HistoryEntry(process, ++sequence, System.currentTimeMillis(), event);
    try {
      output.write(History.encodeLine(entry));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append to the history", e);
    }
  }

  /** Returns the value to plant in sites' records. */
  public Marker getMarker() {
    return marker;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** Appends {@code event} unless this process has appended an equal one in the same way. */
  synchronized void appendOnce(HistoryEvent event) {
    if (appendedOnce.add(event)) {
      append(event);
    }
  }

  /** Runs {@code observation}, and records its failure instead of disturbing the observed node. */
  void observe(String observer, Observation observation) {
    try {
      observation.run();
    } catch (Exception e) {
      appendOnce(new ObserverFailed(observer, e.toString()));
    }
  }

  synchronized long getSequence() {
    return sequence;
  }

  SecretFingerprint getFingerprint() {
    return fingerprint;
  }

  private static long readOrCreateSecret(Path directory) throws IOException {
    Path file = directory.resolve(SECRET_FILE);
    if (!Files.exists(file)) {
      Path candidate = Files.createTempFile(directory, SECRET_FILE, ".tmp");
      try {
        Files.writeString(candidate, Long.toString(new SecureRandom().nextLong()));
        Files.createLink(file, candidate);
      } catch (FileAlreadyExistsException e) {
        // Another process created it first, and its value stands.
      } finally {
        Files.delete(candidate);
      }
    }
    return Long.parseLong(Files.readString(file).strip());
  }
}
