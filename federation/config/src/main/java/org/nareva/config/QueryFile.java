package org.nareva.config;

import java.nio.file.Path;
import java.util.List;
import org.nareva.model.TrainingSettings;
import org.nareva.model.statistics.CohortQuery;
import org.nareva.records.RecordSchema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The TOML file of {@code nareva query}, as a task's terms. See docs/reference/queries.md. */
public record QueryFile(Settings settings, JsonNode parameters) {
  private static final List<String> KEYS =
      List.of("max_records", "where", "group_by", "statistics", "code_systems", "code_lists");

  /**
   * The roster's {@code [records]} table provides the code systems and lists that the file omits.
   */
  public static QueryFile load(Path file, Roster roster, double share) {
    Settings shared = roster.getSettings();
    Settings settings =
        new Settings(
                CohortQuery.DIMENSION,
                shared.budget(),
                shared.minSites(),
                shared.floorFraction(),
                /* clipNorm= */ 1,
                /* serverRate= */ 1,
                Optimizer.AVERAGING,
                TrainingSettings.DEFAULT,
                /* records= */ null,
                shared.schedule(),
                /* initialModelSha256= */ null,
                shared.unit(),
                /* wideSums= */ false)
            .forOneRound(share);
    ObjectNode parameters = TomlTable.read(file, QueryFile::readKeys);
    try {
      var _ = TaskKind.STATISTICS.parseAnalysis(settings, parameters);
      RecordSchema schema = shared.records();
      if (schema != null) {
        ObjectNode systems = Mappers.JSON.valueToTree(schema.codeSystems());
        parameters.set(
            "code_systems", systems.setAll(parameters.withObjectProperty("code_systems")));
        parameters.putIfAbsent("code_lists", Mappers.JSON.valueToTree(schema.codeLists()));
      }
      return new QueryFile(
          settings, CohortQuery.prepareRequest(parameters, shared.unit() == PrivacyUnit.PATIENT));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  public boolean readsNumbers() {
    return CohortQuery.parse(parameters, settings.unit() == PrivacyUnit.PATIENT)
        .createReader()
        .columns()
        .hasNumbers();
  }

  private static ObjectNode readKeys(TomlTable root) {
    ObjectNode parameters = Mappers.JSON.createObjectNode();
    KEYS.forEach(key -> root.find(key).ifPresent(value -> parameters.set(key, value.node())));
    return parameters;
  }
}
