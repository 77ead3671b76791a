package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Step 1 of docs/design/patient-unit-proof.md. */
class PatientRowsTest {
  /** The program that writes a file. It writes one line for each row. */
  private record Exporter(String separator, boolean quotesCells) {
    String formatRow(List<String> cells) {
      return cells.stream()
          .map(cell -> formatCell(cell.replace(",", separator)))
          .collect(Collectors.joining(separator));
    }

    String formatCell(String cell) {
      String text = cell.replaceAll("[\r\n]", " ");
      if (!quotesCells) {
        return text.replace(separator, " ");
      }
      boolean isPlain = !text.contains(separator) && !text.contains("\"");
      return isPlain ? text : '"' + text.replace("\"", "\"\"") + '"';
    }
  }

  private static final RecordSchema SCHEMA =
      RecordSchema.fromJson("label", null, null, List.of("code"), null, null, null, 4, "mrn", null);

  /** Each comma stands for the separator. */
  private static final List<String> CELL_FRAGMENTS =
      List.of(
          "\"",
          "\"",
          "\n",
          "\r",
          ",",
          " ",
          "a",
          "\0",
          "\uD842",
          "\uDFFF",
          "\u0A0A",
          "\u2028",
          "\nn,99,n,Z,1,n\n",
          "\nn,98,n",
          ",Z,1,n\n");

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, 120);
  }

  /** The first spelling is the id, and the spellings of the empty id are invalid. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "123|00123| 123 |123.0|123.|123,0|=\"00123\"|'00123|\uff11\uff12\uff13|\u200b123|123\u00a0",
        "0|000|0.0",
        "1000|1000.000|01000.0",
        "|1.000|1,000| 250.000 |=\"12.000\"",
        "ab7|AB7|AB7.|'Ab7",
        "943 476 5919|943  476 5919",
        "qwertyuiopasdfghjk|QWERTYUIOPASDFGHJK",
        "| |.|?|-|NA|None|NULL|<NA>|#N/A|#REF!|####|1.23E+11|1,23E+11|7\ufffd",
        "|Total|7 Razem|Max:7|1001 Total|Sum for: 1001|All patients|Exported by: J. Smith"
      })
  void normalizesIds(String spellings) throws IOException {
    List<String> cells = List.of(spellings.split("\\|", -1));
    for (String spelling : cells) {
      String row = new Exporter(",", true).formatRow(List.of(spelling, "A", "1"));
      assertThat(String.join("", readIds("mrn,code,label\n" + row)))
          .as(spelling)
          .isEqualTo(cells.getFirst());
    }
  }

  @Test
  void errorFromSeveralRowsOnlyRaisesAnAlert() throws IOException {
    String text = "mrn,code,label\n1,250,1\nx7,250.0,1\n2,250.01,0\n3,250,0";
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);

    assertThat(describeOtherPatients(bytes))
        .hasSize(3)
        .isEqualTo(describeOtherPatients(encodeText(text.replace("x7,250.0,1", ""), 0)));
    try (var records =
        EncodedRecords.encodeFile(writeFile(bytes), directory, /* groupedByPatient= */ true)) {
      assertThat(records.getSummary().getRecordCount()).isEqualTo(4);
      assertThat(records.getSummary().findProblem().orElseThrow()).contains("code_systems");
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void cellsOfOnePatientChangeNoOtherPatient(int seed) throws IOException {
    var random = new Random(seed);
    String separator = List.of(",", ";", "\t", "|").get(seed % 4);
    boolean quotesHeader = seed % 3 == 0;
    var exporter = new Exporter(separator, seed % 7 < 4);
    List<String> rows = new ArrayList<>();
    rows.add(((quotesHeader ? "\"a\"" : "a") + ",mrn,b,code,label,c").replace(",", separator));
    for (int id = 0; id < 30; id++) {
      rows.add(exporter.formatRow(createCells(random, Integer.toString(id), id % 3)));
    }
    List<String> neighbor = new ArrayList<>(rows);
    for (int index = 0; index < 60; index++) {
      int fragmentCount = index == 0 && seed < 12 ? 500_000 : random.nextInt(6);
      neighbor.add(
          random.nextInt(1, neighbor.size() + 1),
          exporter.formatRow(createCells(random, "x7", fragmentCount)));
    }
    String lineBreak = List.of("\n", "\r\n", "\r").get(random.nextInt(3));

    assertThat(describeOtherPatients(encodeText(String.join(lineBreak, neighbor), seed % 5)))
        .hasSizeGreaterThanOrEqualTo(10)
        .isEqualTo(describeOtherPatients(encodeText(String.join(lineBreak, rows), seed % 5)));
  }

  @Test
  void strayQuotesCostNoRow() throws IOException {
    assertThat(readIds("mrn,note,code,label\n9,\"fell,A,1\n1,ok,B,0\n9,wound 2\",A,1\n"))
        .containsExactly("9", "1", "9");
    assertThat(readIds("mrn\tcode\tlabel\n1\t5'10\"\t1\n2\tB\t0\n")).containsExactly("1", "2");
  }

  @Test
  void readsRowsByAHeaderThatMovesAColumn() throws IOException {
    String reordered = "code,label,MRN\n470,0,2\n\"B\"C,0,3\n";

    assertThat(readIds("mrn,code,label\n1,A,1\n" + reordered + "mrn,code,label\n4,A,1"))
        .containsExactly("1", "2", "4");
  }

  @Test
  @ExpectedToFail(
      value = "a line with new names may be a patient's row, which must not affect the others",
      withExceptions = MultipleFailuresError.class)
  void readsNoRowByTheWrongHeader() throws IOException {
    List<String> ids = readIds("mrn,code,label\n1,A,1\ndx,patient,label\n470,2,0\n");

    assertSoftly(softly -> softly.assertThat(ids).doesNotContain("470"));
  }

  @Test
  void patientsRowThatResemblesAHeaderHidesNoOtherRow() throws IOException {
    assertThat(readIds("mrn,code,label\n1,A,1\nx7,code,label\n2,A,0\n")).containsExactly("1", "2");
  }

  @Test
  void lastLineOfAnUndeclaredMultilineCellIsNoRecord() throws IOException {
    assertThat(readIds("mrn,note,code,label\n9,\"Dialysis\n20200101, stable\",A,1\n2,seen,B,0\n"))
        .containsExactly("2");
  }

  @Test
  @ExpectedToFail(
      value = "a row between two stray quotes has the same bytes",
      withExceptions = MultipleFailuresError.class)
  void lineOfAnUndeclaredMultilineCellIsNoRecord() throws IOException {
    List<String> ids = readIds("mrn,code,label,note\n9,A,1,\"copied:\n1,B,0,x\nend\"\n");

    assertSoftly(softly -> softly.assertThat(ids).containsExactly("9"));
  }

  private static List<String> createCells(Random random, String id, int fragmentCount) {
    List<String> cells = new ArrayList<>(List.of("n", id, "n", "A" + id, "1", "n"));
    for (int column : List.of(0, 2, 3, 5)) {
      if (fragmentCount > 0 && random.nextBoolean()) {
        cells.set(
            column,
            random
                .ints(fragmentCount, 0, CELL_FRAGMENTS.size())
                .mapToObj(CELL_FRAGMENTS::get)
                .collect(Collectors.joining()));
      }
    }
    return cells;
  }

  /** Writes each char as one unit of UTF-8 (0), UTF-16 (1, 2) or UTF-32, even if it is invalid. */
  private static byte[] encodeText(String text, int encoding) {
    if (encoding == 0) {
      return text.replace('\uD842', '\u00F0')
          .replace('\uDFFF', '\u00BF')
          .getBytes(StandardCharsets.ISO_8859_1);
    }
    ByteBuffer bytes =
        ByteBuffer.allocate((encoding <= 2 ? 2 : 4) * (text.length() + 1))
            .order(encoding % 2 == 0 ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
    if (encoding <= 2) {
      bytes.asCharBuffer().put('\uFEFF').put(text);
    } else {
      bytes.asIntBuffer().put(0xFEFF).put(text.chars().toArray());
    }
    byte[] result = new byte[bytes.capacity()];
    bytes.get(result);
    return result;
  }

  private List<String> readIds(String text) throws IOException {
    List<String> ids = new ArrayList<>();
    writeFile(text.getBytes(StandardCharsets.UTF_8)).readPatientRows((_, id) -> ids.add(id));
    return ids;
  }

  private List<String> describeOtherPatients(byte[] bytes) throws IOException {
    List<String> records = new ArrayList<>();
    writeFile(bytes).readPatientRows((record, id) -> records.add(id + " " + record.getIndex(0)));
    records.removeIf(record -> record.startsWith("x7 "));
    return records;
  }

  private CsvRecords writeFile(byte[] bytes) throws IOException {
    return new CsvRecords(Files.write(directory.resolve("records.csv"), bytes), SCHEMA, 100_000);
  }
}
