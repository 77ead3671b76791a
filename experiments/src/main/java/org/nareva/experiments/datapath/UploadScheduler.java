package org.nareva.experiments.datapath;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Lets only a few dozen fast uploads run at once. With equal shares of the leader's link, a large
 * region's uploads would all end together: their verifications would follow the last byte, and a
 * failover would have to copy every one.
 *
 * <p>The product does not use it: a site that fails late in a late turn delays the seal.
 *
 * <p>With equal shares, every link would also look slow. So each upload first takes a slot to show
 * its rate. A slow one then runs without a slot, and a fast one waits for its turn. Thread-safe;
 * reads no clock.
 */
final class UploadScheduler<T> {
  /** The windows of the uploads with a slot: about 140 MB/s at a round trip of 30 ms. */
  private static final int TOTAL_SLOT_SIZE = 7 << 20;

  /** 12 Mbit/s. */
  private static final double SLOW_NANOS_PER_BYTE = 1e9 / 1.5e6;

  private static final int MAX_SAMPLE_SIZE = 768 << 10;

  /** These two bound the cost of the slots where the sites' own links are the bottleneck. */
  static final Duration MAX_START_DELAY = Duration.ofMillis(1500);

  static final Duration MAX_PAUSE = Duration.ofSeconds(6);

  /** An upload that delivers nothing for this long loses its slot. */
  private static final Duration SLOT_TIMEOUT = Duration.ofMillis(700);

  private static final class Progress {
    long sampleStartNanos;
    long sampleSize;
    boolean isFast;
  }

  private final int windowSize;
  private final Map<T, Progress> progressByUpload = new HashMap<>();
  private final Map<T, Long> slotExpiryNanos = new HashMap<>();

  // When each waiting upload runs even without a slot, in the order of arrival.
  private final Map<T, Long> unmeasured = new LinkedHashMap<>();
  private final Map<T, Long> paused = new LinkedHashMap<>();

  /** Up to {@code windowSize} bytes of an upload may be buffered, so they show no rate. */
  UploadScheduler(int windowSize) {
    this.windowSize = windowSize;
  }

  /** The upload waits until {@link #resumeUploads} returns it. */
  synchronized void addUpload(T upload, long nowNanos) {
    progressByUpload.put(upload, new Progress());
    unmeasured.put(upload, nowNanos + MAX_START_DELAY.toNanos());
  }

  synchronized void removeUpload(T upload) {
    progressByUpload.remove(upload);
    slotExpiryNanos.remove(upload);
    unmeasured.remove(upload);
    paused.remove(upload);
  }

  /** Returns whether {@code upload} continues. If not, {@link #resumeUploads} returns it later. */
  synchronized boolean recordChunk(T upload, int chunkSize, long remainingSize, long nowNanos) {
    Progress progress = progressByUpload.get(upload);
    if (progress == null || remainingSize <= windowSize) {
      removeUpload(upload);
      return true;
    }
    slotExpiryNanos.replace(upload, nowNanos + SLOT_TIMEOUT.toNanos());
    progress.sampleSize += chunkSize;
    if (progress.isFast || progress.sampleSize <= 0) {
      return true;
    }
    double nanosPerByte = (double) (nowNanos - progress.sampleStartNanos) / progress.sampleSize;
    if (nanosPerByte < SLOW_NANOS_PER_BYTE) {
      progress.isFast = true;
      slotExpiryNanos.remove(upload);
      paused.put(upload, nowNanos + MAX_PAUSE.toNanos());
    } else if (progress.sampleSize >= MAX_SAMPLE_SIZE) {
      // It may have been the leader that was slow, so the next sample can still pause it.
      slotExpiryNanos.remove(upload);
      startSample(progress, nowNanos);
    }
    return !progress.isFast;
  }

  /** Returns the waiting uploads that get a slot, or that may wait no longer. */
  synchronized List<T> resumeUploads(long nowNanos) {
    slotExpiryNanos.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    List<T> resumed = new ArrayList<>();
    for (Map<T, Long> queue : List.of(unmeasured, paused)) {
      queue.forEach(
          (upload, endNanos) -> {
            if (slotExpiryNanos.size() < TOTAL_SLOT_SIZE / windowSize) {
              slotExpiryNanos.put(upload, nowNanos + SLOT_TIMEOUT.toNanos());
              resumed.add(upload);
            } else if (nowNanos - endNanos >= 0) {
              resumed.add(upload);
            }
          });
      resumed.forEach(queue::remove);
    }
    resumed.forEach(
        upload -> startSample(Objects.requireNonNull(progressByUpload.get(upload)), nowNanos));
    return resumed;
  }

  private void startSample(Progress progress, long nowNanos) {
    progress.sampleStartNanos = nowNanos;
    progress.sampleSize = -windowSize;
  }

  synchronized boolean hasWaitingUploads() {
    return !unmeasured.isEmpty() || !paused.isEmpty();
  }
}
