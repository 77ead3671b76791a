package org.nareva.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.SiteEvent;
import org.nareva.site.ledger.LedgerState;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LogsAndMetricsTest {
  @Test
  void siteMetricsShowAFailedTrainingAndNothingOfASuccessfulOne(@TempDir Path directory) {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    var federation =
        Provisioner.create(FederationFile.createLocal(settings, List.of(1), 1, 1), directory);
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var metrics = new SiteMetrics(new NodeMeters(registry, federation.loadNode("region-0-site-0")));
    metrics.addGauges(() -> LedgerState.EMPTY);
    String before = registry.scrape();

    metrics.accept(new SiteEvent.Trained(1));
    metrics.accept(new SiteEvent.ValuesMasked(1, 0, new int[] {5}, 1));
    assertThat(registry.scrape()).isEqualTo(before);

    metrics.accept(new SiteEvent.TrainingFailed(2, new IOException("row 7")));
    metrics.accept(new SiteEvent.TrainingFailed(3, new TimeoutException()));
    assertThat(registry.scrape())
        .containsPattern("nareva_site_training_failures_total\\{.*} 2.0")
        .containsPattern("nareva_site_training_overruns_total\\{.*} 1.0")
        .containsPattern("nareva_site_training_consecutive_failures\\{.*} 2.0")
        .doesNotContain("row 7");

    metrics.accept(new SiteEvent.TrainedLate(4));
    metrics.accept(new SiteEvent.Trained(4));
    assertThat(registry.scrape())
        .containsPattern("nareva_site_training_late_total\\{.*} 1.0")
        .containsPattern("nareva_site_training_consecutive_failures\\{.*} 0.0");
  }

  @Test
  void jsonLineEscapesTextAndOmitsRelease() {
    List<String> lines = new ArrayList<>();
    Runnable logLine = () -> lines.add(JsonLogger.formatLine("WARN", "name", "a\n\"b\"", null));
    var refusal = RefusedException.createRefusal(Reason.BELOW_FLOOR, "");

    JsonLogger.runWithEvent(new AggregatorEvent.ChildRefused(4, "north", refusal), logLine);
    JsonLogger.runWithEvent(new SiteEvent.ValuesMasked(3, 0, new int[] {5}, 1), logLine);

    assertThat(lines.getFirst())
        .hasLineCount(1)
        .contains("\"round\":4,\"child_id\":\"north\",\"reason\":\"BELOW_FLOOR\"");
    JsonNode drawn = JsonMapper.shared().readTree(lines.getLast());
    assertThat(drawn.propertyNames())
        .containsExactly("time", "level", "logger", "event", "round", "message");
    assertThat(drawn.get("message").asString()).isEqualTo("a\n\"b\"");
  }

  @Test
  void repeatedLibraryWarningIsOneLineAMinute() {
    List<String> lines = new ArrayList<>();
    var handler = new LibraryLogHandler((_, line) -> lines.add(line));
    Instant start = Instant.now();

    for (int second = 0; second <= 60; second++) {
      var record =
          new LogRecord(java.util.logging.Level.WARNING, "cannot resolve {0}\n\tat a.Frame");
      record.setParameters(new Object[] {"host-" + second});
      record.setInstant(start.plusSeconds(second));
      handler.publish(record);
    }

    assertThat(lines)
        .containsExactly(
            "cannot resolve host-0", "cannot resolve host-60 (59 similar lines were suppressed)");
  }
}
