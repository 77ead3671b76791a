package org.nareva.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
  @Test
  void drawsOnceInAnIntervalAndErasesACompleteStep() {
    var text = new StringWriter();
    var nanos = new AtomicLong();
    try (var bar = new ProgressBar(new PrintWriter(text), nanos::get)) {
      bar.reportProgress("Copying", 1, 10);
      nanos.set(1_000_000_000);
      bar.reportProgress("Copying", 5, 10);
      bar.reportProgress("Copying", 6, 10);
      bar.reportProgress("Copying", 10, 10);
    }

    assertThat(text.toString().split("\r\u001b\\[K", -1))
        .containsExactly("", "Copying [" + "#".repeat(15) + ".".repeat(15) + "] 50%", "");
  }
}
