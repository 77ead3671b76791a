package org.nareva.bench.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEvent.LatestRead;
import org.nareva.bench.history.HistoryEvent.ObserverFailed;
import org.nareva.bench.history.HistoryEvent.Topology;
import org.nareva.bench.history.HistoryEvent.VersionUnreadable;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.JsonNode;

/**
 * Runs the readers of a workload, audits each version that they see, and scans the national
 * replicas' disks for it. The readers record what the API returns, and hide no stale answer.
 */
public final class ModelWatcher implements AutoCloseable {
  private static final Duration READ_INTERVAL = Duration.ofMillis(50);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FINAL_RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Duration FINAL_TIMEOUT = Duration.ofSeconds(10);

  /** An attempt at one national replica. */
  private interface Attempt {
    void run(Replica replica) throws IOException, InterruptedException;
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final Recorder recorder;
  private final List<Replica> nationalReplicas;
  private final Consumer<LatestRead> listener;
  private final HttpClient client;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("reader-", 0).factory());
  private final AtomicLong highestVersion = new AtomicLong(-1);
  private final DiskScanner disks;
  private final VersionAuditor auditor;
  // Used by the audit thread, and by finish() once that thread has ended.
  private long auditedVersion;
  private int replicaIndex;

  ModelWatcher(
      Recorder recorder,
      List<Replica> replicas,
      NodeDisks nodeDisks,
      @Nullable SSLContext tls,
      Consumer<LatestRead> listener) {
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    client = (tls == null ? builder : builder.sslContext(tls)).build();
    this.recorder = recorder;
    this.listener = listener;
    nationalReplicas = replicas.stream().filter(Replica::isNational).toList();
    disks = new DiskScanner(recorder, nodeDisks, nationalReplicas);
    auditor = new VersionAuditor(recorder, client, disks);
    recorder.append(
        new Topology(
            replicas.stream().collect(groupingBy(Replica::group, mapping(Replica::id, toList())))));
  }

  /**
   * Starts {@code readerCount} readers, or one that reads only national replicas if that is 0.
   *
   * @param replicas every regional and national replica
   * @param tls null for plain HTTP
   * @param listener receives each read that is the first to return so high a version
   */
  public static ModelWatcher start(
      Recorder recorder,
      List<Replica> replicas,
      NodeDisks disks,
      @Nullable SSLContext tls,
      int readerCount,
      long seed,
      Consumer<LatestRead> listener) {
    var watcher = new ModelWatcher(recorder, replicas, disks, tls, listener);
    watcher.startThreads(
        readerCount == 0 ? watcher.nationalReplicas : replicas, Math.max(1, readerCount), seed);
    return watcher;
  }

  /**
   * Stops the readers, audits the remaining versions, verifies the national disks and looks for the
   * marker. Call it while the nodes still run.
   */
  public void finish() throws IOException, InterruptedException {
    stopThreads();
    try {
      auditRemainingVersions();
    } catch (RuntimeException e) {
      recorder.append(new ObserverFailed("auditor", e.toString()));
    } finally {
      close();
    }
    disks.verifyAllVersions();
    disks.scanForMarker();
  }

  @Override
  public void close() {
    stopThreads();
    client.shutdownNow();
  }

  void startThreads(List<Replica> replicas, int readerCount, long seed) {
    var seeds = new SplittableRandom(seed);
    for (int index = 0; index < readerCount; index++) {
      String reader = "reader-" + index;
      SplittableRandom random = seeds.split();
      repeatStep(reader, () -> readLatest(reader, replicas.get(random.nextInt(replicas.size()))));
    }
    repeatStep(
        "auditor",
        () -> {
          while (auditedVersion < highestVersion.get()) {
            attemptOnce(this::auditNextVersion);
          }
        });
  }

  void readLatest(String reader, Replica replica) throws IOException, InterruptedException {
    long startSequence = recorder.getSequence();
    JsonNode description = History.MAPPER.readTree(replica.fetch(client, "latest", READ_TIMEOUT));
    var read =
        new LatestRead(
            reader,
            replica.id(),
            startSequence,
            description.required("version").asLong(),
            description.required("round").asLong(),
            description.required("hash").asString());
    recorder.append(read);

    if (highestVersion.getAndAccumulate(read.version(), Math::max) < read.version()) {
      listener.accept(read);
    }
    if (disks.isNewVersion(read.version())) {
      disks.scanNewVersion(
          Version.parseFrom(replica.fetch(client, read.version() + "/record", READ_TIMEOUT)));
    }
  }

  private void auditRemainingVersions() throws InterruptedException {
    try {
      attemptUntilTimeout(replica -> readLatest("auditor", replica));
    } catch (IOException e) {
      // A fault that lasts to the end can leave no quorum. Reads by number need none.
    }
    try {
      while (auditedVersion < highestVersion.get()) {
        attemptUntilTimeout(this::auditNextVersion);
      }
    } catch (IOException e) {
      recorder.append(new VersionUnreadable(auditedVersion + 1, e.toString()));
    }
    // By now, replicas must derive the older weights again.
    for (long number : LongStream.range(1, auditedVersion).toArray()) {
      try {
        attemptUntilTimeout(replica -> auditor.auditWeights(replica, number));
      } catch (IOException e) {
        recorder.append(new VersionUnreadable(number, e.toString()));
        return;
      }
    }
  }

  private void auditNextVersion(Replica replica) throws IOException, InterruptedException {
    auditor.auditVersion(replica, auditedVersion + 1);
    auditedVersion++;
  }

  private void attemptOnce(Attempt attempt) throws IOException, InterruptedException {
    try {
      attempt.run(nationalReplicas.get(replicaIndex));
    } catch (IOException e) {
      replicaIndex = (replicaIndex + 1) % nationalReplicas.size();
      throw e;
    }
  }

  private void attemptUntilTimeout(Attempt attempt) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + FINAL_TIMEOUT.toNanos();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        attemptOnce(attempt);
        return;
      } catch (IOException e) {
        if (attemptCount >= nationalReplicas.size() && System.nanoTime() - deadline > 0) {
          throw e;
        }
      }
      Thread.sleep(FINAL_RETRY_INTERVAL);
    }
  }

  private void repeatStep(String observer, Step step) {
    threads.execute(
        () -> {
          try {
            while (!threads.isShutdown()) {
              runStep(observer, step);
              Thread.sleep(READ_INTERVAL);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private void runStep(String observer, Step step) throws InterruptedException {
    try {
      step.run();
    } catch (IOException e) {
      // An error is a valid answer from a replica that is down, behind or without a quorum.
    } catch (RuntimeException e) {
      recorder.appendOnce(new ObserverFailed(observer, e.toString()));
    }
  }

  private void stopThreads() {
    threads.shutdownNow();
    threads.close();
  }
}
