package org.nareva.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.cli.ClassArchive;
import org.nareva.config.Address;
import org.nareva.config.FreePorts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one run after another. Thread-safe. */
final class Host implements AutoCloseable {
  /** The run is not installed, for instance because this process has restarted. */
  static final class UnknownRunException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnknownRunException(UUID runId) {
      super("run " + runId + " is not installed");
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Host.class);
  private static final int MAX_PORT = 16_383;
  private static final Duration ABANDON_TIMEOUT = Duration.ofMinutes(30);

  private record Current(UUID runId, HostedRun run) {}

  private final String listenHost;
  private final RunStorage storage;
  private final Set<UUID> finishedRunIds = ConcurrentHashMap.newKeySet();
  private final Thread watchdog;
  private volatile @Nullable Current current;
  private boolean closed;

  Host(String listenHost, RunStorage storage) {
    this.listenHost = listenHost;
    this.storage = storage;
    watchdog = Thread.ofVirtual().start(this::watchRunner);
  }

  Object handleRequest(UUID runId, HostRequest<?> request)
      throws IOException, InterruptedException {
    if (request instanceof HostRequest.Finish) {
      finishRun(runId);
      return true;
    }
    if (finishedRunIds.contains(runId)) {
      throw new IllegalArgumentException("run " + runId + " has ended, or another has replaced it");
    }
    return switch (request) {
      case HostRequest.Prepare prepare -> prepareRun(runId, prepare);
      case HostRequest.FindData _ -> Files.exists(storage.getDirectory(runId).dataPath());
      case HostRequest.Install install -> installRun(runId, install);
      default -> getRun(runId).handleRequest(request);
    };
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    watchdog.interrupt();
    stopRun();
  }

  private HostedRun getRun(UUID runId) {
    Current installed = current;
    if (installed == null || !installed.runId().equals(runId)) {
      throw new UnknownRunException(runId);
    }
    return installed.run();
  }

  private synchronized HostRequest.FreeAddresses prepareRun(UUID runId, HostRequest.Prepare request)
      throws IOException {
    replaceOtherRuns(runId);
    ResourceCheck.requireResources(
        WorkloadParser.parse(request.workload().getBytes(UTF_8)),
        request.processes(),
        storage.getDirectory(runId).dataPath().resolveSibling(""));
    List<Integer> ports =
        IntStream.rangeClosed(request.firstPort(), MAX_PORT)
            .filter(port -> FreePorts.isFree(new Address(listenHost, port)))
            .limit(request.portCount())
            .boxed()
            .toList();
    if (ports.size() < request.portCount()) {
      throw new InvalidWorkloadException(
          "the workload needs %d free ports from %d to %d"
              .formatted(request.portCount(), request.firstPort(), MAX_PORT));
    }
    return new HostRequest.FreeAddresses(listenHost, ports);
  }

  private synchronized boolean installRun(UUID runId, HostRequest.Install request)
      throws IOException {
    if (closed) {
      throw new IOException("the host is stopping");
    }
    replaceOtherRuns(runId);
    Current installed = current;
    if (installed == null || installed.run().getEpoch() < request.epoch()) {
      stopRun();
      ClassArchive.prepareForProcesses(request.processes().size());
      current = new Current(runId, new HostedRun(request, storage.getDirectory(runId)));
      LOG.debug("installed run {}", runId);
    }
    return true;
  }

  private void replaceOtherRuns(UUID runId) throws IOException {
    Current installed = current;
    if (installed != null && !installed.runId().equals(runId)) {
      finishRun(installed.runId());
    }
    storage.deleteOtherRuns(runId);
  }

  private synchronized void finishRun(UUID runId) throws IOException {
    finishedRunIds.add(runId);
    Current installed = current;
    if (installed != null && installed.runId().equals(runId)) {
      stopRun();
    }
    storage.cleanUp(runId);
  }

  private void stopRun() throws IOException {
    Current installed = current;
    current = null;
    if (installed != null) {
      installed.run().close();
    }
  }

  private void watchRunner() {
    try {
      while (true) {
        Thread.sleep(Duration.ofSeconds(1));
        Current installed = current;
        if (installed != null) {
          checkRunner(installed);
        }
      }
    } catch (InterruptedException _) {
      // The host is closed.
    }
  }

  private void checkRunner(Current installed) {
    EventQueue events = installed.run().getEvents();
    events.releaseAllIfUnattended();
    if (events.measureIdleTime().compareTo(ABANDON_TIMEOUT) > 0) {
      try {
        finishRun(installed.runId());
      } catch (IOException e) {
        LOG.warn("cannot clean up run {}", installed.runId(), e);
      }
    }
  }
}
