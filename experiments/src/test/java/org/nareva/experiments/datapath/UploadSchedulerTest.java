package org.nareva.experiments.datapath;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uploads that start together and share a leader's link equally, in steps of 1 ms. */
class UploadSchedulerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int CHUNK_SIZE = 256 << 10;
  private static final int SIZE = 21 * CHUNK_SIZE;
  private static final int ROUND_TRIP_MILLIS = 30;

  private static final class Upload {
    final double bytesPerMilli;
    final Queue<Integer> windowUpdateMillis = new ArrayDeque<>();
    double sendLimit;
    double arrivedSize;
    int consumedSize;
    boolean isRunning;
    int endMillis;

    Upload(double megabytesPerSecond) {
      bytesPerMilli = megabytesPerSecond * 1000;
    }
  }

  /** Returns when each upload ends, in ms. One with a rate of 0 stalls, and has 0. */
  private static List<Integer> simulateUploads(
      int count, IntToDoubleFunction rate, double leaderRate) {
    int windowSize = Math.clamp((32 << 20) / count, CHUNK_SIZE, 2 * CHUNK_SIZE);
    var scheduler = new UploadScheduler<Upload>(windowSize);
    List<Upload> uploads =
        IntStream.range(0, count).mapToDouble(rate).mapToObj(Upload::new).toList();
    for (Upload upload : uploads) {
      upload.sendLimit = windowSize;
      scheduler.addUpload(upload, 0);
    }
    for (int now = 0; now < 12_000; now++) {
      scheduler.resumeUploads(now * MILLISECOND).forEach(upload -> upload.isRunning = true);
      long senderCount = uploads.stream().filter(each -> each.arrivedSize < each.sendLimit).count();
      for (Upload upload : uploads) {
        while (upload.windowUpdateMillis.remove(now)) {
          upload.sendLimit = Math.min(SIZE, upload.sendLimit + CHUNK_SIZE);
        }
        double sentSize = Math.min(upload.bytesPerMilli, leaderRate * 1000 / senderCount);
        upload.arrivedSize = Math.min(upload.sendLimit, upload.arrivedSize + sentSize);
        if (upload.isRunning && upload.arrivedSize >= upload.consumedSize + CHUNK_SIZE) {
          upload.consumedSize += CHUNK_SIZE;
          upload.endMillis = upload.consumedSize == SIZE ? now : Integer.MAX_VALUE;
          upload.windowUpdateMillis.add(now + ROUND_TRIP_MILLIS);
          upload.isRunning =
              scheduler.recordChunk(
                  upload, CHUNK_SIZE, SIZE - upload.consumedSize, now * MILLISECOND);
        }
      }
    }
    return uploads.stream().map(upload -> upload.endMillis).toList();
  }

  @ParameterizedTest
  @CsvSource({"120, 300", "83, 100", "55, 80", "40, 100"})
  void fastUploadsEndInTurnAndKeepTheLinkBusy(int count, double leaderRate) {
    List<Integer> ends =
        simulateUploads(count, index -> index % 20 == 19 ? 1.25 : 12.5, leaderRate);
    int linkMillis = (int) (count * (SIZE / 1000) / Math.min(leaderRate, 140));
    int slowMillis = SIZE / 1250;

    assertThat(ends).filteredOn(end -> end < 0.7 * linkMillis).hasSizeGreaterThan(count / 4);
    assertThat(ends).allMatch(end -> end < Math.max(linkMillis, slowMillis) + 1200);
  }

  @Test
  void slowLinksWaitOnlyForTheirStart() {
    assertThat(simulateUploads(120, _ -> 1.25, 300))
        .allMatch(end -> end < SIZE / 1000 + UploadScheduler.MAX_START_DELAY.toMillis());
  }

  @Test
  void linksThatCannotFillTheSlotsAreDelayedByAtMostBothLimits() {
    assertThat(simulateUploads(160, _ -> 2.5, 1000))
        .allMatch(
            end ->
                end
                    < SIZE / 2000
                        + UploadScheduler.MAX_PAUSE
                            .plus(UploadScheduler.MAX_START_DELAY)
                            .toMillis());
  }

  @Test
  void stalledUploadsLoseTheirSlots() {
    assertThat(simulateUploads(20, index -> index < 16 ? 0 : 12.5, 300).subList(16, 20))
        .allMatch(end -> end > 0 && end < UploadScheduler.MAX_START_DELAY.toMillis());
  }
}
