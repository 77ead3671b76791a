package org.nareva.aggregator.transfers;

import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Runs a {@link DownloadQueue} on the clock, and resumes the streams whose turn has come. It never
 * takes a stream's lock while it holds its own. Thread-safe.
 */
final class DownloadScheduler {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

  /** Half of a client's shortest stall timeout. */
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(2);

  private final DownloadQueue<DownloadStream> queue = new DownloadQueue<>();
  private boolean isMonitoring;

  synchronized void addStream(DownloadStream stream, long size, boolean isForRound) {
    queue.addDownload(stream, size, isForRound, System.nanoTime());
    resumeStreams();
    if (!isMonitoring) {
      isMonitoring = true;
      Thread.ofVirtual().name("download-monitor").start(this::monitorStreams);
    }
  }

  synchronized void recordBytes(DownloadStream stream, long byteCount) {
    queue.recordBytes(stream, byteCount, System.nanoTime());
    resumeStreams();
  }

  synchronized void removeStream(DownloadStream stream) {
    queue.removeDownload(stream);
    resumeStreams();
  }

  synchronized boolean isRunning(DownloadStream stream) {
    return queue.isRunning(stream);
  }

  synchronized OptionalDouble findSaturatedRate() {
    return queue.findSaturatedRate(System.nanoTime());
  }

  private void resumeStreams() {
    queue
        .assignTurns(System.nanoTime())
        .forEach(stream -> Thread.startVirtualThread(stream::sendAvailable));
  }

  private void monitorStreams() {
    try {
      while (true) {
        Thread.sleep(UPDATE_INTERVAL);
        List<DownloadStream> waitingStreams;
        synchronized (this) {
          if (queue.isEmpty()) {
            isMonitoring = false;
            return;
          }
          resumeStreams();
          waitingStreams = queue.listWaiting();
        }
        waitingStreams.stream()
            .filter(stream -> stream.getIdleTime().compareTo(KEEPALIVE_INTERVAL) >= 0)
            .forEach(DownloadStream::sendKeepalive);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts the download monitor", e);
    }
  }
}
