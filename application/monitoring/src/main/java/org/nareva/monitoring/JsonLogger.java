package org.nareva.monitoring;

import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.Refusal;
import org.nareva.site.SiteEvent;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes JSON lines to stderr, at the levels that another logger enables. */
final class JsonLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;
  private static final ScopedValue<Object> EVENT = ScopedValue.newInstance();

  /** The components of an event that become fields. Any other may be secret. */
  private static final Set<String> PUBLIC_COMPONENTS =
      Set.of("round", "version", "term", "leader", "childId", "siteId", "siteCount", "refusal");

  private final transient Logger levels;

  JsonLogger(Logger levels) {
    this.levels = levels;
    name = levels.getName();
  }

  /**
   * Runs {@code task}, and adds the fields of the record {@code event} to each line that it logs.
   */
  static void runWithEvent(Object event, Runnable task) {
    ScopedValue.where(EVENT, event).run(task);
  }

  static String formatLine(
      String level, String logger, String message, @Nullable Throwable failure) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", Instant.now().toString())
            .put("level", level);
    if (logger.startsWith(EventLogs.NODE_LOGGER_PREFIX)) {
      line.put("node", logger.substring(EventLogs.NODE_LOGGER_PREFIX.length()));
    } else {
      line.put("logger", logger);
    }
    if (EVENT.isBound()) {
      addEvent(line, EVENT.get());
    }
    line.put("message", message);
    if (failure != null) {
      line.put("stack_trace", Throwables.getStackTraceAsString(failure));
    }
    return line + "\n";
  }

  @Override
  public boolean isTraceEnabled() {
    return levels.isTraceEnabled();
  }

  @Override
  public boolean isDebugEnabled() {
    return levels.isDebugEnabled();
  }

  @Override
  public boolean isInfoEnabled() {
    return levels.isInfoEnabled();
  }

  @Override
  public boolean isWarnEnabled() {
    return levels.isWarnEnabled();
  }

  @Override
  public boolean isErrorEnabled() {
    return levels.isErrorEnabled();
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable failure) {
    System.err.print(
        formatLine(
            level.name(), name, MessageFormatter.basicArrayFormat(pattern, arguments), failure));
  }

  private static void addEvent(ObjectNode line, Object event) {
    line.put(
        "event",
        CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, event.getClass().getSimpleName()));
    if (event instanceof SiteEvent siteEvent) {
      line.put("round", siteEvent.round());
    }
    for (RecordComponent component : event.getClass().getRecordComponents()) {
      if (PUBLIC_COMPONENTS.contains(component.getName())) {
        String key = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
        switch (readComponent(event, component)) {
          case Number number -> line.put(key, number.longValue());
          case Boolean flag -> line.put(key, flag);
          case String text -> line.put(key, text);
          case Refusal refusal -> line.put("reason", refusal.getReason().name());
          default -> {}
        }
      }
    }
  }

  private static Object readComponent(Object event, RecordComponent component) {
    try {
      return component.getAccessor().invoke(event);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }
}
