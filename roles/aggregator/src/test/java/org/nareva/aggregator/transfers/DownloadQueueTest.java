package org.nareva.aggregator.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DownloadQueueTest {
  private static final long STEP_NANOS = 10_000_000;
  private static final double UNLIMITED = 1e6;

  private final DownloadQueue<Integer> queue = new DownloadQueue<>();
  private int maxRunningCount;

  @ParameterizedTest
  @CsvSource({"4, 40", "16, 200", "64, 200"})
  void finishesInTurnBehindAFullLink(double megabitsPerSecond, int siteCount) {
    double[] endSeconds = simulateDownloads(siteCount, 500_000, _ -> megabitsPerSecond, _ -> 100);

    double limitSeconds = siteCount * 4 / megabitsPerSecond;
    assertThat(endSeconds[0]).isLessThan(6);
    assertThat(endSeconds[siteCount / 2]).isLessThan(0.5 * limitSeconds + 5);
    assertThat(endSeconds[siteCount - 1]).isLessThan(1.01 * limitSeconds);
  }

  @ParameterizedTest
  @CsvSource({"100, 0.1", "10, 0.5", "4, 1.5", "0.5, 7"})
  void admitsEverySiteIfTheirOwnLinksAreTheBottleneck(
      double megabitsPerSecond, double maxDelaySeconds) {
    double[] endSeconds = simulateDownloads(133, 4_000_000, _ -> UNLIMITED, _ -> megabitsPerSecond);

    assertThat(Arrays.stream(endSeconds).max().orElseThrow())
        .isLessThan(32 / megabitsPerSecond + maxDelaySeconds);
  }

  @ParameterizedTest
  @CsvSource({"0", "0.1"})
  void slowOrDeadSitesAtTheHeadDoNotHoldUpTheOthers(double slowMegabitsPerSecond) {
    double[] endSeconds =
        simulateDownloads(100, 500_000, _ -> 16, site -> site < 6 ? slowMegabitsPerSecond : 100);

    assertThat(Arrays.stream(endSeconds).skip(6).max().orElseThrow()).isLessThan(25 + 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void finishesInTurnWhileTheRateVaries(int seed) {
    double[] rates = new SplittableRandom(seed).doubles(200, 4, 28).toArray();
    rates[0] = 16;

    double[] endSeconds = simulateDownloads(200, 500_000, second -> rates[second], _ -> 100);

    assertThat(endSeconds[100]).isLessThan(0.7 * endSeconds[199]);
    assertThat(maxRunningCount).isLessThanOrEqualTo(40);
  }

  @Test
  void smallFilesDoNotWait() {
    IntStream.range(0, 200)
        .forEach(site -> queue.addDownload(site, 8192, /* isForRound= */ true, 0));

    assertThat(queue.assignTurns(0)).hasSize(200);
  }

  @ParameterizedTest
  @CsvSource({"true, 2000000", "false, 1000000"})
  void roundsAndSmallerFilesPrecedeReadersThatStartedEarlier(boolean isForRound, long size) {
    IntStream.range(0, 100)
        .forEach(reader -> queue.addDownload(reader, 1 << 20, /* isForRound= */ false, 0));
    var running = queue.assignTurns(0);

    queue.addDownload(100, size, isForRound, 0);

    assertThat(queue.assignTurns(1)).containsExactly(100);
    assertThat(queue.listWaiting()).contains(running.getLast()).doesNotContain(running.getFirst());
  }

  /** Returns when each download ends. The running ones share the region's link by their demand. */
  private double[] simulateDownloads(
      int siteCount,
      long fileSize,
      IntToDoubleFunction getRegionMegabits,
      IntToDoubleFunction getSiteMegabits) {
    double[] endSeconds = new double[siteCount];
    long[] offsets = new long[siteCount];
    Arrays.fill(endSeconds, Double.POSITIVE_INFINITY);
    IntStream.range(0, siteCount)
        .forEach(site -> queue.addDownload(site, fileSize, /* isForRound= */ true, 0));
    for (long nanos = 0; !queue.isEmpty() && nanos < 200e9; nanos += STEP_NANOS) {
      var _ = queue.assignTurns(nanos);
      int[] running = IntStream.range(0, siteCount).filter(queue::isRunning).toArray();
      maxRunningCount = Math.max(maxRunningCount, running.length);
      double regionMegabits = getRegionMegabits.applyAsDouble((int) (nanos / 1e9));
      double fraction =
          Math.min(1, regionMegabits / Arrays.stream(running).mapToDouble(getSiteMegabits).sum());
      for (int site : running) {
        long size = (long) (fraction * getSiteMegabits.applyAsDouble(site) / 8e3 * STEP_NANOS);
        size = Math.min(size, fileSize - offsets[site]);
        offsets[site] += size;
        queue.recordBytes(site, size, nanos + STEP_NANOS);
        if (offsets[site] == fileSize) {
          endSeconds[site] = (nanos + STEP_NANOS) / 1e9;
          queue.removeDownload(site);
        }
      }
    }
    return endSeconds;
  }
}
