package org.nareva.records.recipes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nareva.records.InvalidRecordsException;

/** Decides, from the tables of a {@link FactStore}, whether an export is complete and valid. */
final class FactChecks {
  private static final String ABSENT_REFERENCES_ADVICE =
      "export it again, or add --allow-absent-references if it omits them on purpose"
          + " and has every inpatient and emergency visit of its period";

  /** Also keeps only the invalid patients who could have had a row. */
  private static final String CONTRADICTIONS =
      """
      INSERT INTO invalid SELECT patient, 'OTHER', 'patient ' || patient || ': two visits of a patient have one id and different values: ' || id
        FROM visit GROUP BY patient, id
        HAVING count(*) > 1 AND count(DISTINCT start_day || ' ' || ifnull(end_day, '') || discharge || is_elective) > 1;
      INSERT INTO invalid SELECT patient, 'OTHER', 'patient ' || patient || ': two persons have one id and a different year of birth or sex'
        FROM person GROUP BY patient HAVING count(DISTINCT birth_year) > 1 OR count(DISTINCT nullif(sex, '')) > 1;
      INSERT INTO invalid SELECT patient, 'DEATH', 'patient ' || patient || ': the date of a death is over a year before the first admission'
        FROM death WHERE latest_day + 365 < (SELECT min(start_day) FROM visit WHERE patient = death.patient);
      INSERT INTO invalid SELECT patient, 'OTHER', 'patient ' || patient || ': partOf of the visit ' || id || ' names a void or deleted one'
        FROM visit WHERE parent <> '' AND parent IN void_visit;
      CREATE TABLE inpatient AS
        SELECT patient FROM visit UNION SELECT patient FROM invalid WHERE kind = 'INPATIENT_VISIT';
      DELETE FROM invalid WHERE patient NOT IN inpatient;
      """;

  private static final String DECEASED =
      """
      (SELECT patient FROM death WHERE patient IN inpatient
        UNION SELECT patient FROM visit WHERE discharge = 'DIED'
        UNION SELECT patient FROM invalid WHERE kind = 'DEATH')
      """;

  private static final int MAX_REPORTED_ERROR_COUNT = 20;

  private final String name;
  private final ScratchDatabase database;
  private final Consumer<String> messages;

  FactChecks(String name, ScratchDatabase database, Consumer<String> messages) {
    this.name = name;
    this.database = database;
    this.messages = messages;
  }

  /** Such a patient's later visits are outside the export. Precedes the merging of patients. */
  void skipPatientsWithAbsentReplacement() throws IOException {
    database.executeScript(
        """
        INSERT INTO invalid SELECT patient, 'OTHER', 'patient ' || patient || ': Patient.link names a replacement that is not in the export'
          FROM alias WHERE target NOT IN (SELECT patient FROM person) AND target NOT IN (SELECT patient FROM visit)
        """);
  }

  /** Throws if no row may be written. Returns the lines that count what is skipped. */
  List<String> checkFacts(boolean allowsAbsentReferences) throws IOException {
    String isUnlisted =
        " WHERE patient NOT IN (SELECT patient FROM person)"
            + " AND patient NOT IN (SELECT patient FROM invalid)";
    long unlistedCount = countPatients("visit" + isUnlisted);
    if (unlistedCount > 0) {
      throw new InvalidRecordsException(
          name,
          "the export is incomplete: it has visits of %d patients whom it does not list"
              .formatted(unlistedCount));
    }
    long unlistedDeathCount = countPatients("death" + isUnlisted);
    long absentVisitCount =
        database.queryNumber(
            """
            SELECT count(DISTINCT visit) FROM (SELECT DISTINCT patient, visit FROM code
              UNION ALL SELECT patient, parent FROM visit) WHERE visit NOT IN ('', '0') AND visit NOT IN visit_id
            """);
    List<String> lines = new ArrayList<>(checkInvalidPatients());
    lines.addAll(
        checkAbsentReferences(
            name,
            allowsAbsentReferences,
            absentVisitCount,
            "visits that a diagnosis, a procedure or partOf refers to"));
    lines.addAll(
        checkAbsentReferences(
            name, allowsAbsentReferences, unlistedDeathCount, "persons that a death refers to"));
    long unjoinedCount =
        database.queryNumber(
            """
            SELECT count(*) FROM code INDEXED BY code_visit WHERE visit = ''
              AND (resource IS NULL OR resource NOT IN (SELECT resource FROM link))
            """);
    if (unjoinedCount > 0) {
      lines.add("Ignored %d diagnoses and procedures that name no visit.".formatted(unjoinedCount));
    }
    return lines;
  }

  /** Returns the line that counts the absent {@code targets}, if there are any. */
  static List<String> checkAbsentReferences(
      String name, boolean isAllowed, long absentCount, String targets)
      throws InvalidRecordsException {
    if (absentCount > 0 && !isAllowed) {
      throw new InvalidRecordsException(
          name,
          "the export is incomplete: it lacks %d %s; %s"
              .formatted(absentCount, targets, ABSENT_REFERENCES_ADVICE));
    }
    return absentCount == 0
        ? List.of()
        : List.of("The export lacks %d %s.".formatted(absentCount, targets));
  }

  long countPatients(String rows) throws IOException {
    return database.queryNumber("SELECT count(DISTINCT patient) FROM " + rows);
  }

  /** The dead have a limit of their own, since skipping them removes the outcome. */
  private List<String> checkInvalidPatients() throws IOException {
    database.executeScript(CONTRADICTIONS);
    List<String> causes =
        database.executeQuery(
            "SELECT DISTINCT message FROM invalid ORDER BY patient NOT IN %s, rowid LIMIT %d"
                .formatted(DECEASED, MAX_REPORTED_ERROR_COUNT),
            rows -> {
              List<String> texts = new ArrayList<>();
              while (rows.next()) {
                texts.add(rows.getString(1));
              }
              return texts;
            });
    causes.forEach(messages);
    long invalidCount = countPatients("invalid");
    if (invalidCount == 0) {
      return List.of();
    }
    requireFewInvalid("patients", invalidCount, countPatients("inpatient"));
    long deceasedCount = countPatients(DECEASED);
    requireFewInvalid(
        "deceased patients", countPatients("invalid WHERE patient IN " + DECEASED), deceasedCount);
    return List.of("Skipped %d patients with an invalid value.".formatted(invalidCount));
  }

  private void requireFewInvalid(String group, long invalidCount, long totalCount)
      throws InvalidRecordsException {
    if ((invalidCount > 5 || invalidCount == totalCount) && invalidCount * 10 > totalCount) {
      throw new InvalidRecordsException(
          name, "%d of %d %s have an invalid value".formatted(invalidCount, totalCount, group));
    }
  }
}
