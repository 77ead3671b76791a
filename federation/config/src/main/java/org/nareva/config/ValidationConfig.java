package org.nareva.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.nareva.records.CsvRecords;
import org.nareva.records.Declaration;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSource;
import org.nareva.records.synthetic.SyntheticRecords;
import tools.jackson.databind.node.ObjectNode;

/** The public records on which a national replica's dashboard scores saved versions. */
public sealed interface ValidationConfig {
  String TABLE_NAME = "validation";

  /**
   * Returns the raw records, without reading them.
   *
   * @throws ConfigException if {@code settings} does not describe the columns of a CSV file
   */
  RecordSource createRecords(Settings settings) throws IOException;

  record Csv(Path path) implements ValidationConfig {
    @Override
    public RecordSource createRecords(Settings settings) throws IOException {
      if (settings.records() == null) {
        throw new ConfigException(
            "validation.csv is set, but the federation has no [records] table");
      }
      return new CsvRecords(
              path,
              settings.records(),
              FeatureMap.createRaw(settings.dimension(), settings.records()))
          .withDeclaration(Declaration.readBeside(path));
    }
  }

  record Synthetic(long seed, int recordCount) implements ValidationConfig {
    static final int DEFAULT_RECORD_COUNT = 50_000;
    static final int MAX_RECORD_COUNT = 1_000_000;

    public Synthetic {
      ConfigException.require(
          recordCount >= 1 && recordCount <= MAX_RECORD_COUNT,
          "record_count must be 1 to %d, not %d",
          MAX_RECORD_COUNT,
          recordCount);
    }

    @Override
    public RecordSource createRecords(Settings settings) {
      return SyntheticRecords.createValidationSet(seed, recordCount, settings.dimension());
    }
  }

  static Optional<ValidationConfig> find(TomlTable node) {
    return node.find(TABLE_NAME).map(value -> value.asTable(ValidationConfig::read));
  }

  /** Adds synthetic records to {@code node} if every site trains on those of one seed. */
  static void writeDefault(FederationFile federation, ObjectNode node) {
    List<Optional<Long>> seeds =
        federation.nodes().stream()
            .filter(plan -> plan.role() == Role.SITE)
            .map(
                plan ->
                    plan.records() instanceof RecordsConfig.Synthetic synthetic
                        ? Optional.of(synthetic.seed())
                        : Optional.<Long>empty())
            .distinct()
            .toList();
    if (seeds.size() == 1 && federation.trainer() == null) {
      seeds.getFirst().ifPresent(seed -> node.putObject(TABLE_NAME).put("synthetic_seed", seed));
    }
  }

  private static ValidationConfig read(TomlTable table) {
    return table
        .find("csv")
        .<ValidationConfig>map(csv -> new Csv(csv.asPath()))
        .orElseGet(
            () ->
                new Synthetic(
                    table.get("synthetic_seed").asLong(),
                    table.get("record_count", TomlValue::asInt, Synthetic.DEFAULT_RECORD_COUNT)));
  }
}
