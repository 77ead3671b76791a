package org.nareva.monitoring;

import java.util.Map;
import org.slf4j.ILoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/** An SLF4J provider that has the simple logger's levels, and writes one JSON object a line. */
public final class JsonLogs extends SimpleServiceProvider {
  private static final String FORMAT_VARIABLE = "NAREVA_LOG_FORMAT";

  /** Selects this provider if the environment asks for it. It must precede the first logger. */
  public static void enableIfRequested(Map<String, String> environment) {
    if (!"json".equalsIgnoreCase(environment.get(FORMAT_VARIABLE))) {
      return;
    }
    System.setProperty("slf4j.provider", JsonLogs.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    ILoggerFactory simpleLoggers = super.getLoggerFactory();
    return name -> new JsonLogger(simpleLoggers.getLogger(name));
  }
}
