package org.nareva.monitoring;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.slf4j.LoggerFactory;

/**
 * Forwards the warnings of {@code java.util.logging}: one line each, and one a minute from each
 * logging method. gRPC reports every failed name resolution there, with a stack trace.
 */
public final class LibraryLogHandler extends Handler {
  private record Window(Instant start, int suppressedCount) {}

  private static final Duration INTERVAL = Duration.ofMinutes(1);

  private final Map<String, Window> windowsBySource = new HashMap<>();
  private final BiConsumer<LogRecord, String> output;

  LibraryLogHandler(BiConsumer<LogRecord, String> output) {
    this.output = output;
  }

  public static void install() {
    LogManager.getLogManager().reset();
    Logger root = Logger.getLogger("");
    root.setLevel(Level.WARNING);
    root.addHandler(new LibraryLogHandler(LibraryLogHandler::writeLine));
  }

  @Override
  public synchronized void publish(LogRecord record) {
    String source = record.getLoggerName() + record.getSourceMethodName() + record.getLevel();
    Window window = windowsBySource.getOrDefault(source, new Window(Instant.EPOCH, 0));
    if (Duration.between(window.start(), record.getInstant()).abs().compareTo(INTERVAL) < 0) {
      windowsBySource.put(source, new Window(window.start(), window.suppressedCount() + 1));
      return;
    }
    windowsBySource.put(source, new Window(record.getInstant(), 0));
    String line =
        String.valueOf(new SimpleFormatter().formatMessage(record)).lines().findFirst().orElse("");
    if (record.getThrown() != null) {
      line += ": " + Throwables.getRootCause(record.getThrown());
    }
    if (window.suppressedCount() > 0) {
      line += " (" + window.suppressedCount() + " similar lines were suppressed)";
    }
    output.accept(record, EventLogs.toSingleLine(line));
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}

  private static void writeLine(LogRecord record, String line) {
    var log = LoggerFactory.getLogger(String.valueOf(record.getLoggerName()));
    (record.getLevel().equals(Level.SEVERE) ? log.atError() : log.atWarn()).log(line);
  }
}
