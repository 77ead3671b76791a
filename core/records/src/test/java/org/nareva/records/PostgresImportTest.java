package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.records.recipes.OmopRecipe;
import org.nareva.records.recipes.RecipesTest;
import org.postgresql.PGConnection;

/** Starts a PostgreSQL server of its own, on the loopback interface. */
class PostgresImportTest {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final String PASSWORD = UUID.randomUUID().toString();

  /** PostgreSQL refuses to run as root. */
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  @TempDir static Path directory;
  private static Path programs;
  private static String url;

  @BeforeAll
  static void startServer() throws Exception {
    assumeTrue(Files.isDirectory(INSTALLATIONS), "PostgreSQL is not installed");
    try (var versions = Files.list(INSTALLATIONS)) {
      programs = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
    Files.writeString(directory.resolve("password"), PASSWORD);
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runProgram("initdb", "-U", "site", "-A", "scram-sha-256", "--pwfile=password", "--no-sync");
    runProgram("pg_ctl", "-l", "log", "-o", "-h 127.0.0.1 -k '' -p " + port, "start");
    url = "jdbc:postgresql://127.0.0.1:%d/postgres".formatted(port);
    try (var connection = DriverManager.getConnection(url, "site", PASSWORD);
        var statement = connection.createStatement()) {
      statement.execute("CREATE TYPE coding AS (code text)");
    }
  }

  @AfterAll
  static void stopServer() throws Exception {
    if (url != null) {
      runProgram("pg_ctl", "-m", "immediate", "stop");
    }
  }

  @Test
  void importsTypedValues() throws IOException {
    String sql =
        """
        SELECT * FROM (VALUES (1::bigint, 'icu', 1.234::real, ARRAY['I10', 'E11.9'], true),
          (12345678901, NULL, NULL, NULL, false)) AS stays (mrn, ward, stay, dx, label)
        """;
    assertThat(TableImportTest.readRows(importQuery(sql, PASSWORD)))
        .isEqualTo(TableImportTest.TYPED_ROWS);
  }

  @Test
  void failsIfTheQueryFailsAfterItsFirstRows() {
    String sql =
        "SELECT n mrn, 'a' ward, 1 / (9000 - n) stay, '' dx, n % 2 AS label FROM generate_series(1, 9999) n";
    assertThatThrownBy(() -> importQuery(sql, PASSWORD)).hasMessageContaining("division by zero");
  }

  @Test
  void rejectsAnArrayInANumericColumn() {
    String sql = "SELECT 1 mrn, 'a' ward, ARRAY[1, 234] stay, '' dx, 1 AS label";
    assertThatThrownBy(() -> importQuery(sql, PASSWORD))
        .hasMessageContaining("column \"stay\": it holds lists");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          276000000000000001::float8 ~ 'a'      ~ 1                ~ ''  ~ may be rounded
          16777217::real             ~ 'a'      ~ 1                ~ ''  ~ may be rounded
          1                          ~ 'a'      ~ interval '3 day' ~ ''  ~ columns.stay.duration_unit
          1                          ~ 'a'      ~ 1234.5::money    ~ ''  ~ column "stay": its type
          1                          ~ ROW('a') ~ 1                ~ ''  ~ column "ward": it holds structs
          1   ~ '{"code": "a"}'::jsonb ~ 1 ~ ''                            ~ column "ward": it holds structs
          1   ~ 'a'                    ~ 1 ~ ARRAY[ROW('I10')]             ~ column "dx": it holds structs
          1   ~ 'a'                    ~ 1 ~ ARRAY[ROW('I10')::coding]     ~ column "dx": it holds structs
          """)
  void namesTheCauseOfAnUnreadableValue(
      String id, String ward, String stay, String codes, String expected) {
    String sql =
        "SELECT %s mrn, %s ward, %s stay, %s dx, 1 AS label".formatted(id, ward, stay, codes);
    assertThatThrownBy(() -> importQuery(sql, PASSWORD)).hasMessageContaining(expected);
  }

  @Test
  void flattensAnArrayBesideAnUnusedAmountOfMoney() throws IOException {
    String sql =
        "SELECT 1 mrn, 'a' ward, 2 stay, ARRAY[['I50', 'E11'], ['N18', 'J44']] dx, 1 AS label, 1234.5::money";
    assertThat(TableImportTest.readRows(importQuery(sql, PASSWORD)))
        .containsExactly("1,a,2,I50 E11 N18 J44,1,1");
  }

  @Test
  void derivesStaysFromOmopTables() throws Exception {
    List<String> tables =
        List.of(
            "person (person_id bigint, gender_concept_id int, year_of_birth int)",
            "death (person_id bigint, death_date date)",
            """
            visit_occurrence (visit_occurrence_id bigint, person_id bigint, visit_concept_id int,
              visit_start_date date, visit_end_date date, visit_source_value text,
              admitted_from_source_value text, discharged_to_concept_id int)""",
            "condition_occurrence (person_id bigint, visit_occurrence_id bigint, condition_source_value text)",
            "procedure_occurrence (person_id bigint, visit_occurrence_id bigint, procedure_source_value text)");
    String cdmUrl = url + "?currentSchema=cdm";
    try (var connection = DriverManager.getConnection(cdmUrl, "site", PASSWORD);
        var statement = connection.createStatement()) {
      statement.execute("CREATE SCHEMA cdm");
      for (String table : tables) {
        statement.execute("CREATE TABLE " + table);
        String name = table.substring(0, table.indexOf(' '));
        try (var rows =
            Files.newBufferedReader(RecipesTest.EXAMPLES.resolve("omop/" + name + ".csv"))) {
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + name + " FROM STDIN CSV HEADER", rows);
        }
      }
    }
    var recipe =
        new OmopRecipe(
            cdmUrl,
            table -> new RecordsInput.Query(cdmUrl, "SELECT * FROM " + table, "site", PASSWORD),
            RecipesTest.createOptions("ELECTIVE"));
    assertThat(RecipesTest.deriveRows(recipe, new ArrayList<>()))
        .isEqualTo(RecipesTest.EXPECTED_ROWS);
  }

  @Test
  void readsAllTablesOfASessionFromOneState() throws Exception {
    var query = new RecordsInput.Query(url, "SELECT count(*) FROM reloaded", "site", PASSWORD);
    try (var connection = DriverManager.getConnection(url, "site", PASSWORD);
        var statement = connection.createStatement();
        var session = new TableSession()) {
      statement.execute("CREATE TABLE reloaded (id int)");
      for (int index = 0; index < 2; index++) {
        try (var table = session.openTable("reloaded", query, List.of())) {
          assertThat(table.readRow().cells()).containsExactly("0");
        }
        statement.execute("INSERT INTO reloaded VALUES (1)");
      }
    }
  }

  @Test
  void readsAnInstantWithItsOffset() throws IOException {
    String sql = "SELECT timestamptz '2024-02-05 00:00+01' AS start_date";
    var query = new RecordsInput.Query(url, sql, "site", PASSWORD);
    try (var table = new TextTable("visits", query, List.of())) {
      assertThat(table.readRow().cells()).containsExactly("2024-02-04T23:00Z");
    }
  }

  @Test
  void cannotWrite() {
    assertThatThrownBy(() -> importQuery("CREATE TABLE stays (mrn int)", PASSWORD))
        .hasMessageContaining("read-only");
  }

  @Test
  void revealsNoPassword() {
    assertThatThrownBy(() -> importQuery("SELECT 1", "wrong-secret"))
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining("wrong-secret");
    assertThatThrownBy(() -> new RecordsInput.Query(url + "?password=secret", "", null, null))
        .hasMessageContaining("--password-file")
        .hasMessageNotContaining("secret");
  }

  private static Snapshot importQuery(String sql, String password) throws IOException {
    return TableImport.importTable(
            new RecordsInput.Query(url, sql, "site", password),
            Declaration.NONE,
            TableImportTest.TARGET,
            ReadMode.ATTENDED,
            Files.createTempDirectory(directory, "snapshot"),
            _ -> {})
        .snapshot();
  }

  private static void runProgram(String name, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.addAll(List.of(programs.resolve(name).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
