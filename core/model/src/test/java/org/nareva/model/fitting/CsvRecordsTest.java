package org.nareva.model.fitting;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvSummary;
import org.nareva.records.EncodedRecords;
import org.nareva.records.FeatureMap;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordSource;

public class CsvRecordsTest {
  private static final int DIMENSION = 10_000;
  private static final RecordSchema SCHEMA =
      RecordSchema.create(
          "readmitted", null, null, List.of("ward"), List.of("lab_value"), List.of("codes"));
  private static final String HEADER = "ward,lab_value,codes,readmitted\n";
  private static final String CLEAN =
      HEADER + "Süd,1.125,I10 E11.9,1\n250.8,1234.5,,0\n,,J44,0\nnorth,-2,I10,1\n";

  @TempDir Path directory;

  static Stream<String> createVariants() {
    return Stream.of(
        "\uFEFF" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(',', '|'),
        CLEAN.replace("north", "North.").replace("Süd", "Süd\0"),
        CLEAN
            .replace(',', ';')
            .replace("1.125", "1,125")
            .replace("1234.5", "1.234,5")
            .replace("250.8", "250,8"),
        CLEAN.replace("1234.5", "\"1,234.5\"").replace("I10 E11.9", "\"I10, E11.9; I10\""),
        CLEAN.toUpperCase(Locale.ROOT).replace("LAB_VALUE", "Lab Value"),
        CLEAN.replace(",", " ,\u00a0").replace("ü", "u\u0308"),
        CLEAN.replace(",1\n", ",TRUE\n").replace(",0\n", ",No\n").replace(",,J", "?,N/A,J"),
        CLEAN.replace("\n", "\n,,,,,\n\n"),
        CLEAN.replace(",1\n", ",WAHR\n").replace(",0\n", ",f\n").replace(",,J", "#NV,UNK,J"),
        CLEAN.replace("north", HEADER + "north"),
        CLEAN.replace(",,J", "NA,.,J"),
        CLEAN.replace("1234.5", "\"1234,5\"").replace("1.125", "1.1250"),
        "sep=,\n\"Discharges; 2026\",,\n\n" + CLEAN);
  }

  @ParameterizedTest
  @MethodSource("createVariants")
  void variantEqualsCleanFile(String variant) throws IOException {
    assertThat(describeRecords(writeFile(variant))).isEqualTo(describeRecords(writeFile(CLEAN)));
    assertThat(writeFile(variant).readRecords(_ -> {}, _ -> {}).getInvalidRowCount()).isZero();
  }

  @Test
  void encodesLabelsAndFeatures() throws IOException {
    List<String> records = describeRecords(writeFile(CLEAN));
    assertThat(records).hasSize(4);
    assertThat(records.get(0)).matches("true \\d+=1.0 \\d+=0.753\\d+( \\d+=1.0){3}");
    assertThat(records.get(2)).matches("false( \\d+=1.0){3}");
    assertThat(records.get(3)).contains("=-1.098");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rejectsPipeBeforeReadingIt() throws Exception {
    Path pipe = directory.resolve("pipe.csv");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    assertThatThrownBy(() -> describeRecords(new CsvRecords(pipe, SCHEMA, DIMENSION)))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContaining("expected a regular file");
  }

  @Test
  void readsUtf16AndRejectsLegacyEncoding() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "\uFEFF" + CLEAN, UTF_16LE);
    CsvRecords records = new CsvRecords(file, SCHEMA, DIMENSION);
    assertThat(describeRecords(records)).isEqualTo(describeRecords(writeFile(CLEAN)));
    Files.writeString(file, CLEAN.repeat(6), ISO_8859_1);
    assertThatThrownBy(() -> describeRecords(records))
        .hasMessageContainingAll("line 2", "not UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,secret,b,1 | line 2, column "lab_value": expected a number
          a,1e999,b,1 | line 2, column "lab_value": expected a number
          a,1,b,secret | line 2, column "readmitted": the label is in neither
          a,1,b, | line 2, column "readmitted": the label is in neither
          a,1,5,b,1 | line 2: the row has 5 fields
          a,1,b | line 2: the row has 3 fields
          a,"1,234",b,1 | is ambiguous
          a,1,b,0/a,1,b,secret | line 3, column "readmitted": the label is in neither
          "secret,1,b,1 | line 2: a quote is not closed
          ,,, | no records
          """)
  void errorNamesTheLocationWithoutQuotingTheCell(String rows, String expectedMessage) {
    assertThatThrownBy(() -> writeFile(HEADER + rows.replace('/', '\n')).forEach(_ -> {}))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContainingAll("records.csv", expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          title/ward;codes;readmitted | line 2: the header lacks the columns [lab_value]
          ward,Ward,lab_value,codes,readmitted | column "ward": the header has it twice
          1,2,3 | no header
          ward;lab_value;codes;readmitted/a;1.234;b;1 | is ambiguous
          ward\tlab_value\tcodes\treadmitted/a\t1.234\tb\t1/a\t0,5\tb\t0 | line 2: a number such as 1,234
          ward;lab_value;codes;readmitted/a;1;250,01;1 | may be one code or two
          """)
  void rejectsAmbiguousFile(String text, String expectedMessage) {
    assertThatThrownBy(() -> writeFile(text.replace('/', '\n')).forEach(_ -> {}))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,pending,b,1", "a,1,b,maybe", "\"a\"b,1,b,1", "\uFFFD,1,b,1"})
  void invalidRowChangesNoOtherRow(String row) throws IOException {
    String leadingRows = CLEAN + "a,1,\"I10 J44\",0\n\n\r\n\n";
    List<String> expected = describeRecords(writeFile(leadingRows + CLEAN));
    CsvRecords records = writeFile(leadingRows + row + "\n" + CLEAN + row);
    List<Long> skippedLines = new ArrayList<>();
    List<Long> recordLines = new ArrayList<>();

    CsvSummary summary =
        records.readRecords(
            record -> recordLines.add(record.getPosition()),
            skipped -> skippedLines.add(skipped.line()));

    assertThat(describeRecords(records)).isEqualTo(expected);
    assertThat(skippedLines).containsExactly(10L, 16L);
    assertThat(recordLines).containsExactly(2L, 3L, 4L, 5L, 6L, 12L, 13L, 14L, 15L);
    assertThat(summary.getInvalidRowCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(chars = {',', '\t'})
  void oneDecimalCommaDoesNotTurnOtherRowsIntoThousandsInEncoding2(char separator)
      throws IOException {
    String header = HEADER.replace(',', separator);
    String rows = "a,1.015,b,1\na,0.5,b,0\n".replace(',', separator).repeat(60);
    String outlier = "a,\"1_5\",b,1\n".replace(',', separator).replace('_', ',');

    assertThat(
            describeRecords(writeNumbers(2, header + outlier + rows, "lab_value")).subList(1, 121))
        .isEqualTo(describeRecords(writeNumbers(2, header + rows, "lab_value")));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void decimalCommaInOneColumnDoesNotMakeThousandsInAnother(int encoding) {
    String text = "a,b,readmitted\n" + "\"0,95\",1.015,1\n".repeat(20);

    assertThatThrownBy(() -> describeRecords(writeNumbers(encoding, text, "a", "b")))
        .hasMessageContainingAll("line 2, column \"b\"", "is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void earlierEncodingInfersNoThousandsSeparator(int encoding) {
    assertThatThrownBy(
            () -> describeRecords(writeNumbers(encoding, "a;b;readmitted\n0,95;1.015;1", "a", "b")))
        .hasMessageContainingAll("column \"b\"", "is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t"})
  void noRowChangesTheNumbersOfAnother(String separator) throws IOException {
    List<String> cells = List.of("1.015", "\"1,015\"", "0.95", "\"0,95\"", "7");
    // The valid rows keep the share of invalid ones within the limit.
    // Without a fraction that shows the notation, a single ambiguous one rejects the file.
    String fraction = separator.equals(";") ? "0,5" : "0.5";
    String prefix =
        ("a,b,readmitted\nF,F,0\n" + "1,1,0\n".repeat(199))
            .replace(",", separator)
            .replace("F", fraction);
    List<String> expected = new ArrayList<>(describeRecords(writeNumbers(3, prefix, "a", "b")));
    StringBuilder text = new StringBuilder(prefix);
    for (String first : cells) {
      for (String second : cells) {
        String row = String.join(separator, first, second, "1\n");
        text.append(row);
        describeRecords(writeNumbers(3, prefix + row, "a", "b")).stream()
            .skip(200)
            .forEach(expected::add);
      }
    }

    assertThat(describeRecords(writeNumbers(3, text.toString(), "a", "b")))
        .hasSizeGreaterThan(209)
        .isEqualTo(expected);
  }

  @Test
  void rejectsFileWithMoreThanATenthOfItsRowsInvalid() throws IOException {
    String text = HEADER + "a,1,b,1\na,1,b,0\n".repeat(45) + "a,high,b,0\n".repeat(10);
    assertThat(describeRecords(writeFile(text))).hasSize(90);
    assertThatThrownBy(() -> describeRecords(writeFile(text + "a,high,b,0\n")))
        .hasMessageContainingAll("11 of 101 rows", "line 92, column \"lab_value\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,1233.625,,2", "Source: EHR export,,,", ",mg/dL,ICD-10,"})
  void annotationIsSkippedWithItsLine(String row) throws IOException {
    CsvSummary summary = writeFile(CLEAN + row).readRecords(_ -> {}, _ -> {});

    assertThat(summary.getRecordCount()).isEqualTo(4);
    assertThat(summary.listWarnings()).singleElement().asString().startsWith("skipped line 6");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      quoteCharacter = '`',
      textBlock =
          """
          id,note,x/1,a,1/2,"b,2/3,c,3/4,d",4/5,e,5       : 2=1 rejected
          id,note,x/1,a,1/2,"b, c,2/3,d",3                : 2=1 rejected
          id|note|x/1|a|1/2|"b|2/3|c|3/4|d"|4/5|e|5       : 2=1 rejected
          id|note|x/1|"a/b|c"|1/2|d|2                     : rejected
          "id",note,x/1,"a,2/3,b",1/2,c,2                 : rejected
          id,x,readmitted/1,1,/9,2,2,                     : 2=1 rejected
          id,x,ward/1,1,a,/2,2,b,/9,3,3,c,                : rejected
          a,id,x/Total hip replacement,1,1/Gastrectomy total,2,2/ALL induction,3,3 : 2=1 3=2 4=3
          """)
  void eachPatientHasItsOwnCellsOrAnError(String text, String expected) throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), text.replace('/', '\n'));
    RecordSchema schema = RecordSchema.create("readmitted", null, null, null, List.of("x"), null);
    List<String> valuesByLine = new ArrayList<>();

    try {
      CsvRecords.createUnlabelled(file, schema, FeatureMap.createLogarithmic(DIMENSION, schema))
          .readRows(
              List.of("id"),
              row -> {
                assertThat(row.featureCells()).isEqualTo(row.extraCells());
                valuesByLine.add(row.record().getPosition() + "=" + row.featureCells().getFirst());
              },
              (row, _) -> valuesByLine.add(row.line() + "="));
    } catch (InvalidRecordsException _) {
      valuesByLine.add("rejected");
    }

    assertThat(String.join(" ", valuesByLine)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,x,readmitted\n1,7,1,\n2,8,0,", "x,name,id,note\n1,Lee, Ann,7,"})
  void fileWhoseRowsMayAllBeShiftedGetsNoScore(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), text);
    RecordSchema schema = RecordSchema.create("readmitted", null, null, null, List.of("x"), null);
    CsvRecords records =
        CsvRecords.createUnlabelled(file, schema, FeatureMap.createLogarithmic(DIMENSION, schema));

    assertThatThrownBy(() -> records.readRows(List.of("id"), _ -> {}, (_, _) -> {}))
        .hasMessageContaining("row names");
  }

  @Test
  void unquotedSeparatorInACategoryAfterANumberGetsNoScore() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "x,ward,note\n7,Surgery, general,\n");
    RecordSchema schema =
        RecordSchema.create("readmitted", null, null, List.of("ward"), List.of("x"), null);
    CsvRecords records =
        CsvRecords.createUnlabelled(file, schema, FeatureMap.createLogarithmic(DIMENSION, schema));

    assertThatThrownBy(() -> records.readRows(List.of(), _ -> {}, (_, _) -> {}))
        .hasMessageContaining("the header has 3");
  }

  @Test
  void encodedRecordsEqualTheFileAndOutliveIt() throws IOException {
    CsvRecords records = writeFile(CLEAN.repeat(2_000));
    List<String> expected = describeRecords(records);
    float[] expectedWeights = FineTuning.fitWeights(new float[DIMENSION], records, 0.01);

    try (EncodedRecords encoded = EncodedRecords.encodeFile(records, directory)) {
      Files.delete(records.getFile());
      assertThat(directory).isEmptyDirectory();
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> describeRecords(encoded)).isInstanceOf(InterruptedIOException.class);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(describeRecords(encoded)).isEqualTo(expected);
      assertThat(FineTuning.fitWeights(new float[DIMENSION], encoded, 0.01))
          .isEqualTo(expectedWeights);
    }
  }

  @Test
  void rejectsOversizedRow() {
    assertThatThrownBy(() -> writeFile(HEADER + "x".repeat(2 << 20)).forEach(_ -> {}))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContaining("line 2: the row is longer");
  }

  @Test
  void predictionNeedsNoLabelAndReportsLines() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "ward,lab_value,codes\n\na,1,b\n");
    List<Long> lines = new ArrayList<>();
    CsvRecords.createUnlabelled(file, SCHEMA, FeatureMap.createLogarithmic(1, SCHEMA))
        .forEach(record -> lines.add(record.getPosition()));
    assertThat(lines).containsExactly(3L);
  }

  @Test
  void rowOrderDoesNotChangeTheModel() throws IOException {
    String positive = "a,3,x,1\n";
    String negative = "b,1,x,0\n";
    float[] zeros = new float[DIMENSION];
    CsvRecords sorted = writeFile(HEADER + positive.repeat(50) + negative.repeat(50));
    float[] expected = FineTuning.fitWeights(zeros, sorted, 0.2);
    CsvRecords interleaved = writeFile(HEADER + (negative + positive).repeat(50));
    assertThat(FineTuning.fitWeights(zeros, interleaved, 0.2))
        .containsExactly(expected, within(1e-5f));
    assertThat(Evaluation.computeAuc(expected, interleaved)).isEqualTo(1);
  }

  @Test
  void schemaRejectsLabelAsFeatureAndConflictingLabels() {
    assertThatThrownBy(() -> RecordSchema.create("y", null, null, List.of("Y"), null, null))
        .hasMessageContaining("more than once");
    assertThatThrownBy(
            () -> RecordSchema.create("y", List.of("no"), null, List.of("x"), null, null))
        .hasMessageContaining("in both");
  }

  private CsvRecords writeFile(String text) throws IOException {
    return new CsvRecords(
        Files.writeString(directory.resolve("records.csv"), text), SCHEMA, DIMENSION);
  }

  private CsvRecords writeNumbers(int encoding, String text, String... columns) throws IOException {
    return new CsvRecords(
        writeFile(text).getFile(),
        RecordSchema.fromJson(
            "readmitted", null, null, null, List.of(columns), null, null, encoding, null, null),
        DIMENSION);
  }

  public static List<String> describeRecords(RecordSource records) throws IOException {
    List<String> descriptions = new ArrayList<>();
    records.forEach(
        record -> {
          StringBuilder text = new StringBuilder().append(record.isPositive());
          for (int i = 0; i < record.getFeatureCount(); i++) {
            text.append(' ').append(record.getIndex(i)).append('=').append(record.getValue(i));
          }
          descriptions.add(text.toString());
        });
    return descriptions;
  }
}
