package org.nareva.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Locale;
import java.util.function.Supplier;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;

/** Creates the meters of one node. No label holds text that another node chose. */
record NodeMeters(MeterRegistry registry, NodeConfig config) {
  private static final String PREFIX = "nareva.";

  Counter getCounter(String name, String... labels) {
    return registry.counter(PREFIX + name, createTags().and(labels));
  }

  Timer getTimer(String name, String... labels) {
    return registry.timer(PREFIX + name, createTags().and(labels));
  }

  void addGauge(String name, Supplier<Number> value, String... labels) {
    Gauge.builder(PREFIX + name, value).tags(createTags().and(labels)).register(registry);
  }

  MultiGauge createMultiGauge(String name) {
    return MultiGauge.builder(PREFIX + name).tags(createTags()).register(registry);
  }

  /** Starts every reason at 0, because Prometheus sees no increase in a series' first sample. */
  void registerRefusals(String subject) {
    for (Reason reason : Reason.values()) {
      getRefusalCounter(subject, reason);
    }
  }

  void countRefusal(String subject, Refusal refusal) {
    getRefusalCounter(subject, refusal.getReason()).increment();
  }

  private Counter getRefusalCounter(String subject, Reason reason) {
    return getCounter("refusals", "subject", subject, "reason", reason.name());
  }

  private Tags createTags() {
    Member self = config.getSelf();
    return Tags.of(
        "node",
        self.id(),
        "role",
        self.role().name().toLowerCase(Locale.ROOT),
        "group",
        self.group());
  }
}
