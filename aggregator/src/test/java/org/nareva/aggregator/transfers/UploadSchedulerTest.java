package org.nareva.aggregator.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UploadSchedulerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int CHUNK_SIZE = 256 << 10;
  private static final int SLOT_COUNT = 24;
  private static final int CHUNK_COUNT = 21;

  private final UploadScheduler<Integer> scheduler = new UploadScheduler<>(2 * CHUNK_SIZE);

  /** Starts an upload at time 0, and returns whether it continues after all its chunks. */
  private boolean startUpload(int upload, long... chunkMillis) {
    scheduler.addUpload(upload, 1, 0);
    return IntStream.range(0, chunkMillis.length)
        .allMatch(index -> recordChunk(upload, CHUNK_COUNT - index - 1, chunkMillis[index]));
  }

  private boolean recordChunk(int upload, long remainingChunkCount, long millis) {
    return scheduler.recordChunk(
        upload, CHUNK_SIZE, remainingChunkCount * CHUNK_SIZE, millis * MILLISECOND);
  }

  private void renewSlots(long millis) {
    assertThat(IntStream.range(0, SLOT_COUNT)).allMatch(upload -> recordChunk(upload, 9, millis));
  }

  @BeforeEach
  void fillSlots() {
    IntStream.range(0, SLOT_COUNT).forEach(upload -> startUpload(upload, 20, 40, 60));
    assertThat(scheduler.resumeUploads(60 * MILLISECOND)).hasSize(SLOT_COUNT);
  }

  @Test
  void resumesPausedUploadsInOrderAsSlotsBecomeFree() {
    assertThat(startUpload(100, 20, 40, 60)).isFalse();
    assertThat(startUpload(101, 20, 40, 60)).isFalse();
    assertThat(scheduler.resumeUploads(61 * MILLISECOND)).isEmpty();

    assertThat(recordChunk(0, 2, 62)).isTrue();

    assertThat(scheduler.resumeUploads(62 * MILLISECOND)).containsExactly(100);
  }

  @Test
  void neverPausesASlowLinkEvenIfItsFirstWindowIsDeliveredAtOnce() {
    long[] chunkMillis =
        LongStream.range(0, CHUNK_COUNT).map(index -> Math.max(0, index - 1) * 215).toArray();

    assertThat(startUpload(100, chunkMillis)).isTrue();
  }

  @Test
  void resumesAnUploadWithoutASlotOnceItHasNoSlack() {
    assertThat(startUpload(100, 30, 60, 100)).isFalse(); // 18 chunks of 100 ms remain.
    renewSlots(2100);

    assertThat(scheduler.resumeUploads(2190 * MILLISECOND)).isEmpty();
    assertThat(scheduler.resumeUploads(2210 * MILLISECOND)).containsExactly(100);
  }

  @Test
  void neverPausesASlowLinkThatResumesAfterAFailover() {
    scheduler.addUpload(100, 8.0 / CHUNK_COUNT, 0);

    assertThat(IntStream.range(1, 9)).allMatch(count -> recordChunk(100, 8 - count, count * 215L));
  }

  @Test
  void stalledUploadsLoseTheirSlots() {
    assertThat(startUpload(100, 20, 40, 60)).isFalse();

    assertThat(scheduler.resumeUploads(60 * MILLISECOND + UploadScheduler.SLOT_TIMEOUT.toNanos()))
        .containsExactly(100);
  }
}
