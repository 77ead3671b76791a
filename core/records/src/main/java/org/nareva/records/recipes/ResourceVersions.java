package org.nareva.records.recipes;

import static org.nareva.records.recipes.FhirJson.getText;

import java.io.IOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nareva.records.InvalidRecordsException;
import tools.jackson.databind.JsonNode;

/** Finds the FHIR resources that a later version or a deletion replaces. Not thread-safe. */
final class ResourceVersions {
  /**
   * @param index the position among the export's resources and deletions
   * @param factHash null for a deletion
   */
  private record Version(
      int index, @Nullable Long updateMillis, @Nullable Long number, @Nullable Long factHash) {}

  /** Sorts hashes, which is faster than sorting names. A collision only adds a single version. */
  private static final String REPEATED_RESOURCES =
      """
      SELECT name, position, last_updated, version_id, fact_hash FROM resource
      WHERE name_hash IN (SELECT name_hash FROM resource GROUP BY name_hash HAVING count(*) > 1)
      ORDER BY name
      """;

  private final String exportName;
  private final ScratchDatabase database;

  ResourceVersions(String exportName, ScratchDatabase database) throws IOException {
    this.exportName = exportName;
    this.database = database;
    database.executeScript(
        "CREATE TABLE resource (name TEXT, name_hash INT, position INT, last_updated TEXT, version_id TEXT, fact_hash INT)");
  }

  /** {@code name} is TYPE/ID. */
  void addResource(String name, int index, JsonNode resource, long factHash) throws IOException {
    JsonNode meta = resource.path("meta");
    database.insertRow(
        "resource",
        name,
        name.hashCode(),
        index,
        getText(meta, "lastUpdated"),
        getText(meta, "versionId"),
        factHash);
  }

  void addDeletion(String name, int index, JsonNode bundle) throws IOException {
    database.insertRow(
        "resource",
        name,
        name.hashCode(),
        index,
        getText(bundle.path("meta"), "lastUpdated"),
        "",
        null);
  }

  /** Returns the indices that must be ignored. No resource may be added afterwards. */
  BitSet findStaleIndices() throws IOException {
    return database.executeQuery(
        REPEATED_RESOURCES,
        rows -> {
          var staleIndices = new BitSet();
          for (boolean hasRow = rows.next(); hasRow; ) {
            String name = rows.getString(1);
            List<Version> versions = new ArrayList<>();
            for (; hasRow && rows.getString(1).equals(name); hasRow = rows.next()) {
              versions.add(
                  new Version(
                      rows.getInt(2),
                      parseMillis(rows.getString(3)),
                      rows.getString(4).matches("\\d{1,18}") ? rows.getLong(4) : null,
                      rows.getObject(5) == null ? null : rows.getLong(5)));
            }
            versions.forEach(version -> staleIndices.set(version.index()));
            staleIndices.clear(selectCurrentVersion(name, versions).index());
          }
          return staleIndices;
        });
  }

  /** Counts the conditions and procedures that an encounter lists, and that the export lacks. */
  long countAbsentDiagnoses() throws IOException {
    return database.queryNumber(
        "SELECT count(DISTINCT resource) FROM link WHERE resource NOT IN (SELECT name FROM resource)");
  }

  private Version selectCurrentVersion(String name, List<Version> versions)
      throws InvalidRecordsException {
    List<Version> latest = keepLatest(keepLatest(versions, Version::updateMillis), Version::number);
    for (Version version : latest) {
      if (version.factHash() == null) {
        return version;
      }
    }
    if (latest.stream().map(Version::factHash).distinct().count() > 1) {
      throw new InvalidRecordsException(
          exportName,
          ("the export has different versions of %s, and neither meta.lastUpdated nor"
                  + " meta.versionId orders them; keep only the newest, or export everything again")
              .formatted(name));
    }
    return latest.getFirst();
  }

  /** Returns all {@code versions} unless each has a key. */
  private static List<Version> keepLatest(
      List<Version> versions, Function<Version, @Nullable Long> getKey) {
    if (versions.stream().anyMatch(version -> getKey.apply(version) == null)) {
      return versions;
    }
    Long maximum =
        versions.stream()
            .map(getKey)
            .max(Comparator.comparing(Objects::requireNonNull))
            .orElseThrow();
    return versions.stream()
        .filter(version -> Objects.equals(getKey.apply(version), maximum))
        .toList();
  }

  private static @Nullable Long parseMillis(String instant) {
    try {
      return instant.isEmpty() ? null : OffsetDateTime.parse(instant).toInstant().toEpochMilli();
    } catch (DateTimeParseException _) {
      return null;
    }
  }
}
