package org.nareva.bench.workload;

import static org.nareva.bench.workload.InvalidWorkloadException.require;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.nareva.bench.workload.Workload.Expectations;
import org.nareva.bench.workload.Workload.ModelKind;
import org.nareva.bench.workload.Workload.Range;
import org.nareva.bench.workload.Workload.RoundRegion;
import org.nareva.bench.workload.Workload.Stragglers;
import org.nareva.bench.workload.Workload.TrainerKind;
import org.nareva.config.PrivacyUnit;
import org.nareva.privacy.Budget;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads a workload file. Every defect is an {@link InvalidWorkloadException}. */
public final class WorkloadParser {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final int MAX_COUNT = 1_000_000;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
  private static final String[] FIELD_NAMES =
      """
      description seed regions dimension rounds period_s deadline_s idle_s site_timeout_s
      regional_replicas national_replicas model trainer records train_s epsilon delta budget_rounds
      min_sites floor_fraction link_mbit_s link_rtt_ms national_rtt_ms stragglers dropouts readers
      sites_read unit faults expect
      """
          .split("\\s+");

  private WorkloadParser() {}

  /** Returns the bytes of a workload file, which the runner also passes to its children. */
  public static byte[] readFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] json = input.readNBytes(MAX_FILE_BYTES + 1);
      require(json.length <= MAX_FILE_BYTES, "%s is larger than %d bytes", file, MAX_FILE_BYTES);
      return json;
    } catch (IOException e) {
      throw new InvalidWorkloadException("cannot read " + file + ": " + e, e);
    }
  }

  public static Workload parse(byte[] json) {
    JsonNode tree;
    try {
      tree = MAPPER.readTree(json);
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
      throw new InvalidWorkloadException(
          "not valid JSON: " + (line > 0 ? "line " + line + ": " : "") + e.getOriginalMessage(), e);
    }
    Workload workload = parseWorkload(new Field("", tree).requireObject(FIELD_NAMES));
    WorkloadValidator.validate(workload);
    return workload;
  }

  private static Workload parseWorkload(Field root) {
    List<Integer> regions = root.get("regions").asInts(1, 100_000);
    require(
        !regions.isEmpty() && regions.size() <= 1000,
        "regions must have from 1 to 1000 elements, not %d",
        regions.size());
    int rounds = root.find("rounds").map(f -> f.asInt(1, MAX_COUNT)).orElse(3);
    require(
        root.find("stragglers").isEmpty() || root.find("link_mbit_s").isPresent(),
        "stragglers requires link_mbit_s");
    return new Workload(
        root.find("description").map(Field::asText).orElse(""),
        root.find("seed").map(Field::asLong).orElse(0L),
        regions,
        root.find("dimension").map(f -> f.asInt(1, 1_000_000_000)).orElse(4_000_000),
        rounds,
        root.find("period_s").map(f -> f.asSeconds(0)).orElse(Duration.ZERO),
        root.find("deadline_s").map(f -> f.asSeconds(0.001)).orElse(Duration.ofMinutes(2)),
        root.find("idle_s").map(f -> f.asSeconds(0)).orElse(Duration.ZERO),
        root.find("site_timeout_s").map(f -> f.asSeconds(0.001)).orElse(null),
        root.find("regional_replicas").map(f -> f.asInt(1, 9)).orElse(3),
        root.find("national_replicas").map(f -> f.asInt(1, 9)).orElse(3),
        root.find("model").map(f -> f.asEnum(ModelKind.class)).orElse(ModelKind.SPARSE),
        root.find("trainer").map(f -> f.asEnum(TrainerKind.class)).orElse(TrainerKind.RANDOM),
        root.find("unit").map(f -> f.asEnum(PrivacyUnit.class)).orElse(PrivacyUnit.HOSPITAL),
        root.find("records").map(f -> parseRange(f, 1, 1e9)).orElse(new Range(20_000, 400_000)),
        root.find("train_s").map(f -> parseRange(f, 0, 86_400)).orElse(new Range(0, 0)),
        parseBudget(root, rounds),
        root.find("min_sites").map(f -> f.asInt(0, MAX_COUNT)).orElse(8),
        root.find("floor_fraction").map(f -> f.asDouble(0, 1)).orElse(2.0 / 3),
        root.find("link_mbit_s").map(f -> f.asDouble(0.001, 1e6)).orElse(0.0),
        parseRoundTrip(root.find("link_rtt_ms")),
        parseRoundTrip(root.find("national_rtt_ms")),
        root.find("stragglers").map(WorkloadParser::parseStragglers).orElse(new Stragglers(0, 1)),
        listElements(root.find("dropouts")).stream()
            .map(f -> parseDropout(f, regions.size(), rounds))
            .toList(),
        root.find("readers").map(f -> f.asInt(0, 1000)).orElse(2),
        root.find("sites_read").map(Field::asBoolean).orElse(false),
        listElements(root.find("faults")).stream()
            .flatMap(f -> FaultParser.parse(f, regions, rounds).stream())
            .toList(),
        parseExpectations(
            root.find("expect").orElse(new Field("expect", MAPPER.createObjectNode())),
            regions.size(),
            rounds));
  }

  private static Duration parseRoundTrip(Optional<Field> milliseconds) {
    return Duration.ofNanos(
        Math.round(milliseconds.map(f -> f.asDouble(0, 60_000)).orElse(0.0) * 1e6));
  }

  private static List<Field> listElements(Optional<Field> array) {
    return array.map(Field::asList).orElse(List.of());
  }

  private static Budget parseBudget(Field root, int rounds) {
    try {
      return new Budget(
          root.find("epsilon").map(f -> f.asDouble(1e-9, 1e6)).orElse(8.0),
          root.find("delta").map(f -> f.asDouble(1e-300, 1)).orElse(1e-6),
          root.find("budget_rounds").map(f -> f.asInt(1, Integer.MAX_VALUE)).orElse(rounds));
    } catch (IllegalArgumentException e) {
      throw new InvalidWorkloadException("epsilon, delta, budget_rounds: " + e.getMessage(), e);
    }
  }

  private static Range parseRange(Field field, double min, double max) {
    List<Field> bounds = field.asPair();
    double low = bounds.get(0).asDouble(min, max);
    return new Range(low, bounds.get(1).asDouble(low, max));
  }

  private static Stragglers parseStragglers(Field field) {
    field.requireObject("fraction", "slowdown");
    return new Stragglers(
        field.get("fraction").asDouble(0, 1), field.get("slowdown").asDouble(1, 1e6));
  }

  private static Dropout parseDropout(Field field, int regionCount, int rounds) {
    field.requireObject("phase", "fraction", "count", "regions", "rounds");
    require(
        field.find("fraction").isPresent() != field.find("count").isPresent(),
        "%s must have either fraction or count",
        field.path());
    return new Dropout(
        field.get("phase").asEnum(Dropout.Phase.class),
        field.find("fraction").map(f -> f.asDouble(0, 1)).orElse(0.0),
        field.find("count").map(f -> f.asInt(0, MAX_COUNT)).orElse(null),
        field.find("regions").map(f -> f.asInts(0, regionCount - 1)).orElse(null),
        field.find("rounds").map(f -> f.asInts(1, rounds)).orElse(null));
  }

  private static Expectations parseExpectations(Field field, int regionCount, int rounds) {
    field.requireObject(
        "min_saved_versions",
        "max_saved_versions",
        "min_included_fraction",
        "max_round_s",
        "max_publish_s",
        "max_recovery_s",
        "min_auc",
        "refused_regions");
    return new Expectations(
        field.find("min_saved_versions").map(f -> f.asInt(0, MAX_COUNT)).orElse(null),
        field.find("max_saved_versions").map(f -> f.asInt(0, MAX_COUNT)).orElse(null),
        field.find("min_included_fraction").map(f -> f.asDouble(0, 1)).orElse(null),
        field.find("max_round_s").map(f -> f.asDouble(0, 1e9)).orElse(null),
        field.find("max_publish_s").map(f -> f.asDouble(0, 1e9)).orElse(null),
        field.find("max_recovery_s").map(f -> f.asDouble(0, 1e9)).orElse(null),
        field.find("min_auc").map(f -> f.asDouble(0, 1)).orElse(null),
        listElements(field.find("refused_regions")).stream()
            .map(Field::asPair)
            .map(
                pair ->
                    new RoundRegion(
                        pair.get(0).asInt(1, rounds), pair.get(1).asInt(0, regionCount - 1)))
            .toList());
  }
}
