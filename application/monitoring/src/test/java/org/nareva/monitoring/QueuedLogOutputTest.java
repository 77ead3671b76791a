package org.nareva.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedLogOutputTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedSinkBlocksNoCallerAndLosesOnlyTheLinesBeyondTheQueue() {
    var unblocking = new CompletableFuture<Boolean>();
    var sink =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            unblocking.join();
          }
        };
    var droppedCount = new CompletableFuture<Long>();
    var output = new QueuedLogOutput(new PrintStream(sink, false, UTF_8), droppedCount::complete);
    String line = "x".repeat(1023) + "\n";
    int keptCount = QueuedLogOutput.MAX_QUEUED_SIZE / line.length();
    for (int count = 0; count < keptCount + 5; count++) {
      output.write(line.getBytes(UTF_8), 0, line.length());
    }
    output.prepareExit(Duration.ofMillis(10));

    unblocking.complete(true);
    output.prepareExit(Duration.ofMinutes(1));
    assertThat(sink.toString(UTF_8)).isEqualTo(line.repeat(keptCount));
    assertThat(droppedCount.join()).isEqualTo(5);
  }
}
