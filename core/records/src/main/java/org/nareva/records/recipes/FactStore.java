package org.nareva.records.recipes;

import java.io.Closeable;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.records.CodeLists;
import org.nareva.records.InvalidRecordsException;

/**
 * Joins an export's facts by patient, on disk, so that the heap holds one patient at a time. Facts
 * may come in any order, and more than once. Not thread-safe.
 */
final class FactStore implements Closeable {
  enum CodeKind {
    DIAGNOSIS,
    PROCEDURE
  }

  /** What an invalid value belongs to. */
  enum FactKind {
    INPATIENT_VISIT,
    DEATH,
    OTHER
  }

  private static final int PROGRESS_INTERVAL = 1_000_000;
  private static final int MAX_ALIAS_DEPTH = 16;

  /** The tables whose rows move to the patient that replaces theirs. */
  private static final List<String> MERGED_TABLES =
      List.of("death", "invalid", "emergency", "visit", "code", "link");

  private static final String SCHEMA =
      """
      CREATE TABLE person (patient TEXT, birth_year INT, sex TEXT);
      CREATE TABLE deleted (patient TEXT);
      CREATE TABLE death (patient TEXT, earliest_day INT, latest_day INT);
      CREATE TABLE alias (patient TEXT, target TEXT);
      CREATE TABLE outdated_alias (patient TEXT, target TEXT);
      CREATE TABLE void_visit (id TEXT);
      CREATE TABLE invalid (patient TEXT, kind TEXT, message TEXT);
      CREATE TABLE emergency (patient TEXT, start_day INT, end_day INT);
      CREATE TABLE visit (patient TEXT, id TEXT, parent TEXT, start_day INT, end_day INT, is_elective INT, discharge TEXT);
      CREATE TABLE visit_id (id TEXT);
      CREATE TABLE code (patient TEXT, visit TEXT, kind TEXT, code TEXT, resource TEXT);
      CREATE TABLE link (patient TEXT, visit TEXT, resource TEXT);
      """;

  private static final String INDICES =
      """
      CREATE INDEX link_resource ON link (resource);
      INSERT INTO code SELECT patient, link.visit, kind, code, NULL
        FROM code CROSS JOIN link USING (patient, resource);
      CREATE INDEX code_visit ON code (patient, visit, kind, code);
      CREATE INDEX visit_patient ON visit (patient, id);
      CREATE INDEX visit_id_id ON visit_id (id);
      CREATE INDEX person_patient ON person (patient, birth_year, sex);
      CREATE INDEX death_patient ON death (patient, latest_day, earliest_day);
      CREATE INDEX invalid_patient ON invalid (patient);
      CREATE INDEX emergency_patient ON emergency (patient, start_day, end_day);
      """;

  private static final String VISITS =
      """
      SELECT patient, id, parent, start_day, end_day, is_elective, discharge,
        (SELECT group_concat(code, ' ') FROM code
          WHERE patient = visit.patient AND visit = id AND kind = 'DIAGNOSIS'),
        (SELECT group_concat(code, ' ') FROM code
          WHERE patient = visit.patient AND visit = id AND kind = 'PROCEDURE')
      FROM visit WHERE patient NOT IN (SELECT patient FROM invalid) ORDER BY patient
      """;

  private static final String PERSON =
      """
      SELECT min(birth_year), max(sex),
        (SELECT earliest_day || ' ' || latest_day FROM death WHERE patient = ?1
          ORDER BY latest_day, earliest_day DESC LIMIT 1),
        (SELECT group_concat(days) FROM (SELECT start_day || ' ' || max(end_day) AS days
          FROM emergency WHERE patient = ?1 GROUP BY start_day))
      FROM person WHERE patient = ?1
      """;

  private final String name;
  private final Consumer<String> messages;
  private final ScratchDatabase database;
  private final FactChecks checks;
  private long factCount;
  private long factHash;
  private long emptyCodeCount;

  FactStore(String name, Consumer<String> messages) throws IOException {
    this.name = name;
    this.messages = messages;
    database = new ScratchDatabase(SCHEMA);
    checks = new FactChecks(name, database, messages);
  }

  void addPerson(String patient, @Nullable Integer birthYear, Sex sex) throws IOException {
    insertRow("person", patient, birthYear, sex.cell);
  }

  /** States that the source has deleted the patient, so that no remaining fact counts. */
  void addDeletedPerson(String patient) throws IOException {
    insertRow("deleted", patient);
  }

  void addDeath(String patient, Death death) throws IOException {
    insertRow("death", patient, death.earliestDay(), death.latestDay());
  }

  /** States that {@code patient} is a duplicate record of {@code target}. */
  void addAlias(String patient, String target) throws IOException {
    insertRow("alias", patient, target);
  }

  /** States an alias of an outdated version, which applies only if {@code patient} is deleted. */
  void addOutdatedAlias(String patient, String target) throws IOException {
    insertRow("outdated_alias", patient, target);
  }

  /** States that the visit is deleted, or did not happen. */
  void addVoidVisit(String id) throws IOException {
    insertRow("void_visit", id);
  }

  void addEmergency(String patient, int startDay, int endDay) throws IOException {
    insertRow("emergency", patient, startDay, endDay);
  }

  /** Ignores the codes of {@code visit}. */
  void addVisit(String patient, Visit visit) throws IOException {
    insertRow(
        "visit",
        patient,
        visit.id(),
        visit.parentId(),
        visit.startDay(),
        visit.endDay(),
        visit.isElective(),
        visit.discharge().name());
  }

  /** States that the export has the visit, of whatever kind and status. */
  void addVisitId(String id) throws IOException {
    insertRow("visit_id", id);
  }

  /**
   * The code belongs to {@code visit}, and to each that is linked to {@code resource}, if that is a
   * visit of {@code patient}.
   */
  void addCode(String patient, String visit, CodeKind kind, String code, @Nullable String resource)
      throws IOException {
    String escaped = CodeLists.escapeCode(code);
    emptyCodeCount += escaped.isEmpty() ? 1 : 0;
    // An empty code still shows that its visit exists.
    insertRow("code", patient, visit, kind.name(), escaped.isEmpty() ? null : escaped, resource);
  }

  void addLink(String patient, String visit, String resource) throws IOException {
    insertRow("link", patient, visit, resource);
  }

  /** Skips the whole patient, since one missing visit could change another's label. */
  void skipPatient(
      String patient, FactKind kind, String source, long line, InvalidFactException cause)
      throws IOException {
    database.insertRow(
        "invalid",
        patient,
        kind.name(),
        "%s: line %d: %s".formatted(source, line, cause.getMessage()));
  }

  /** Returns a hash of the facts that were added since the previous call. */
  long takeFactHash() {
    long hash = factHash;
    factHash = 0;
    return hash;
  }

  /** Deletes every fact. */
  void clearFacts() throws IOException {
    for (List<String> tables :
        List.of(
            MERGED_TABLES,
            List.of("person", "deleted", "alias", "outdated_alias", "visit_id", "void_visit"))) {
      for (String table : tables) {
        database.executeScript("DELETE FROM " + table);
      }
    }
    emptyCodeCount = 0;
  }

  /** A recipe may keep tables of its own here. */
  ScratchDatabase getDatabase() {
    return database;
  }

  /**
   * Passes on each valid patient with an inpatient visit. No fact may be added afterwards.
   *
   * @return the lines that count the skipped patients and the unused codes
   */
  List<String> visitPatients(boolean allowsAbsentReferences, Consumer<Patient> consumer)
      throws IOException {
    database.executeScript(
        "INSERT INTO alias SELECT * FROM outdated_alias WHERE patient IN deleted");
    checks.skipPatientsWithAbsentReplacement();
    resolveAliases();
    for (String table : MERGED_TABLES) {
      database.executeScript("DELETE FROM %s WHERE patient IN deleted".formatted(table));
    }
    database.executeScript(INDICES);
    List<String> lines = new ArrayList<>(checks.checkFacts(allowsAbsentReferences));
    if (emptyCodeCount > 0) {
      lines.add("Ignored %d diagnoses and procedures without a code.".formatted(emptyCodeCount));
    }
    database.executeQuery(VISITS, rows -> readPatients(rows, consumer));
    return lines;
  }

  @Override
  public void close() throws IOException {
    database.close();
  }

  private void resolveAliases() throws IOException {
    database.executeScript("CREATE INDEX alias_patient ON alias (patient)");
    if (database.queryNumber("SELECT count(*) FROM alias") == 0) {
      return;
    }
    for (String table : MERGED_TABLES) {
      String rows = " WHERE patient IN (SELECT patient FROM alias)";
      for (int depth = 0; checks.countPatients(table + rows) > 0; depth++) {
        if (depth == MAX_ALIAS_DEPTH) {
          throw new InvalidRecordsException(name, "the replaced-by links of patients form a cycle");
        }
        database.executeScript(
            "UPDATE %1$s SET patient = (SELECT min(target) FROM alias WHERE patient = %1$s.patient)"
                    .formatted(table)
                + rows);
      }
    }
  }

  /** Returns the count of patients. */
  private long readPatients(ResultSet rows, Consumer<Patient> consumer) throws SQLException {
    long patientCount = 0;
    try (PreparedStatement personQuery = database.prepareStatement(PERSON)) {
      for (boolean hasRow = rows.next(); hasRow; patientCount++) {
        String patient = rows.getString(1);
        List<Visit> visits = new ArrayList<>();
        for (; hasRow && rows.getString(1).equals(patient); hasRow = rows.next()) {
          visits.add(
              new Visit(
                  rows.getString(2),
                  rows.getString(3),
                  rows.getInt(4),
                  (Integer) rows.getObject(5),
                  rows.getBoolean(6),
                  Visit.Discharge.valueOf(rows.getString(7)),
                  splitList(rows.getString(8), " "),
                  splitList(rows.getString(9), " ")));
        }
        consumer.accept(readPatient(personQuery, patient, visits));
      }
    }
    return patientCount;
  }

  private static Patient readPatient(PreparedStatement query, String id, List<Visit> visits)
      throws SQLException {
    query.setString(1, id);
    try (ResultSet row = query.executeQuery()) {
      row.next();
      List<Integer> deathDays = parseDays(row.getString(3));
      return new Patient(
          id,
          (Integer) row.getObject(1),
          row.getString(2),
          deathDays.isEmpty() ? null : new Death(deathDays.getFirst(), deathDays.getLast()),
          visits,
          splitList(row.getString(4), ",").stream()
              .map(FactStore::parseDays)
              .map(days -> new Patient.Emergency(days.getFirst(), days.getLast()))
              .toList());
    }
  }

  private static List<Integer> parseDays(@Nullable String days) {
    return splitList(days, " ").stream().map(Integer::valueOf).toList();
  }

  private static List<String> splitList(@Nullable String items, String separator) {
    return items == null ? List.of() : List.of(items.split(separator, -1));
  }

  private void insertRow(String table, @Nullable Object... values) throws IOException {
    database.insertRow(table, values);
    for (Object value : values) {
      factHash = (factHash + Objects.hashCode(value) + 1) * 0x9E3779B97F4A7C15L;
    }
    if (++factCount % PROGRESS_INTERVAL == 0) {
      messages.accept(factCount + " rows read");
    }
  }
}
