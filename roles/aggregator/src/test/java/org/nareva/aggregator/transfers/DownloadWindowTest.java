package org.nareva.aggregator.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadWindowTest {
  private record Acknowledgement(long offset, double seconds) {}

  @ParameterizedTest
  @CsvSource({"0.5, 0.03", "2, 0.03", "10, 0.03", "100, 0.03", "4, 0.6", "10, 0.2"})
  void fillsThePathAndKeepsItsQueueShort(double megabitsPerSecond, double roundTripSeconds) {
    double rate = megabitsPerSecond * 1e6 / 8;
    long fileSize = (long) (30 * rate);
    var window = new DownloadWindow(0, fileSize);
    Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
    double seconds = 0;
    double busyUntilSeconds = 0;
    double maxQueueSeconds = 0;
    long offset = 0;
    do {
      while (offset < fileSize && window.getChunkSize() > 0) {
        int length = (int) Math.min(window.getChunkSize(), fileSize - offset);
        offset += length;
        busyUntilSeconds = Math.max(busyUntilSeconds, seconds) + length / rate;
        maxQueueSeconds = Math.max(maxQueueSeconds, busyUntilSeconds - seconds);
        if (window.recordChunk(length, (long) (seconds * 1e9))) {
          acknowledgements.add(new Acknowledgement(offset, busyUntilSeconds + roundTripSeconds));
        }
      }
      Acknowledgement next = acknowledgements.remove();
      seconds = next.seconds();
      assertThat(window.recordAcknowledgement(next.offset(), (long) (seconds * 1e9))).isPositive();
    } while (offset < fileSize || window.getUnacknowledgedSize() > 0);

    assertThat(seconds).isLessThan(30 + 5 * roundTripSeconds);
    assertThat(maxQueueSeconds).isLessThan(1.5);
  }

  @Test
  void ignoresAcknowledgementsOfBytesThatWereNotSent() {
    var window = new DownloadWindow(1000, 1 << 20);
    int length = window.getChunkSize();
    assertThat(window.recordChunk(length, 0)).isTrue();

    assertThat(window.recordAcknowledgement(Long.MIN_VALUE, 1)).isZero();
    assertThat(window.recordAcknowledgement(Long.MAX_VALUE, 2)).isEqualTo(length);
    assertThat(window.recordAcknowledgement(Long.MAX_VALUE, 3)).isZero();
    assertThat(window.getUnacknowledgedSize()).isZero();
  }
}
