package org.nareva.aggregator.transfers;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.TransferLimit;

/**
 * Selects the downloads that may send: the oldest ones, those of rounds before those of readers.
 * Early sites then train and upload while later ones download. A stalled download keeps its turn,
 * but is not counted. Reads no clock. Not thread-safe.
 */
final class DownloadQueue<T> {
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** In bytes per second. No upload can start before the first downloads have ended. */
  private static final double MIN_SHARE = 128 << 10;

  private static final int MIN_COUNT = 4;

  /** Latency bounds the rate of small files, so any number that fit in this size run at once. */
  private static final long MIN_TOTAL_SIZE = 2 << 20;

  private static final class Turn {
    long size;
    boolean isRunning;

    /** The last acknowledgement, or the start of the turn if that is later. */
    long progressNanos;
  }

  private final Map<T, Turn> roundTurns = new LinkedHashMap<>();
  private final Map<T, Turn> readerTurns = new LinkedHashMap<>();
  private TransferLimit limit = createLimit(0);

  private static TransferLimit createLimit(long nowNanos) {
    return new TransferLimit(MIN_SHARE, MIN_COUNT, Integer.MAX_VALUE, nowNanos);
  }

  void addDownload(T download, long size, boolean isForRound, long nowNanos) {
    if (isEmpty()) {
      // The link may have changed since the last downloads.
      limit = createLimit(nowNanos);
    }
    var turn = new Turn();
    turn.size = size;
    (isForRound ? roundTurns : readerTurns).put(download, turn);
  }

  void removeDownload(T download) {
    roundTurns.remove(download);
    readerTurns.remove(download);
  }

  void recordBytes(T download, long byteCount, long nowNanos) {
    Turn turn = findTurn(download);
    if (turn != null && byteCount > 0) {
      turn.progressNanos = nowNanos;
      limit.recordBytes(byteCount, nowNanos);
    }
  }

  /** Starts and pauses downloads to meet the limit, and returns the started ones. */
  List<T> assignTurns(long nowNanos) {
    int maxCount = limit.getLimit(nowNanos);
    int activeCount = 0;
    long totalSize = 0;
    List<T> started = new ArrayList<>();
    for (Map.Entry<T, Turn> entry : getTurns()) {
      Turn turn = entry.getValue();
      if (turn.isRunning && nowNanos - turn.progressNanos >= STALL_TIMEOUT.toNanos()) {
        continue;
      }
      totalSize += turn.size;
      boolean isRunning = activeCount < maxCount || totalSize <= MIN_TOTAL_SIZE;
      activeCount += isRunning ? 1 : 0;
      if (isRunning && !turn.isRunning) {
        turn.progressNanos = nowNanos;
        started.add(entry.getKey());
      }
      turn.isRunning = isRunning;
    }
    limit.setActiveCount(activeCount, nowNanos);
    return started;
  }

  boolean isRunning(T download) {
    Turn turn = findTurn(download);
    return turn != null && turn.isRunning;
  }

  boolean isEmpty() {
    return roundTurns.isEmpty() && readerTurns.isEmpty();
  }

  /** Returns the bytes per second, once downloads have waited long enough to measure them. */
  OptionalDouble findSaturatedRate(long nowNanos) {
    TransferLimit.Window window = limit.getWindow(nowNanos);
    return listWaiting().isEmpty() || window.seconds() < 1
        ? OptionalDouble.empty()
        : OptionalDouble.of(window.rate());
  }

  List<T> listWaiting() {
    List<T> waiting = new ArrayList<>();
    for (Map.Entry<T, Turn> entry : getTurns()) {
      if (!entry.getValue().isRunning) {
        waiting.add(entry.getKey());
      }
    }
    return waiting;
  }

  private Iterable<Map.Entry<T, Turn>> getTurns() {
    return Iterables.concat(roundTurns.entrySet(), readerTurns.entrySet());
  }

  private @Nullable Turn findTurn(T download) {
    return roundTurns.getOrDefault(download, readerTurns.get(download));
  }
}
