package org.nareva.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.checker.Violation;
import org.nareva.bench.cluster.Outages;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The result of a run; docs/benchmark.md describes each field. Null: there was none to measure. */
public record Report(
    String description,
    boolean passed,
    List<Round> rounds,
    double includedFraction,
    Map<String, Double> cpuS,
    Map<String, Double> idleCores,
    Map<String, Double> peakRssMib,
    @Nullable Double uploadBytesPerValue,
    @Nullable Double downloadBytesPerValue,
    long maxResentBytes,
    List<FaultOutcome> faults,
    List<Outages.Outage> outages,
    List<Violation> violations,
    List<String> failures) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  public record Round(
      long round,
      String outcome,
      @Nullable Long version,
      @Nullable String refusal,
      @Nullable Double roundS,
      @Nullable Double publishS,
      int eligible,
      int included,
      int receipts,
      int wastedReleases,
      List<Integer> refusedRegions,
      @Nullable Double epsilon,
      @Nullable Double auc,
      Map<String, Double> timeline,
      @Nullable SiteReads siteReads) {}

  public record SiteReads(
      int completed,
      int failed,
      @Nullable Double latestMedianS,
      @Nullable Double latestP99S,
      @Nullable Double weightsMedianS) {}

  public record FaultOutcome(
      int round,
      Map<String, Object> when,
      String action,
      String target,
      @Nullable Double durationS,
      List<String> nodes,
      boolean fired,
      @Nullable Double firedAtS,
      @Nullable Double recoveryS,
      String detail) {}

  public void write(Path file) throws IOException {
    Files.writeString(file, MAPPER.writeValueAsString(this) + "\n");
  }
}
