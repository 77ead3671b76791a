package org.nareva.aggregator.transfers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Pauses fast uploads so that only a few dozen run at once. With equal shares of the
 * leader's link, a large region's uploads would all end together: slow sites would wait behind
 * their verification, and a failover would have to copy every prefix.
 *
 * <p>An upload is paused only while it could still end within {@link #TARGET_DURATION} at a rate
 * that it has shown. So a slow link is never paused. Thread-safe; reads no clock.
 */
final class UploadScheduler<T> {
  /** The windows of the uploads with a slot: about 250 MB/s at a round trip of 30 ms. */
  private static final int TOTAL_SLOT_SIZE = 12 << 20;

  static final Duration TARGET_DURATION = Duration.ofSeconds(4);

  /** An upload that delivers nothing for this long loses its slot. */
  static final Duration SLOT_TIMEOUT = Duration.ofMillis(400);

  private static final class Progress {
    long deadlineNanos;
    long resumeNanos;
    long sizeSinceResume;
  }

  private final int windowSize;
  private final Map<T, Progress> progressByUpload = new HashMap<>();
  private final Map<T, Long> slotExpiryNanos = new HashMap<>();

  /** When each paused upload must resume, in the order of pausing. */
  private final Map<T, Long> pauseEndNanos = new LinkedHashMap<>();

  /** Up to {@code windowSize} bytes of an upload may be buffered, so they show no rate. */
  UploadScheduler(int windowSize) {
    this.windowSize = windowSize;
  }

  /** A resumed upload gets only {@code remainingFraction} of the target duration. */
  synchronized void addUpload(T upload, double remainingFraction, long startNanos) {
    var progress = new Progress();
    progress.deadlineNanos = startNanos + (long) (TARGET_DURATION.toNanos() * remainingFraction);
    progress.resumeNanos = startNanos;
    progressByUpload.put(upload, progress);
  }

  synchronized void removeUpload(T upload) {
    progressByUpload.remove(upload);
    slotExpiryNanos.remove(upload);
    pauseEndNanos.remove(upload);
  }

  /** Returns whether {@code upload} continues. If not, {@link #resumeUploads} returns it later. */
  synchronized boolean recordChunk(T upload, int chunkSize, long remainingSize, long nowNanos) {
    Progress progress = progressByUpload.get(upload);
    if (progress == null || remainingSize <= windowSize) {
      removeUpload(upload);
      return true;
    }
    progress.sizeSinceResume += chunkSize;
    if (slotExpiryNanos.replace(upload, nowNanos + SLOT_TIMEOUT.toNanos()) != null
        || progress.sizeSinceResume <= windowSize) {
      return true;
    }
    double nanosPerByte =
        (double) (nowNanos - progress.resumeNanos) / (progress.sizeSinceResume - windowSize);
    double slackNanos = (progress.deadlineNanos - nowNanos) - remainingSize * nanosPerByte;
    if (slackNanos > 0) {
      pauseEndNanos.put(upload, nowNanos + (long) slackNanos);
    }
    return slackNanos <= 0;
  }

  /** Returns the paused uploads that get a slot, or that have no slack left. */
  synchronized List<T> resumeUploads(long nowNanos) {
    if (pauseEndNanos.isEmpty()) {
      return List.of();
    }
    slotExpiryNanos.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    List<T> resumed = new ArrayList<>();
    pauseEndNanos.forEach(
        (upload, endNanos) -> {
          if (slotExpiryNanos.size() < TOTAL_SLOT_SIZE / windowSize) {
            slotExpiryNanos.put(upload, nowNanos + SLOT_TIMEOUT.toNanos());
            resumed.add(upload);
          } else if (nowNanos - endNanos >= 0) {
            resumed.add(upload);
          }
        });
    for (T upload : resumed) {
      pauseEndNanos.remove(upload);
      Progress progress = Objects.requireNonNull(progressByUpload.get(upload));
      progress.resumeNanos = nowNanos;
      progress.sizeSinceResume = 0;
    }
    return resumed;
  }

  synchronized boolean hasPausedUploads() {
    return !pauseEndNanos.isEmpty();
  }
}
