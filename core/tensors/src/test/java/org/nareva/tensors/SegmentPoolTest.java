package org.nareva.tensors;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.masking.Segment;

class SegmentPoolTest {
  private static final List<Segment> SEGMENTS = Segment.split(1_000_000_000);

  @Test
  void consumesInOrderWithBoundedLookAhead() throws IOException {
    var consumedCount = new AtomicInteger();
    SegmentPool.mapInOrder(
        SEGMENTS,
        segment -> {
          assertThat(segment.index() - consumedCount.get())
              .isLessThan(SegmentPool.MAX_PENDING_COUNT);
          return segment.index();
        },
        (_, index) -> assertThat(index).isEqualTo(consumedCount.getAndIncrement()));
    assertThat(consumedCount).hasValue(954);
  }

  @Test
  void firstSegmentsOfANewTaskRunOneAtATime() throws IOException {
    var runningCount = new AtomicInteger();
    List<Integer> counts =
        SegmentPool.map(
            SEGMENTS.subList(0, 4),
            _ -> {
              runningCount.incrementAndGet();
              LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
              return runningCount.getAndDecrement();
            });
    assertThat(counts).containsOnly(1);
  }

  @Test
  void nestedCallsDoNotDeadlock() throws IOException {
    assertThat(SegmentPool.map(SEGMENTS, _ -> SegmentPool.map(SEGMENTS, Segment::end).getLast()))
        .containsOnly(1_000_000_000);
  }

  @Test
  void throwsFirstFailureOnceNoTaskRuns() {
    var runningCount = new AtomicInteger();
    SegmentPool.Task task =
        segment -> {
          runningCount.incrementAndGet();
          LockSupport.parkNanos(Duration.ofMillis(segment.index() == 0 ? 10 : 50).toNanos());
          runningCount.decrementAndGet();
          throw new IOException("segment " + segment.index());
        };
    assertThatThrownBy(() -> SegmentPool.forEach(SEGMENTS, task)).hasMessage("segment 0");
    assertThat(runningCount).hasValue(0);
  }

  @Test
  void interruptEndsTheCallAndStaysSet() {
    Thread caller = Thread.currentThread();
    assertThatThrownBy(() -> SegmentPool.forEach(SEGMENTS, _ -> caller.interrupt()))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void segmentsOfFileAreWrittenInParallel(@TempDir Path directory) throws IOException {
    float[] expected = new float[2 * Segment.LENGTH + 7];
    for (int index = 0; index < expected.length; index++) {
      expected[index] = index;
    }
    try (var channel = FileChannel.open(directory.resolve("floats"), CREATE, READ, WRITE)) {
      var floats = new FileFloats(channel, 3, expected.length);
      SegmentPool.forEach(
          Segment.split(expected.length),
          segment -> floats.write(segment.start(), expected, segment.start(), segment.length()));
      float[] actual = new float[expected.length];
      floats.read(0, actual, 0, actual.length);
      assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);

      channel.truncate(100);
      assertThatThrownBy(() -> floats.read(0, actual, 0, 25)).isInstanceOf(EOFException.class);
    }
  }
}
