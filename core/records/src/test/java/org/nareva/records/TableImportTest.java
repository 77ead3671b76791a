package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.records.TableImport.Target;
import org.opentest4j.MultipleFailuresError;

/** In a case's text, a slash is a line break and H is the usual header. */
class TableImportTest {
  static final RecordSchema SCHEMA =
      RecordSchema.fromJson(
          "label",
          null,
          null,
          List.of("ward"),
          List.of("stay"),
          List.of("dx"),
          null,
          5,
          "mrn",
          null);
  static final Target TARGET = new Target.BuiltIn(SCHEMA, /* isByPatient= */ true);

  /** The snapshot's rows for the Parquet fixtures, which pyarrow wrote, and for the query. */
  static final List<String> TYPED_ROWS =
      List.of("1,icu,1.234,I10 E11.9,true,1", "12345678901,,,,false,12345678901");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          H/1,a,2.5,I10,1                                          ~
          Report//H//1,a,2.5,I10,1/,,,,/                           ~
          \uFEFFH/\uFEFFH/1,a,2.5,I10,1                            ~
          MRN;Ward;Stay;Dx;Label/1;a;2,5;I10;1                     ~
          ,H/0,1,a,"2.5", "I10" ,1                                 ~
          H,/1,a,2.5,I10,1,                                        ~ trailing_separators = true
          H/1,a,2.5,I10,1,                                         ~ trailing_separators = true
          H,note/1,a,2.5,I10,1,"x/2,a,3,I10,1,y"                   ~ multiline_cells = true
          H,note/1,a,2.5,I10,1,"x                                  ~ quoting = false
          H/x/H/1,a,2.5,I10,1                                      ~ header_line = 3
          mrn:ward:stay:dx:label/1:a:2.5:I10:1                     ~ separator = ":"
          """)
  void readsALayout(String text, String declaration) throws IOException {
    assertThat(readRows(importText(text, declaration))).containsExactly("1,a,2.5,I10,1,1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          H/1,a,2,I10,1,                               ~ line 2: the row has 6 fields and the header has 5
          H/7,1,a,2,I10,                               ~ including row names
          H/1,a,2,I10,1/2,b                            ~ line 3: the row has 2 fields
          H,/1,a,2,I10,1,                              ~ line 1: field 6 of the header has no name
          H/1,a,2,I10,1/mrn,dx,stay,ward,label         ~ line 3: the row is a second header
          H/1,a,2,I10,1/patient,codes,days,unit,result ~ line 3: the row is a second header
          H,note/1,a,2,I10,1,"x/2,a,3,I10,1,y"         ~ line 2: a quote is not closed
          H,stay/1,a,2,I10,1,2                         ~ the header has it twice
          mrn,ward,stay,label/1,a,2,1                  ~ line 1: the header lacks the columns [dx]
          H                                            ~ no records
          mrn;ward;stay;dx;label/1;a;1,234;;1/2;a;2.5;;0 ~ line 2: a number such as 1,234
          """)
  void rejectsAWrongStructure(String text, String expected) {
    assertThatThrownBy(() -> importText(text, null))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          2,a,999.0,,0                   ~ columns.stay.missing = [999]   ~ 2,a,,,0,2
          2,99,3,,0                      ~ columns.ward.missing = ["99"]  ~ 2,,3,,0,2
          2,a,<null>,,0                  ~                                ~ 2,a,,,0,2
          2,a,5.397605346934028e-79,,0   ~                                ~ 2,a,0.0,,0,2
          2,a,1.9999999999999998,,0      ~                                ~ 2,a,2.0,,0,2
          2,a,1.234,,0                   ~ decimal_separator = ","        ~ 2,a,1234.0,,0,2
          2,a,"1,234",,0                 ~ decimal_separator = "."        ~ 2,a,1234.0,,0,2
          2,a,"1,234",,0                 ~                                ~ line 3, column "stay": a number such as
          2,a,400,,0                     ~ columns.stay.max = 365         ~ line 3, column "stay": the number is above
          2,North Total,3,,0             ~ columns.ward.values = ["A"]    ~ line 3, column "ward": the cell is not among
          2,a,3,I10 X,0                  ~ columns.dx.values = ["I10"]    ~ line 3, column "dx": the cell is not among
          22,a,3,,0                      ~ id_pattern = '\\d'             ~ line 3, column "mrn": the patient id does not
          7 Razem,a,3,,0                 ~                                ~ line 3, column "mrn": the patient id is not
          stay,Length of stay,,,         ~                                ~ line 3, column "mrn": the patient id is not
          2,"a,3,,0                      ~ quoting = false                ~ 2,\"""a",3,,0,2
          """)
  void givesACellItsValueOrAMessage(String row, String declaration, String expected)
      throws IOException {
    Snapshot snapshot = importText("H/1,a,2,I10,1/" + row, declaration);

    List<String> results = new ArrayList<>(readRows(snapshot));
    results.addAll(Files.readAllLines(snapshot.directory().resolve(Snapshot.SKIPPED_ROWS_NAME)));
    assertThat(results).hasSize(2).last().asString().startsWith(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          seperator = ","            ~ unknown key "seperator"
          columns.stai.min = 0       ~ lacks the columns [stai]
          columns.ward.min = 0       ~ does not suit a column of type category
          decimal_separator = "x"    ~ decimal_separator must be
          """)
  void rejectsAWrongDeclaration(String declaration, String expected) {
    assertThatThrownBy(() -> importText("H/1,a,2,I10,1", declaration))
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"2.2e+01, 22", "b'428', 428", "5.397605346934028e-79, 0", "<null>, ``", "1E5, 1e5"})
  void encoding5ReadsAConvertedCategory(String cell, String expected) throws Exception {
    CellEncoding encoding = CellEncoding.create(5, null);
    assertThat(encoding.normalizeCategory(cell)).isEqualTo(expected);
    assertThat(String.join("", encoding.splitCodes(cell))).isEqualTo(expected);
  }

  @Test
  void rejectsTotalsWithACountInTheIdColumn() throws IOException {
    String rows = "H" + "/1,a,2,I10,0".repeat(10);

    assertThatThrownBy(() -> importText("H/1,a,2,I10,1/2,a,3,I10,0/2,Total,5,,1", null))
        .hasMessageContaining("line 4 is a row of totals");
    assertThatThrownBy(() -> importText(rows + "/10,,20,,0", null))
        .hasMessageContaining("line 12 is a row of totals");
    assertThat(readRows(importText(rows + "/,Total,20,,0", null))).hasSize(10);
    assertThat(readRows(importText(rows + "/2,Total,19,,0", null))).hasSize(11);
    assertThat(readRows(importText("H/1,a,2,I10,1/2,a,3,I10,0/2,a,5,,1", null))).hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "only the last row is compared with the sums above it",
      withExceptions = MultipleFailuresError.class)
  void rejectsSubtotals() {
    String text = "H/1,a,2,I10,1/2,a,3,I10,0/2,Total,5,,1/3,b,4,I10,0";

    assertSoftly(
        softly ->
            softly.assertThatThrownBy(() -> importText(text, null)).hasMessageContaining("line 4"));
  }

  @Test
  void skipsARowWhoseSecondStrayQuoteIsInARequiredColumn() throws IOException {
    Snapshot snapshot = importText("note,H/x,1,a,2,I10,1/\"x\"y,2,\"a\"b,3,I10,0", null);

    assertThat(readRows(snapshot)).containsExactly("1,a,2,I10,1,1");
    assertThat(snapshot.manifest().warnings())
        .singleElement()
        .asString()
        .contains("line 3, column \"ward\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          columns.consent.values = ["given"] ~ 1
          columns.age.min = 18               ~ 1
          columns.consent.missing = ["no"]   ~ 2
          """)
  void declaredRuleOfAnUnselectedColumnSkipsItsRow(String declaration, int expectedCount)
      throws IOException {
    Snapshot snapshot =
        importText("H,consent,age/1,a,2,I10,1,given,70/2,a,3,I10,0,no,9", declaration);

    assertThat(readRows(snapshot)).hasSize(expectedCount).first().isEqualTo("1,a,2,I10,1,1");
  }

  @Test
  void queryReadsTheHeaderAndTheRulesOfItsImport() throws IOException {
    String text =
        """
        Sorted by;mrn
        mrn;ward;stay;dx;label;lab;lab2
        1;a;2;I10 J9;1;70,5;1
        p2;a;;I10;no;high;low
        3;a;2;X;1;1;1
        """;
    Path declaration =
        Files.writeString(directory.resolve("records.toml"), "columns.dx.values = ['I10', 'J9']");
    StoredExport export =
        StoredExport.storeTable(
            new RecordsInput.File(Files.writeString(directory.resolve("export"), text)),
            TARGET,
            new StoredExport.Request(
                declaration, SCHEMA, "mrn", ReadMode.ATTENDED, null, List.of()),
            Files.createDirectory(directory.resolve("stored")));
    Files.delete(declaration);

    assertThat(queryNumbers(export)).containsExactly("1,1", "p2,p2");
    assertThat(queryNumbers(export, "lab", "lab2")).containsExactly("1,70.5,1,1", "p2,,,p2");
    assertThatThrownBy(() -> queryNumbers(export, "high")).hasMessageContaining("lacks");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          Report/mrn;lab/1;2 ~ 1,2,1
          mrn,lab/3,4,5      ~ line 2: the row has 3 fields
          1,lab/2,3          ~ the first line has a number
          """)
  void ownTrainersCopyIsATableOnlyWithAValidStructure(String text, String expected)
      throws IOException {
    Path stored = Files.createDirectory(directory.resolve("stored"));
    Path copy = Files.writeString(stored.resolve("copy"), text.replace('/', '\n'));

    var request =
        new StoredExport.Request(
            directory.resolve("absent"), null, "mrn", ReadMode.UNATTENDED, null, List.of());
    StoredExport.describeCopy("export", copy, request, stored);

    StoredExport export = StoredExport.read(stored, null);
    if (export.layout().problem() == null) {
      assertThat(queryNumbers(export, "lab")).containsExactly(expected);
    } else {
      assertThatThrownBy(() -> queryNumbers(export, "lab")).hasMessageContaining(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unattendedImportRaisesAnAlertForAnOpenQuote(boolean isByPatient) throws IOException {
    String text = "mrn,ward,stay,dx,label,note\n1,a,2,I10,1,\"copied:\n2,a,3,I10,0,x\"\n";

    Snapshot.Manifest manifest =
        TableImport.importTable(
                new RecordsInput.File(Files.writeString(directory.resolve("export"), text)),
                Declaration.NONE,
                new Target.BuiltIn(SCHEMA, isByPatient),
                ReadMode.UNATTENDED,
                Files.createDirectory(directory.resolve("snapshot")),
                _ -> {})
            .snapshot()
            .manifest();

    assertThat(manifest.skippedRowCount()).isZero();
    assertThat(manifest.problem()).startsWith("line 2: a quote is not closed");
    assertThat(manifest.warnings()).containsExactly(manifest.problem());
  }

  @Test
  void snapshotGivesTheRecordsOfItsExport() throws IOException {
    String text = "mrn;ward;stay;dx;label/01;a,b;<0,5;I10,J9;yes/2;\"x\"\"y\";1,234;;0/3;;NA;NA;0";
    Path snapshot = importText(text, null).directory();

    assertThat(listFeatures(snapshot))
        .hasSize(3)
        .isEqualTo(listFeatures(directory.resolve("export")));
  }

  @Test
  void ownTrainerGetsEveryColumn() throws IOException {
    Path file = Files.writeString(directory.resolve("export"), "note;MRN\nx,y;007\nbad\nz;Total\n");

    Snapshot snapshot =
        TableImport.importTable(
                new RecordsInput.File(file),
                Declaration.NONE,
                new Target.OwnTrainer("mrn", List.of(), null),
                ReadMode.UNATTENDED,
                Files.createDirectory(directory.resolve("snapshot")),
                _ -> {})
            .snapshot();

    assertThat(snapshot.getRecordsPath()).hasContent("nareva_patient,note,MRN\n7,\"x,y\",007");
    assertThat(Snapshot.read(snapshot.directory())).isEqualTo(snapshot);
    assertThat(snapshot.manifest().skippedRowCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd"})
  void readsParquet(String codec) throws IOException {
    Path file = Path.of("src/test/resources", codec + ".parquet");
    assertThat(readRows(importFile(file, Declaration.NONE))).isEqualTo(TYPED_ROWS);
    assertThatThrownBy(() -> importFile(truncateFile(file), Declaration.NONE))
        .hasMessageContaining("Parquet file is incomplete");
  }

  @Test
  void readsGzip() throws IOException {
    Path file = directory.resolve("export.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("mrn,ward,stay,dx,label\r\n1,a,2,,1\r\n".getBytes(StandardCharsets.UTF_16));
    }
    assertThat(readRows(importFile(file, Declaration.NONE))).containsExactly("1,a,2,,1,1");
    assertThatThrownBy(() -> importFile(truncateFile(file), Declaration.NONE))
        .hasMessageContaining("gzip file is incomplete");
  }

  /** pyarrow wrote the file. Its unused last column has the time 24:00:00. */
  @Test
  void readsUnsignedParquetIntegersBesideAnInvalidTime() throws IOException {
    Snapshot snapshot =
        importFile(Path.of("src/test/resources/unsigned.parquet"), Declaration.NONE);

    assertThat(readRows(snapshot))
        .containsExactly("3000000000,9223372036854775809,2,I10,1,3000000000");
  }

  @Test
  void skipsAnIdThatIsTooLongForADeclaredPattern() throws IOException {
    String text = "H/1,a,2,I10,1/" + "1-".repeat(10_000) + ",a,2,I10,1";

    assertThat(readRows(importText(text, "id_pattern = '(\\d|-)+'"))).hasSize(1);
  }

  @Test
  void rejectsGzipThatEndsAnywhereInALaterMember() throws IOException {
    var members = new ByteArrayOutputStream();
    members.write(compressText("mrn,ward,stay,dx,label\n1,a,2,,1\n"));
    int firstSize = members.size();
    members.write(compressText("2,a,3,,0\n"));
    Path file = Files.write(directory.resolve("export.gz"), members.toByteArray());
    assertThat(readRows(importFile(file, Declaration.NONE))).hasSize(2);

    for (int size = firstSize + 1; size < members.size(); size++) {
      Files.write(file, Arrays.copyOf(members.toByteArray(), size));
      assertThatThrownBy(() -> importFile(file, Declaration.NONE))
          .isInstanceOf(InvalidRecordsException.class)
          .hasMessageContaining("gzip file is incomplete or damaged")
          .hasMessageNotContaining("null");
    }
  }

  @ParameterizedTest
  @CsvSource({"8, CRC32", "1, size"})
  void namesTheDamagedFieldOfAGzipTrailer(int offsetFromEnd, String expected) throws IOException {
    byte[] bytes = compressText("mrn,ward,stay,dx,label\n1,a,2,,1\n");
    bytes[bytes.length - offsetFromEnd] ^= 1;
    Path file = Files.write(directory.resolve("export.gz"), bytes);

    assertThatThrownBy(() -> importFile(file, Declaration.NONE))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContainingAll("gzip file is incomplete or damaged", expected);
  }

  /** pyarrow wrote the files. The column stay of the last one has the cell [1, 234]. */
  @ParameterizedTest
  @CsvSource({
    "lz4, compressed with LZ4_RAW; export it with",
    "brotli, compressed with BROTLI; export it with",
    "numeric-list, column \"stay\": it holds lists"
  })
  void namesTheCauseOfAnUnreadableParquetFile(String name, String expected) {
    Path file = Path.of("src/test/resources", name + ".parquet");

    assertThatThrownBy(() -> importFile(file, Declaration.NONE))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContaining(expected);
  }

  private List<String> queryNumbers(StoredExport export, String... names) throws IOException {
    var columns = new QueryColumns(Map.of(), List.of());
    for (String name : names) {
      var _ = columns.createNumberReader(name);
    }
    return readRows(
        TableImport.importTable(
                export,
                export.declaration(),
                new Target.Query(columns, "mrn"),
                ReadMode.UNATTENDED,
                Files.createTempDirectory(directory, "snapshot"),
                _ -> {})
            .snapshot());
  }

  private static byte[] compressText(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }

  static List<String> readRows(Snapshot snapshot) throws IOException {
    return Files.readAllLines(snapshot.getRecordsPath()).stream().skip(1).toList();
  }

  private static List<String> listFeatures(Path path) throws IOException {
    List<String> rows = new ArrayList<>();
    new CsvRecords(path, SCHEMA, 1000)
        .readRows(
            List.of(),
            row -> rows.add(row.record().isPositive() + " " + row.featuresByColumn()),
            (_, _) -> {});
    return rows;
  }

  private Path truncateFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    return Files.write(directory.resolve("truncated"), Arrays.copyOf(bytes, bytes.length - 9));
  }

  private Snapshot importText(String text, String declaration) throws IOException {
    String csv = text.replace("H", "mrn,ward,stay,dx,label").replace('/', '\n');
    Path file = directory.resolve(Declaration.FILE_NAME);
    return importFile(
        Files.writeString(directory.resolve("export"), csv),
        Declaration.read(Files.writeString(file, declaration == null ? "" : declaration)));
  }

  private Snapshot importFile(Path file, Declaration declaration) throws IOException {
    return TableImport.importTable(
            new RecordsInput.File(file),
            declaration,
            TARGET,
            ReadMode.ATTENDED,
            Files.createTempDirectory(directory, "snapshot"),
            _ -> {})
        .snapshot();
  }
}
