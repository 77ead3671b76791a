package org.nareva.cli;

import java.util.Map;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.slf4j.ILoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/** An SLF4J provider that has the simple logger's levels, and writes one JSON object a line. */
public final class JsonLogs extends SimpleServiceProvider {
  private static final String FORMAT_VARIABLE = "NAREVA_LOG_FORMAT";

  /** Selects this provider if the environment asks for it. It must precede the first logger. */
  static void enableIfRequested(Map<String, String> environment) {
    if (!"json".equalsIgnoreCase(environment.get(FORMAT_VARIABLE))) {
      return;
    }
    System.setProperty("slf4j.provider", JsonLogs.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.setFormatter(new JsonFormatter());
    }
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    ILoggerFactory simpleLoggers = super.getLoggerFactory();
    return name -> new JsonLogger(simpleLoggers.getLogger(name));
  }

  /** Formats gRPC's warnings, which use java.util.logging. */
  private static final class JsonFormatter extends Formatter {
    @Override
    public String format(LogRecord record) {
      String level = record.getLevel().equals(Level.SEVERE) ? "ERROR" : "WARN";
      return JsonLogger.formatLine(
          level, String.valueOf(record.getLoggerName()), formatMessage(record), record.getThrown());
    }
  }
}
