package org.nareva.records.recipes;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nareva.records.InvalidRecordsException;

/**
 * Joins an export's facts by patient, in an unlinked SQLite file, so that the heap holds one
 * patient at a time. Facts may come in any order, and more than once. Not thread-safe.
 */
final class FactStore implements Closeable {
  enum CodeKind {
    DIAGNOSIS,
    PROCEDURE
  }

  private static final int BATCH_SIZE = 4096;
  private static final int PROGRESS_INTERVAL = 1_000_000;
  private static final int MAX_REPORTED_ERROR_COUNT = 20;
  private static final int MAX_ALIAS_DEPTH = 16;

  /** The import splits a code list at these characters. */
  private static final Pattern CODE_SEPARATORS = Pattern.compile("[\\s,;|]+");

  private static final String SCHEMA =
      """
      PRAGMA journal_mode = OFF;
      PRAGMA cache_size = -65536;
      CREATE TABLE person (patient TEXT, birth_year INT, sex TEXT);
      CREATE TABLE death (patient TEXT, day INT);
      CREATE TABLE alias (patient TEXT, target TEXT);
      CREATE TABLE invalid (patient TEXT);
      CREATE TABLE emergency (patient TEXT, day INT);
      CREATE TABLE visit (patient TEXT, id TEXT, start_day INT, end_day INT, is_elective INT, discharge TEXT);
      CREATE TABLE code (patient TEXT, visit TEXT, kind TEXT, code TEXT, resource TEXT);
      CREATE TABLE link (patient TEXT, visit TEXT, resource TEXT);
      """;

  private static final String INDICES =
      """
      CREATE INDEX link_resource ON link (resource);
      INSERT INTO code SELECT patient, link.visit, kind, code, NULL
        FROM code CROSS JOIN link USING (patient, resource);
      CREATE INDEX code_visit ON code (patient, visit, kind, code);
      CREATE INDEX person_patient ON person (patient, birth_year, sex);
      CREATE INDEX death_patient ON death (patient, day);
      CREATE INDEX invalid_patient ON invalid (patient);
      CREATE INDEX emergency_patient ON emergency (patient, day);
      """;

  private static final String VISITS =
      """
      SELECT patient, id, start_day, end_day, is_elective, discharge,
        (SELECT group_concat(code, ' ') FROM code
          WHERE patient = visit.patient AND visit = id AND kind = 'DIAGNOSIS'),
        (SELECT group_concat(code, ' ') FROM code
          WHERE patient = visit.patient AND visit = id AND kind = 'PROCEDURE')
      FROM visit WHERE patient NOT IN invalid ORDER BY patient
      """;

  private static final String PERSON =
      """
      SELECT min(birth_year), max(sex), ?1 IN (SELECT patient FROM death),
        (SELECT min(day) FROM death WHERE patient = ?1),
        (SELECT group_concat(DISTINCT day) FROM emergency WHERE patient = ?1)
      FROM person WHERE patient = ?1
      """;

  private final String name;
  private final Consumer<String> messages;
  private final Connection connection;
  private final Map<String, PreparedStatement> insertsByTable = new HashMap<>();
  private long factCount;
  private long errorCount;

  FactStore(String name, Consumer<String> messages) throws IOException {
    this.name = name;
    this.messages = messages;
    try {
      connection = DriverManager.getConnection("jdbc:sqlite:");
      executeScript(SCHEMA);
      connection.setAutoCommit(false);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  void addPerson(String patient, @Nullable Integer birthYear, String sex) throws IOException {
    insertRow("person", patient, birthYear, sex);
  }

  void addDeath(String patient, @Nullable Integer day) throws IOException {
    insertRow("death", patient, day);
  }

  /** States that {@code patient} is a duplicate record of {@code target}. */
  void addAlias(String patient, String target) throws IOException {
    insertRow("alias", patient, target);
  }

  void addEmergency(String patient, int day) throws IOException {
    insertRow("emergency", patient, day);
  }

  void addVisit(
      String patient,
      String id,
      int startDay,
      @Nullable Integer endDay,
      boolean isElective,
      Visit.Discharge discharge)
      throws IOException, InvalidFactException {
    if (id.isEmpty()) {
      throw new InvalidFactException("the visit has no id");
    }
    if (endDay != null && endDay < startDay) {
      throw new InvalidFactException("the visit ends before it begins");
    }
    insertRow("visit", patient, id, startDay, endDay, isElective, discharge.name());
  }

  /**
   * The code belongs to {@code visit}, and to each that is linked to {@code resource}, if that is a
   * visit of {@code patient}.
   */
  void addCode(String patient, String visit, CodeKind kind, String code, @Nullable String resource)
      throws IOException {
    if (!code.isEmpty()) {
      insertRow(
          "code",
          patient,
          visit,
          kind.name(),
          CODE_SEPARATORS.matcher(code).replaceAll("_"),
          resource);
    }
  }

  void addLink(String patient, String visit, String resource) throws IOException {
    insertRow("link", patient, visit, resource);
  }

  /** Skips the whole patient, since one missing visit could change another's label. */
  void skipPatient(String patient, String source, long line, InvalidFactException cause)
      throws IOException {
    if (++errorCount <= MAX_REPORTED_ERROR_COUNT) {
      messages.accept("%s: line %d: %s".formatted(source, line, cause.getMessage()));
    }
    insertRow("invalid", patient);
  }

  /**
   * Passes on each patient with an inpatient visit. No fact may be added afterwards.
   *
   * @return the count of skipped patients
   */
  long visitPatients(Consumer<Patient> consumer) throws IOException {
    try {
      executeBatches();
      resolveAliases();
      executeScript(INDICES);
      long unknownCount =
          countPatients(
              "visit WHERE patient NOT IN (SELECT patient FROM person) AND patient NOT IN invalid");
      if (unknownCount > 0) {
        throw new InvalidRecordsException(
            name,
            "the export is incomplete: it has visits of %d patients whom it does not list"
                .formatted(unknownCount));
      }
      readPatients(consumer);
      return countPatients("invalid");
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  private void resolveAliases() throws SQLException, IOException {
    executeScript("CREATE INDEX alias_patient ON alias (patient)");
    for (String table : List.of("death", "invalid", "emergency", "visit", "code", "link")) {
      String rows = " WHERE patient IN (SELECT patient FROM alias)";
      for (int depth = 0; countPatients(table + rows) > 0; depth++) {
        if (depth == MAX_ALIAS_DEPTH) {
          throw new InvalidRecordsException(name, "the replaced-by links of patients form a cycle");
        }
        executeScript(
            "UPDATE %1$s SET patient = (SELECT min(target) FROM alias WHERE patient = %1$s.patient)"
                    .formatted(table)
                + rows);
      }
    }
  }

  private void readPatients(Consumer<Patient> consumer) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(VISITS);
        PreparedStatement personQuery = connection.prepareStatement(PERSON)) {
      boolean hasRow = rows.next();
      while (hasRow) {
        String patient = rows.getString(1);
        List<Visit> visits = new ArrayList<>();
        for (; hasRow && rows.getString(1).equals(patient); hasRow = rows.next()) {
          visits.add(
              new Visit(
                  rows.getString(2),
                  rows.getInt(3),
                  (Integer) rows.getObject(4),
                  rows.getBoolean(5),
                  Visit.Discharge.valueOf(rows.getString(6)),
                  splitList(rows.getString(7), " "),
                  splitList(rows.getString(8), " ")));
        }
        consumer.accept(readPatient(personQuery, patient, visits));
      }
    }
  }

  private static Patient readPatient(PreparedStatement query, String id, List<Visit> visits)
      throws SQLException {
    query.setString(1, id);
    try (ResultSet row = query.executeQuery()) {
      row.next();
      return new Patient(
          id,
          (Integer) row.getObject(1),
          row.getString(2),
          row.getBoolean(3),
          (Integer) row.getObject(4),
          visits,
          splitList(row.getString(5), ",").stream().map(Integer::valueOf).toList());
    }
  }

  private static List<String> splitList(@Nullable String items, String separator) {
    return items == null ? List.of() : List.of(items.split(separator, -1));
  }

  private long countPatients(String rows) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT count(DISTINCT patient) FROM " + rows)) {
      row.next();
      return row.getLong(1);
    }
  }

  private void insertRow(String table, @Nullable Object... values) throws IOException {
    try {
      PreparedStatement insert = insertsByTable.get(table);
      if (insert == null) {
        insert =
            connection.prepareStatement(
                "INSERT INTO %s VALUES (?%s)".formatted(table, ", ?".repeat(values.length - 1)));
        insertsByTable.put(table, insert);
      }
      for (int index = 0; index < values.length; index++) {
        insert.setObject(index + 1, values[index]);
      }
      insert.addBatch();
      if (++factCount % BATCH_SIZE == 0) {
        executeBatches();
      }
      if (factCount % PROGRESS_INTERVAL == 0) {
        messages.accept(factCount + " rows read");
      }
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  private void executeBatches() throws SQLException {
    for (PreparedStatement insert : insertsByTable.values()) {
      insert.executeBatch();
    }
  }

  private void executeScript(String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(script);
    }
  }

  private static IOException createError(SQLException cause) {
    return new IOException("the temporary database in TMPDIR failed: " + cause.getMessage(), cause);
  }
}
