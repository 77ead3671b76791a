package org.nareva.aggregator.state;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures a regional leader's uploads in one round: how many its link should carry at once, and
 * the rate at which they become durable. Rates are in bytes per second. Thread-safe.
 */
public final class UploadMeter {
  /** Each upload buffers one flow-control window. */
  public static final int MAX_UPLOAD_COUNT = 400;

  /** This many fill a leader, and a failover repeats the work on each unfinished one. */
  static final int STEADY_UPLOAD_COUNT = 160;

  static final int MIN_UPLOAD_COUNT = 8;
  private static final int MIN_STREAM_COUNT = 16;

  /**
   * Buffers absorb an upload's first bytes, even if the disks or the followers are slow. So the
   * bytes of this time count only once the upload is durable.
   */
  private static final long BUFFERING_NANOS = Duration.ofMillis(500).toNanos();

  /** The stream of a site that has dropped out stays open for much longer. */
  private static final long IDLE_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * The intake from the first byte to the durable payload.
   *
   * @param rate an estimate of the capacity, or 0 if nothing is known
   * @param uploadLimit the uploads that may run at once
   * @param maxUploadRate the highest mean rate at which the link has carried each upload, or 0
   * @param queuedProbeCount the probes that have arrived and are not durable yet
   * @param remainingBytes by site, for the uploads that are in progress or durable
   */
  public record Snapshot(
      double rate,
      double peakRate,
      TransferLimit.Window window,
      int uploadLimit,
      double maxUploadRate,
      int queuedProbeCount,
      Map<String, Long> remainingBytes) {}

  private final Set<Upload> uploads = new HashSet<>();
  private final Map<String, Long> durableSites = new HashMap<>();
  private TransferLimit link;
  private TransferLimit intake;
  private TransferLimit.Window peak = new TransferLimit.Window(0, 0, 0);
  private double peakLinkRate;
  private double maxUploadRate;
  private long payloadSize;
  private boolean lacksCapacity;

  public UploadMeter(long nowNanos) {
    link = new TransferLimit(MIN_STREAM_COUNT, MAX_UPLOAD_COUNT, nowNanos);
    intake = new TransferLimit(MIN_UPLOAD_COUNT, MAX_UPLOAD_COUNT, nowNanos);
  }

  /** Discards every measurement, since the link or the load may have changed. */
  public synchronized void startRound(long newPayloadSize, long nowNanos) {
    payloadSize = newPayloadSize;
    link = createLimit(MIN_STREAM_COUNT, nowNanos);
    intake = createLimit(MIN_UPLOAD_COUNT, nowNanos);
    peak = new TransferLimit.Window(0, 0, 0);
    peakLinkRate = 0;
    maxUploadRate = 0;
    durableSites.clear();
    countUploads(nowNanos);
  }

  /** {@code siteId} is null for random bytes. */
  public synchronized Upload startUpload(@Nullable String siteId, long nowNanos) {
    var upload = new Upload(siteId, nowNanos);
    uploads.add(upload);
    countUploads(nowNanos);
    return upload;
  }

  /** Returns how many more payloads the link should carry now. It can be negative. */
  public synchronized int countFreeStreams(long nowNanos) {
    countUploads(nowNanos);
    int payloadCount = 0;
    for (Upload upload : uploads) {
      payloadCount += upload.siteId != null && upload.isReceiving(nowNanos) ? 1 : 0;
    }
    return link.getLimit(nowNanos) - payloadCount;
  }

  /** Records whether the region's capacity keeps sites from paying. */
  public synchronized void setLacksCapacity(boolean value) {
    lacksCapacity = value;
  }

  /** Returns the link's rate, once sites have waited long enough to measure it. */
  public synchronized OptionalDouble findSaturatedRate(long nowNanos) {
    boolean isSaturated = countFreeStreams(nowNanos) <= 0 || lacksCapacity;
    TransferLimit.Window window = link.getWindow(nowNanos);
    return isSaturated && window.seconds() >= 1
        ? OptionalDouble.of(window.rate())
        : OptionalDouble.empty();
  }

  public synchronized Snapshot getSnapshot(long nowNanos) {
    countUploads(nowNanos);
    TransferLimit.Window linkWindow = link.getWindow(nowNanos);
    maxUploadRate = Math.max(maxUploadRate, linkWindow.computeShare());
    peakLinkRate = Math.max(peakLinkRate, linkWindow.rate());
    TransferLimit.Window window = intake.getWindow(nowNanos);
    peak = window.rate() > peak.rate() ? window : peak;
    // A few slow sites say nothing about the capacity that more sites have shown.
    double saturatingCount =
        Math.min(peak.activeCount(), MIN_UPLOAD_COUNT + peak.rate() / Math.max(1, maxUploadRate));
    double scale = Math.max(1, saturatingCount / Math.max(1, window.activeCount()));
    // Uploads that become durable together count in one step, which overstates the peak.
    double peakRate = Math.min(peak.rate(), peakLinkRate);
    Map<String, Long> remainingBytes = new HashMap<>(durableSites);
    int queuedProbeCount = 0;
    for (Upload upload : uploads) {
      if (upload.siteId == null) {
        queuedProbeCount += upload.hasAllBytes ? 1 : 0;
      } else {
        remainingBytes.putIfAbsent(
            upload.siteId, Math.max(0, payloadSize - upload.startOffset - upload.countedBytes));
      }
    }
    return new Snapshot(
        Math.min(peakRate, window.rate() * scale),
        peakRate,
        window,
        intake.getLimit(nowNanos),
        maxUploadRate,
        queuedProbeCount,
        remainingBytes);
  }

  private TransferLimit createLimit(int minCount, long nowNanos) {
    return new TransferLimit(
        TransferLimit.computeMinCount(payloadSize, minCount, STEADY_UPLOAD_COUNT),
        MAX_UPLOAD_COUNT,
        nowNanos);
  }

  private void countUploads(long nowNanos) {
    int receivingCount = 0;
    int completeCount = 0;
    for (Upload upload : uploads) {
      receivingCount += upload.isReceiving(nowNanos) ? 1 : 0;
      completeCount += upload.hasAllBytes ? 1 : 0;
    }
    link.setActiveCount(receivingCount, nowNanos);
    intake.setActiveCount(receivingCount + completeCount, nowNanos);
  }

  /** One stream. Its methods have no effect once it has ended. */
  public final class Upload {
    private final @Nullable String siteId;
    private final long startedAtNanos;
    private long receivedAtNanos;
    private long startOffset;
    private long receivedBytes;
    private long countedBytes;
    private boolean hasAllBytes;

    private Upload(@Nullable String siteId, long nowNanos) {
      this.siteId = siteId;
      startedAtNanos = nowNanos;
      receivedAtNanos = nowNanos;
    }

    /** Records that an earlier stream has delivered the bytes before {@code offset}. */
    public void setStartOffset(long offset) {
      synchronized (UploadMeter.this) {
        startOffset = offset;
      }
    }

    /** Records that the stream has received at least {@code totalBytes}. */
    public void recordTotal(long totalBytes, long nowNanos) {
      synchronized (UploadMeter.this) {
        long newBytes = totalBytes - receivedBytes;
        if (newBytes <= 0 || hasAllBytes || !uploads.contains(this)) {
          return;
        }
        link.recordBytes(newBytes, nowNanos);
        if (receivedAtNanos - startedAtNanos >= BUFFERING_NANOS) {
          countedBytes += newBytes;
          intake.recordBytes(newBytes, nowNanos);
        }
        receivedBytes = totalBytes;
        receivedAtNanos = nowNanos;
      }
    }

    public void recordLastByte(long nowNanos) {
      synchronized (UploadMeter.this) {
        hasAllBytes = true;
        countUploads(nowNanos);
      }
    }

    /** Ends the upload, whose bytes a majority has stored. */
    public void recordDurability(long nowNanos) {
      synchronized (UploadMeter.this) {
        if (uploads.contains(this)) {
          intake.recordBytes(receivedBytes - countedBytes, nowNanos);
          if (siteId != null) {
            durableSites.put(siteId, 0L);
          }
          endUpload(nowNanos);
        }
      }
    }

    /**
     * A probe that arrived quickly has shown only latency. A larger one than necessary would still
     * occupy the link after it is cancelled.
     */
    public long computeNextProbeSize() {
      synchronized (UploadMeter.this) {
        boolean isShort = receivedAtNanos - startedAtNanos < BUFFERING_NANOS / 2;
        return Math.max(1, Math.min(payloadSize, isShort ? 2 * receivedBytes : receivedBytes));
      }
    }

    public void endUpload(long nowNanos) {
      synchronized (UploadMeter.this) {
        if (uploads.remove(this)) {
          countUploads(nowNanos);
        }
      }
    }

    private boolean isReceiving(long nowNanos) {
      return !hasAllBytes && nowNanos - receivedAtNanos < IDLE_NANOS;
    }
  }
}
