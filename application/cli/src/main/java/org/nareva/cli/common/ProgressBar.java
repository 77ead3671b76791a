package org.nareva.cli.common;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.nareva.storage.ProgressListener;

/**
 * One line that shows a step's progress, and is erased when the step or the command ends. A step
 * that ends within the first interval shows nothing.
 */
public final class ProgressBar implements ProgressListener, AutoCloseable {
  private static final long INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final int WIDTH = 30;
  private static final String ERASE_LINE = "\r\u001b[K";

  private final PrintWriter output;
  private final LongSupplier nanoClock;
  private long drawNanos;
  private boolean isVisible;

  ProgressBar(PrintWriter output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
    drawNanos = nanoClock.getAsLong();
  }

  /** Writes to {@code errorOutput} only in a terminal, so that logs and pipes get no escapes. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal.
  public static ProgressBar create(PrintWriter errorOutput) {
    Console console = System.console();
    boolean isTerminal = console != null && console.isTerminal();
    return new ProgressBar(
        isTerminal ? errorOutput : new PrintWriter(PrintWriter.nullWriter()), System::nanoTime);
  }

  @Override
  public synchronized void reportProgress(String step, long doneCount, long totalCount) {
    if (doneCount >= totalCount) {
      close();
    } else if (nanoClock.getAsLong() - drawNanos >= INTERVAL_NANOS) {
      int filledWidth = (int) (WIDTH * doneCount / totalCount);
      output.printf(
          "%s%s [%s%s] %d%%",
          ERASE_LINE,
          step,
          "#".repeat(filledWidth),
          ".".repeat(WIDTH - filledWidth),
          100 * doneCount / totalCount);
      output.flush();
      drawNanos = nanoClock.getAsLong();
      isVisible = true;
    }
  }

  @Override
  public synchronized void close() {
    if (isVisible) {
      output.print(ERASE_LINE);
      output.flush();
      isVisible = false;
    }
  }
}
