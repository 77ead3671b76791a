package org.nareva.replication.payloads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.payloads.PayloadService.CHUNK_SIZE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyOffloadTest {
  private static final long MILLI = 1_000_000;

  private final CopyOffload offload = new CopyOffload();

  private boolean tryStartAfterFastChunk() {
    offload.recordReceive(CHUNK_SIZE, 50 * MILLI);
    return offload.tryStartCopy(500 * MILLI, 10 * CHUNK_SIZE, CHUNK_SIZE);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a throttled fast uploader, 80, 500, 10, 1, true",
    "a straggler whose window hides half of its time, 210, 500, 10, 1, false",
    "a push that ends soon, 80, 500, 5, 1, false",
    "a large payload on a fast link between the replicas, 40, 20, 1000, 1, false",
    "a follower that lacks a resumed prefix, 80, 500, 10, 3, false"
  })
  void copiesOnlyIfThatSavesTime(
      String description,
      long receiveMillis,
      long pushMillis,
      long remainingCount,
      long lagCount,
      boolean expected) {
    offload.recordReceive(CHUNK_SIZE, receiveMillis * MILLI);

    assertThat(
            offload.tryStartCopy(
                pushMillis * MILLI, remainingCount * CHUNK_SIZE, lagCount * CHUNK_SIZE))
        .as(description)
        .isEqualTo(expected);
  }

  @Test
  void needsAWholeChunkToMeasureTheUploader() {
    offload.recordReceive(CHUNK_SIZE / 2, 0);

    assertThat(offload.tryStartCopy(5000 * MILLI, 10 * CHUNK_SIZE, 0)).isFalse();
  }

  @Test
  void runsOneCopyAtATimeAndAtMostTwo() {
    assertThat(tryStartAfterFastChunk()).isTrue();
    assertThat(tryStartAfterFastChunk()).isFalse();
    offload.endCopy();
    assertThat(tryStartAfterFastChunk()).isTrue();
    offload.endCopy();
    assertThat(tryStartAfterFastChunk()).isFalse();
  }
}
