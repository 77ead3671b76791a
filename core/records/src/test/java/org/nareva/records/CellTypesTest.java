package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.records.TableImport.Target;

/**
 * A cell gets its value, or a message with the column and the cause. It never gets another value.
 */
class CellTypesTest {
  private static final RecordsInput PARQUET =
      new RecordsInput.File(Path.of("src/test/resources/types.parquet"));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          duration_s    ~ NUMBER    ~ columns.duration_s.duration_unit = "days"     ~ 3.0/1.5
          duration_ms   ~ NUMBER    ~ columns.duration_ms.duration_unit = "hours"   ~ 72.0/36.0
          duration_us   ~ NUMBER    ~ columns.duration_us.duration_unit = "days"    ~ 3.0/1.5
          duration_ns   ~ NUMBER    ~ columns.duration_ns.duration_unit = "minutes" ~ 4320.0/2160.0
          lists         ~ CODE_LIST ~                                               ~ I10 E11 N18/
          unsigned.list ~ CODE_LIST ~                                               ~ 3000000000/
          time          ~ CATEGORY  ~                          ~ 2024-01-01T00:00+01:00/2024-01-01T00:00+01:00
          text          ~ NUMBER    ~ decimal_separator = "."  ~ 1234.0/850
          text          ~ NUMBER    ~ decimal_separator = ","  ~ 1.234/850
          fraction      ~ NUMBER    ~                          ~ 1.234/850
          fraction      ~ NUMBER    ~ decimal_separator = ","  ~ 1.234/850
          double_id     ~ NUMBER    ~                          ~ 2.76E17/9.00719925474099E15
          """)
  void readsAParquetValue(String column, ColumnType type, String declaration, String expected)
      throws IOException {
    for (ReadMode mode : ReadMode.values()) {
      assertThat(listCells(importColumn(PARQUET, column, type, declaration, mode)))
          .containsExactly(expected.split("/", -1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "duration_us, NUMBER, columns.duration_us.duration_unit = ",
    "duration_list, CODE_LIST, no unambiguous text",
    "struct, CATEGORY, structs or maps",
    "structs, CODE_LIST, structs or maps",
    "map, CODE_LIST, structs or maps",
    "interval, CATEGORY, structs or maps",
    "period, NUMBER, pandas period",
    "period, CATEGORY, pandas period",
    "lists, NUMBER, it holds lists"
  })
  void unreadableTypeRefusesACommandAndIsMissingInATask(
      String column, ColumnType type, String expected) throws IOException {
    assertThatThrownBy(() -> importColumn(PARQUET, column, type, null, ReadMode.ATTENDED))
        .hasMessageContainingAll("column \"" + column + "\"", expected);

    Snapshot snapshot = importColumn(PARQUET, column, type, null, ReadMode.UNATTENDED);
    assertThat(listCells(snapshot)).containsExactly("", "");
    assertThat(snapshot.manifest().problem()).contains("2 cells were read as missing", expected);
  }

  @ParameterizedTest
  @CsvSource({
    "double_id, PATIENT_ID, 9007199254740991, may be rounded",
    "float_id, PATIENT_ID, 16777215, may be rounded",
    "double_id, CATEGORY, 9007199254740991, may be rounded",
    "float_id, CODE_LIST, 16777215, may be rounded",
    "digest, PATIENT_ID, a1, hexadecimal"
  })
  void skipsAParquetValueThatHasNoExactText(
      String column, ColumnType type, String expectedCell, String expectedCause)
      throws IOException {
    Snapshot snapshot = importColumn(PARQUET, column, type, null, ReadMode.ATTENDED);

    assertThat(listCells(snapshot)).containsExactly(expectedCell);
    assertThat(snapshot.manifest().warnings()).singleElement().asString().contains(expectedCause);
  }

  @Test
  void timestampKeepsAnAbbreviatedTimeZone() {
    var field = new ParquetField(FieldType.VALUE, false, null, "EST");

    assertThat(field.convertValue(Instant.EPOCH)).hasToString("1969-12-31T19:00-05:00");
  }

  @Test
  void ownTrainerGetsNoColumnOfAnUnreadableType() throws IOException {
    Snapshot snapshot =
        importTarget(
            PARQUET, new Target.OwnTrainer("mrn", List.of(), null), null, ReadMode.ATTENDED);

    assertThat(snapshot.manifest().columns())
        .containsKeys("duration_us", "lists")
        .doesNotContainKeys("struct", "structs", "map", "period", "interval", "duration_list");
    assertThat(TableImportTest.readRows(snapshot).getFirst())
        .contains("PT72H,PT72H,PT72H,PT72H,I10 E11 N18");
    assertThat(snapshot.manifest().warnings()).anyMatch(each -> each.contains("\"period\""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          PATIENT_ID ~ 9007199254740994.0      ~ may be rounded
          PATIENT_ID ~ -7.123456789012346e+18  ~ may be rounded
          PATIENT_ID ~ 2.7600000000000003E17   ~ may be rounded
          CATEGORY   ~ 1.23457E+11             ~ may be rounded
          CODE_LIST  ~ I10 9007199254740994.0  ~ may be rounded
          CATEGORY   ~ {'code': 'icu'}         ~ structs or maps
          CODE_LIST  ~ [{"code": "I10"}]       ~ structs or maps
          NUMBER     ~ 3 days 12:00:00         ~ columns.x.duration_unit =
          """)
  void namesTheCauseOfATextThatIsNoValue(ColumnType type, String cell, String expected)
      throws IOException {
    RecordsInput input = writeColumn(',', List.of("7", cell));

    for (ReadMode mode : ReadMode.values()) {
      Snapshot snapshot = importColumn(input, "x", type, null, mode);
      boolean isMissing = mode == ReadMode.UNATTENDED && type != ColumnType.PATIENT_ID;
      assertThat(listCells(snapshot)).isEqualTo(isMissing ? List.of("7", "") : List.of("7"));
      assertThat(snapshot.manifest().warnings()).anyMatch(each -> each.contains(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1E20", "1e+05", "3.800427900000000000e+07", "900719925474099.0", "{I10}", "A+"})
  void readsACodeThatOnlyResemblesARoundedNumber(String cell) throws IOException {
    RecordsInput input = writeColumn(',', List.of(cell));

    assertThat(listCells(importColumn(input, "x", ColumnType.CODE_LIST, null, ReadMode.ATTENDED)))
        .containsExactly(cell);
  }

  @Test
  void readsAPrintedDurationInItsDeclaredUnit() throws IOException {
    List<String> cells =
        List.of("3 days", "1 day, 12:00:00", "-1 days +18:00:00", "-06:00:00", "PT12H", "2");
    String declaration = "columns.x.duration_unit = 'days'";

    assertThat(listCells(importNumbers(',', cells, declaration, ReadMode.ATTENDED)))
        .containsExactly("3.0", "1.5", "-0.25", "-0.25", "0.5", "2");
  }

  /** A case lists its cells with their counts. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          999*2 14*98              ~ columns.x.missing = [999]   ~ columns.x.max = 999
          999.0                    ~ columns.x.missing = [999]   ~ columns.x.max = 999
          -9999*2 14*98            ~ columns.x.missing = [-9999] ~ columns.x.min = -9999
          999.9*2 14*98            ~ columns.x.missing = [999.9] ~ columns.x.max = 999.9
          99*5 14*50 13*45         ~ columns.x.missing = [99]    ~ columns.x.max = 99
          99*30 98*2 97*2 60*66    ~ columns.x.missing = [99]    ~ columns.x.max = 99
          -9*5 0*50 1*45           ~ columns.x.missing = [-9]    ~ columns.x.min = -9
          9*5 1*30 2*30 3*35       ~ columns.x.missing = [9]     ~ columns.x.max = 9
          999*30 1200 14*69        ~ columns.x.missing = [999]   ~ columns.x.max = 1200
          """)
  void refusesFrequentNinesUntilTheyAreDeclared(String counts, String asMissing, String asValue)
      throws IOException {
    List<String> cells = expandCells(counts);

    assertThatThrownBy(() -> importNumbers(',', cells, null, ReadMode.ATTENDED))
        .hasMessageContainingAll("column \"x\"", asMissing, asValue.split(" ", -1)[0]);
    assertThat(importNumbers(',', cells, null, ReadMode.UNATTENDED).manifest().problem())
        .contains(asMissing);
    assertThat(listCells(importNumbers(',', cells, asMissing, ReadMode.ATTENDED)))
        .startsWith("")
        .hasSameSizeAs(cells);
    for (ReadMode mode : ReadMode.values()) {
      assertThat(listCells(importNumbers(',', cells, asValue, mode))).isEqualTo(cells);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "999 14*99",
        "99",
        "9*50 2*50",
        "99*40 98*30 97*30",
        "9*50 8*10 7*10",
        "99.9*6 99.8*5 99.6*4",
        "999 1200 14",
        ">999*50 14*50",
        "0.999*50 0.5*50",
        "1.234*50 2.5 850",
        "1.015 0.998"
      })
  void importsOrdinaryNumbersWithoutADeclaration(String counts) throws IOException {
    Snapshot snapshot = importNumbers(',', expandCells(counts), null, ReadMode.ATTENDED);

    assertThat(listCells(snapshot)).hasSameSizeAs(expandCells(counts)).doesNotContain("");
    assertThat(snapshot.manifest().warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void taskReadsUndeclaredNinesAsMissingWhateverTheirShare(int count) throws IOException {
    List<String> cells = expandCells("999*" + count + " 14*200");

    Snapshot snapshot = importNumbers(',', cells, null, ReadMode.UNATTENDED);

    assertThat(listCells(snapshot)).isEqualTo(expandCells("*" + count + " 14*200"));
    assertThat(snapshot.manifest().problem()).contains("columns.x.missing = [999]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      value = {"; ~ 1,234 ~ . ~ ,", ", ~ 1.234 ~ , ~ ."})
  void refusesAColumnWhoseEveryFractionMayBeThousands(
      char separator, String cell, String forThousands, String forFraction) throws IOException {
    List<String> cells = List.of(cell, "850");
    String thousands = "decimal_separator = \"" + forThousands + "\"";
    String fraction = "decimal_separator = \"" + forFraction + "\"";

    assertThatThrownBy(() -> importNumbers(separator, cells, null, ReadMode.ATTENDED))
        .hasMessageContainingAll("column \"x\"", thousands + " for 1234", fraction + " for a");
    assertThat(listCells(importNumbers(separator, cells, thousands, ReadMode.ATTENDED)))
        .containsExactly("1234.0", "850");
    assertThat(listCells(importNumbers(separator, cells, fraction, ReadMode.ATTENDED)))
        .containsExactly("1.234", "850");
  }

  @Test
  void taskReadsAColumnAsTheCommandThatAcceptedIt() throws IOException {
    List<String> cells = expandCells("999 1,234 2,5 14*200");
    RecordSchema schema = RecordSchema.create("label", null, null, null, List.of("x"), null);
    Map<ReadMode, List<String>> expectedByMode =
        Map.of(
            ReadMode.ATTENDED, List.of("999", "1.234", "2.5"),
            ReadMode.UNATTENDED, List.of("", "", "2.5"));

    for (ReadMode mode : ReadMode.values()) {
      var request =
          new StoredExport.Request(
              directory.resolve("absent"), schema, null, mode, null, List.of());
      StoredExport export =
          StoredExport.storeTable(
              writeColumn(';', cells),
              new Target.BuiltIn(schema, /* isByPatient= */ false),
              request,
              Files.createTempDirectory(directory, "export"));
      Snapshot snapshot = importColumn(export, "x", ColumnType.NUMBER, null, ReadMode.UNATTENDED);

      assertThat(listCells(snapshot).subList(0, 3)).isEqualTo(expectedByMode.get(mode));
      assertThat(snapshot.manifest().problem() == null).isEqualTo(mode == ReadMode.ATTENDED);
    }
  }

  @Test
  void plainNumberIsTheNearestDouble() {
    var random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      long digits = random.nextLong() % Math.powExact(10L, 1 + random.nextInt(15));
      String cell = BigDecimal.valueOf(digits, random.nextInt(14)).toPlainString();

      assertThat(NumberColumns.parseCanonical(cell)).as(cell).isEqualTo(Double.parseDouble(cell));
    }
  }

  @Test
  void ownModelIsScoredOnTheNumbersThatItsTrainerGets() throws IOException {
    RecordSchema schema =
        RecordSchema.fromJson("label", null, null, null, List.of("x"), null, null, 5, "mrn", null)
            .selectFeatures(List.of(), new EvaluationSettings(1, Map.of()));
    var target = new Target.Evaluation(schema, "mrn");

    Snapshot snapshot =
        importTarget(writeColumn(';', List.of("4,9 H")), target, null, ReadMode.UNATTENDED);

    assertThat(TableImportTest.readRows(snapshot)).containsExactly("1,1,0,4.9");
  }

  @Test
  void readsSqliteWithoutWriting() throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("clinic.db");
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      statement.execute("CREATE TABLE stays (mrn INTEGER, x REAL, label INTEGER)");
      statement.execute("INSERT INTO stays VALUES (1, NULL, 1), (2, 1.234, 0), (3, 850, 0)");
    }

    assertThat(listCells(importQuery(url, "SELECT * FROM stays")))
        .containsExactly("", "1.234", "850");
    assertThatThrownBy(() -> importQuery(url, "DELETE FROM stays RETURNING *"))
        .hasMessageContaining("readonly");
    assertThatThrownBy(() -> importQuery(url + "x", "SELECT 1")).hasMessageContaining("open");
    assertThat(directory.resolve("clinic.dbx")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:oracle:thin:site/secret@db:1521:clinic",
        "jdbc:oracle:thin:site/secret@//db:1521/clinic",
        "jdbc:oracle:oci:site/\"se@cret\"@clinic",
        "jdbc:mysql://site:secret@db",
        "jdbc:sqlserver://db;Password = secret"
      })
  void refusesAUrlWithAPasswordWithoutQuotingIt(String url) {
    assertThatThrownBy(() -> new RecordsInput.Query(url, "", null, null))
        .hasMessageContaining("--password-file")
        .hasMessageNotContaining("cret");
  }

  private static List<String> expandCells(String counts) {
    List<String> cells = new ArrayList<>();
    for (String item : counts.split(" ", -1)) {
      String[] parts = item.split("\\*", -1);
      cells.addAll(
          Collections.nCopies(parts.length == 1 ? 1 : Integer.parseInt(parts[1]), parts[0]));
    }
    return cells;
  }

  private static List<String> listCells(Snapshot snapshot) throws IOException {
    return TableImportTest.readRows(snapshot).stream().map(row -> row.split(",", -1)[1]).toList();
  }

  private Snapshot importQuery(String url, String sql) throws IOException {
    var query = new RecordsInput.Query(url, sql, null, null);
    return importColumn(query, "x", ColumnType.NUMBER, null, ReadMode.ATTENDED);
  }

  private Snapshot importNumbers(
      char separator, List<String> cells, String declaration, ReadMode mode) throws IOException {
    return importColumn(writeColumn(separator, cells), "x", ColumnType.NUMBER, declaration, mode);
  }

  private RecordsInput writeColumn(char separator, List<String> cells) throws IOException {
    var text = new StringBuilder("mrn" + separator + "label" + separator + "x\n");
    for (String cell : cells) {
      text.append("1%s0%s\"%s\"\n".formatted(separator, separator, cell.replace("\"", "\"\"")));
    }
    return new RecordsInput.File(Files.writeString(directory.resolve("export"), text));
  }

  /** {@code column} is the snapshot's second. */
  private Snapshot importColumn(
      RecordsInput input, String column, ColumnType type, String declaration, ReadMode mode)
      throws IOException {
    List<String> selected = List.of(column);
    Target target =
        type == ColumnType.PATIENT_ID
            ? new Target.Query(new QueryColumns(Map.of(), List.of()), column)
            : new Target.BuiltIn(
                RecordSchema.create(
                    "label",
                    null,
                    null,
                    type == ColumnType.CATEGORY ? selected : null,
                    type == ColumnType.NUMBER ? selected : null,
                    type == ColumnType.CODE_LIST ? selected : null),
                /* isByPatient= */ false);
    return importTarget(input, target, declaration, mode);
  }

  private Snapshot importTarget(
      RecordsInput input, Target target, String declaration, ReadMode mode) throws IOException {
    Path file = directory.resolve(Declaration.FILE_NAME);
    return TableImport.importTable(
            input,
            Declaration.read(Files.writeString(file, declaration == null ? "" : declaration)),
            target,
            mode,
            Files.createTempDirectory(directory, "snapshot"),
            _ -> {})
        .snapshot();
  }
}
