package org.nareva.aggregator.transfers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.nareva.aggregator.state.TransferLimit;

/**
 * Selects the downloads that may send, so that early sites train and upload while later ones
 * download. Those of rounds come first, by age. The others follow by size, so that a round's delta
 * does not wait for readers' weights. A stalled download keeps its turn, but is not counted. Reads
 * no clock. Not thread-safe.
 */
final class DownloadQueue<T> {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** In bytes per second. No upload can start before the first downloads have ended. */
  private static final double MIN_SHARE = 128 << 10;

  private static final int MIN_COUNT = 4;
  private static final double MIN_SHARE_SECONDS = 0.25;

  /** Latency bounds the rate of small files, so any number that fit in this size run at once. */
  private static final long MIN_TOTAL_SIZE = 2 << 20;

  private static final class Turn<T> {
    final T download;
    final long size;
    final boolean isForRound;
    boolean isRunning;

    /** The last acknowledgement, or the start of the turn if that is later. */
    long progressNanos;

    Turn(T download, long size, boolean isForRound) {
      this.download = download;
      this.size = size;
      this.isForRound = isForRound;
    }
  }

  private final Map<T, Turn<T>> turnsByDownload = new HashMap<>();
  private final List<Turn<T>> turns = new ArrayList<>();
  private TransferLimit limit = createLimit(0);
  private int activeCount;

  /** The highest mean rate of one download since only {@link #MIN_COUNT} ran. */
  private double peakShare;

  private static TransferLimit createLimit(long nowNanos) {
    return new TransferLimit(MIN_SHARE, MIN_COUNT, Integer.MAX_VALUE, nowNanos);
  }

  void addDownload(T download, long size, boolean isForRound, long nowNanos) {
    if (activeCount == 0) {
      // The link may have changed since the last downloads.
      limit = createLimit(nowNanos);
      peakShare = 0;
    }
    var added = new Turn<>(download, size, isForRound);
    turnsByDownload.put(download, added);
    turns.add(added);
    turns.sort(Comparator.comparingLong(turn -> turn.isForRound ? -1 : turn.size));
  }

  void removeDownload(T download) {
    turns.remove(turnsByDownload.remove(download));
  }

  void recordBytes(T download, long byteCount, long nowNanos) {
    Turn<T> turn = turnsByDownload.get(download);
    if (turn != null && byteCount > 0) {
      turn.progressNanos = nowNanos;
      limit.recordBytes(byteCount, nowNanos);
    }
  }

  /** Starts and pauses downloads to meet the limit, and returns the started ones. */
  List<T> assignTurns(long nowNanos) {
    int maxCount = computeMaxCount(nowNanos);
    activeCount = 0;
    long totalSize = 0;
    List<T> started = new ArrayList<>();
    for (Turn<T> turn : turns) {
      if (turn.isRunning && nowNanos - turn.progressNanos >= STALL_TIMEOUT.toNanos()) {
        continue;
      }
      totalSize += turn.size;
      boolean isRunning = activeCount < maxCount || totalSize <= MIN_TOTAL_SIZE;
      activeCount += isRunning ? 1 : 0;
      if (isRunning && !turn.isRunning) {
        turn.progressNanos = nowNanos;
        started.add(turn.download);
      }
      turn.isRunning = isRunning;
    }
    limit.setActiveCount(activeCount, nowNanos);
    return started;
  }

  /**
   * A lossy link's rate varies so much that more downloads can seem to raise it, and they cause
   * more loss. So they may exceed {@link #MIN_SHARE}'s count only while each keeps half its rate.
   */
  private int computeMaxCount(long nowNanos) {
    TransferLimit.Window window = limit.getWindow(nowNanos);
    if (window.seconds() >= MIN_SHARE_SECONDS) {
      double share = window.rate() / window.activeCount();
      peakShare = window.activeCount() < MIN_COUNT + 0.5 ? share : Math.max(peakShare, share);
    }
    double targetShare = peakShare > 0 ? Math.min(MIN_SHARE, peakShare / 2) : MIN_SHARE;
    return Math.clamp(Math.round(window.rate() / targetShare), MIN_COUNT, limit.getLimit(nowNanos));
  }

  boolean isRunning(T download) {
    Turn<T> turn = turnsByDownload.get(download);
    return turn != null && turn.isRunning;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  /** Returns the bytes per second, once downloads have waited long enough to measure them. */
  OptionalDouble findSaturatedRate(long nowNanos) {
    TransferLimit.Window window = limit.getWindow(nowNanos);
    return listWaiting().isEmpty() || window.seconds() < 1
        ? OptionalDouble.empty()
        : OptionalDouble.of(window.rate());
  }

  List<T> listWaiting() {
    return turns.stream().filter(turn -> !turn.isRunning).map(turn -> turn.download).toList();
  }
}
