package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CsvTableLayoutTest {
  private static final RecordSchema SCHEMA =
      new RecordSchema(
          "y",
          List.of("1"),
          List.of("0"),
          List.of("sex"),
          List.of(),
          List.of("dx"),
          Map.of(),
          4,
          "mrn",
          null);

  @Test
  void readsPatientsWhoseIdentifierIsNotFirst(@TempDir Path directory) throws IOException {
    String rows = ",sex,dx,age\n,1,M,I10,50\n,2,,,60\n,,,,110\n";
    assertThat(readLines(directory, "y,id" + rows)).containsExactly(2L, 3L);
    assertThat(readLines(directory, "note,mrn" + rows)).containsExactly(2L, 3L);
    assertThat(readLines(directory, "note,id" + rows, "id")).containsExactly(2L, 3L);
  }

  @Test
  void skipsHeaderWithByteOrderMark(@TempDir Path directory) throws IOException {
    assertThat(readLines(directory, "\uFEFFid,sex,dx\n1,M,I10\n".repeat(2)))
        .containsExactly(2L, 4L);
    assertThat(readLines(directory, "\uFEFF\"id\",sex,dx\n1,M,I10\n".repeat(2)))
        .containsExactly(2L, 4L);
  }

  @Test
  void rejectsReorderedHeader(@TempDir Path directory) {
    assertThatThrownBy(() -> readLines(directory, "id,sex,dx\n1,M,I10\nid,dx,sex\n2,I10,M\n"))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContaining("line 3: the header is repeated");
  }

  @Test
  void keepsRowsIndependentOfReorderedHeader(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("records.csv"), "mrn,y,sex,dx\n1,0,M,I10\nmrn,y,dx,sex\n2,1,M,I10\n");
    List<String> ids = new ArrayList<>();
    new CsvRecords(file, SCHEMA, 1024).readPatientRows((_, id) -> ids.add(id));
    assertThat(ids).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,sex,dx/1,M,I10/id,diagnosis,sex/2,I10,M",
        "id,sex,dx/1,M,I10/id,gender,dx/2,M,I10",
        "id,sex,dx,ward/1,M,I10,a/id,dx,sex/2,I10,M",
        "id,sex,dx/1,M,I10/,id,sex,dx/0,2,M,I10",
        "mrn,sex,dx/1,M,I10/MRN,icd10,gender/2,I10,M",
        "id,sex,dx,/1,M,I10,/id,dx,sex/2,I10,M",
        "id,sex,dx/1,M,I10/2,M,I10id,dx,sex/3,I10,M",
        "id,sex,dx/id,dx,sex/id,dx,sex/2,I10,M",
        "\"a, b\",sex,dx/1,M,I10/\uFEFF\"a, b\",dx,sex/2,I10,M"
      })
  void rejectsSecondHeaderThatChangesAUsedColumn(String text, @TempDir Path directory) {
    assertThatThrownBy(() -> readLines(directory, text.replace('/', '\n')))
        .isInstanceOf(InvalidRecordsException.class)
        .hasMessageContaining("the header is repeated");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id,sex,dx,note/1,M,I10,a/id,sex,dx,remark/2,M,I10,b    | 2 4
          id,sex,dx,/1,M,I10,/id,sex,dx/2,M,I10                  | 2 4
          id,sex,dx,/1,M,I10,/Doe, J,M,I10/3,F,J44               | 2 3? 4
          id,sex,dx,,/1,M,I10,,/Doe, J, Jr,,I10                  | 2 3?
          id,sex,dx/1,M,I10id,sex,dx/2,M,I10                     | 2? 3
          "a, b",sex,dx/1,M,I10/\uFEFF"a, b",sex,dx/2,M,I10      | 2 4
          mrn,sex,dx/MRN,Sex at birth,Diagnosis/1,M,I10          | 3
          smoker,sex,dx/no,M,I10/smoker,M,I10                    | 2 3
          id,sex,dx,gout,copd/a,M,gout,gout,copd/P7,M,,gout,copd | 2 3
          sex,dx/M,I10/NA,NA/NULL,/,                             | 2 3 4
          sex,dx,ward/M,I10,a/day,,/-,-,-/ICU: east,,/---,---,-- | 2 3? 4? 5?
          sex,dx/M,I10/Source: EHR                               | 2
          id,sex,dx/1,M,I10/NA,NA,NA/Total,,/text,text,code      | 2 3?
          id,sex,dx/,-,-/1,M,I10                                 | 3
          extent,mrn,sex,dx/Part,1,F,J44/Total,2,M,I10/Total,3,,/Total,,M, | 2 3? 4?
          id,sex,dx/1,M,I10/1 Average,,/Grand Count,,/CD4 count,, | 2 3? 4? 5
          mrn,sex,dx,a,b/1,M,I10,,/A1,,,Day,Unit                 | 2 3?
          """)
  void scoresOrListsEachPossibleRecord(String text, String expectedLines, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("records.csv"), text.replace('/', '\n'));
    List<String> lines = new ArrayList<>();

    CsvRecords.createUnlabelled(file, SCHEMA, FeatureMap.createLogarithmic(1024, SCHEMA))
        .readRecords(
            record -> lines.add(Long.toString(record.getPosition())),
            row -> {
              if (row.kind() != SkippedRow.Kind.ANNOTATION) {
                lines.add(row.line() + "?");
              }
            });

    assertThat(String.join(" ", lines)).isEqualTo(expectedLines);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mrn,sex,dx/1,M,I10/mrn,medical record number/dx,diagnosis",
        "mrn,sex,dx/1,M,I10/mrn,count,/Total,1,",
        "mrn,sex,dx/1,M,I10/sex,mrn/M,1"
      })
  void readsRecordsAboveAFooterWithColumnNames(String text, @TempDir Path directory)
      throws IOException {
    String footer = text.replace('/', '\n');

    assertThat(readLines(directory, footer)).containsExactly(2L);
    assertThat(readLines(directory, footer + "\nmrn,sex,dx\n2,F,J44")).containsExactly(2L, 6L);
    assertThatThrownBy(() -> readLines(directory, footer + "\n2,J44,F"))
        .hasMessageContaining("line 3: the header is repeated");
  }

  @Test
  void readsRecordsAboveAPaddedLegend(@TempDir Path directory) throws IOException {
    String text = "mrn,sex,dx\n1,M,I10\nmrn,medical record number,\nsex,sex at birth,\n";

    assertThat(readLines(directory, text)).containsExactly(2L);
    assertThatThrownBy(() -> readLines(directory, text + "2,J44,F"))
        .hasMessageContaining("line 3: the header is repeated");
  }

  @Test
  @ExpectedToFail(
      value = "the row has the same bytes as a record with rare categories",
      withExceptions = MultipleFailuresError.class)
  void rejectsSecondHeaderWithOnlyOtherNames(@TempDir Path directory) {
    String text = "id,sex,dx\n1,M,I10\npatient,diagnosis,gender\n2,I10,M\n";

    assertSoftly(
        softly ->
            softly
                .assertThat(catchThrowable(() -> readLines(directory, text)))
                .isInstanceOf(InvalidRecordsException.class));
  }

  @Test
  void patientUnitReportsASecondHeaderAfterAnyNumberOfWarnings(@TempDir Path directory)
      throws IOException {
    String rows = "1,0,M,I10\n".repeat(200) + "1,,M,I10\n".repeat(11) + "2,1,M,I10\n";
    Path file =
        Files.writeString(
            directory.resolve("records.csv"), "mrn,y,sex,dx\n" + rows + "mrn,y,icd,gender\n");

    CsvSummary summary = new CsvRecords(file, SCHEMA, 1024).readPatientRows((_, _) -> {});

    assertThat(summary.getRecordCount()).isEqualTo(201);
    assertThat(summary.listWarnings().getFirst()).contains("line 214: the header is repeated");
  }

  @Test
  @ExpectedToFail(
      value = "the sensitivity bound forbids one row to change how others are read",
      withExceptions = MultipleFailuresError.class)
  void patientUnitReadsNoRowByTheWrongHeader(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("records.csv"), "mrn,y,sex,dx\n1,0,M,I10\ndx,y,sex,mrn\nJ44,1,M,2\n");
    List<String> ids = new ArrayList<>();

    new CsvRecords(file, SCHEMA, 1024).readPatientRows((_, id) -> ids.add(id));

    assertThat(ids).contains("1");
    assertSoftly(softly -> softly.assertThat(ids).doesNotContain("j44"));
  }

  /** The first file has row names and no labels, and its dx column holds 0 or 1. */
  @Test
  void readsTrailingSeparatorsOnlyIfRowNamesAreExcluded(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("records.csv");
    var records = new CsvRecords(file, SCHEMA, 1024);

    Files.writeString(file, "mrn,sex,dx,y\n1,70,M,1,\n2,71,F,0,\n");
    assertThatThrownBy(() -> records.forEach(_ -> {})).hasMessageContaining("row names");

    Files.writeString(file, "mrn,sex,dx,y\n70,M,I10,1,\n71,F,J44,0,\n70,M,J44,0,\n");
    assertThat(records.readRecords(_ -> {}, _ -> {}).getRecordCount()).isEqualTo(3);
  }

  /** The first field is a row name, so the true crp is "positive", and the comment is empty. */
  @Test
  @ExpectedToFail(
      value = "the row has the same bytes as a valid one with a trailing separator",
      withExceptions = MultipleFailuresError.class)
  void rejectsRowNamesBeforeAnInvalidNumber(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("records.csv"), "mrn,age,crp,comment\n1,101,70,positive,\n");
    RecordSchema schema = RecordSchema.create("y", null, null, null, List.of("age", "crp"), null);
    CsvRecords records =
        CsvRecords.createUnlabelled(file, schema, FeatureMap.createLogarithmic(1024, schema));

    assertSoftly(
        softly ->
            softly
                .assertThat(catchThrowable(() -> records.forEach(_ -> {})))
                .isInstanceOf(InvalidRecordsException.class));
  }

  @Test
  @ExpectedToFail(
      value = "each row has the same bytes as a record with missing values",
      withExceptions = MultipleFailuresError.class)
  void skipsAPaddedLegend(@TempDir Path directory) throws IOException {
    List<Long> lines = readLines(directory, "id,sex,dx\n1,M,I10\nLegend,,\nM,male,\n");

    assertSoftly(softly -> softly.assertThat(lines).containsExactly(2L));
  }

  /** The true cells of line 3 are "Doe, J", M and an empty dx. */
  @Test
  @ExpectedToFail(
      value = "the row has the same bytes as a padded one with rare categories",
      withExceptions = MultipleFailuresError.class)
  void skipsAShiftedRowWithAnEmptyLastCellUnderAPaddedHeader(@TempDir Path directory)
      throws IOException {
    List<Long> lines = readLines(directory, "id,sex,dx,\nRoe,M,I10,\nDoe, J,M,\n");

    assertSoftly(softly -> softly.assertThat(lines).containsExactly(2L));
  }

  @Test
  void skipsTotalsWithACountInTheIdColumn(@TempDir Path directory) throws IOException {
    List<Long> lines =
        readLines(directory, "site,mrn,sex,dx\nA,101,F,I10\nA,102,F,J44\nTotal,2,F,\n", "mrn");

    assertThat(lines).containsExactly(2L, 3L);
  }

  @Test
  @ExpectedToFail(
      value = "the row has the form of a record without a first cell and categories",
      withExceptions = MultipleFailuresError.class)
  void skipsTotalsWithACountInTheIdColumnAndNoCaption(@TempDir Path directory) throws IOException {
    List<Long> lines =
        readLines(directory, "site,mrn,sex,dx\nA,101,F,I10\nA,102,F,J44\n,2,,\n", "mrn");

    assertSoftly(softly -> softly.assertThat(lines).containsExactly(2L, 3L));
  }

  private static List<Long> readLines(Path directory, String text, String... idColumns)
      throws IOException {
    Path file = Files.writeString(directory.resolve("records.csv"), text);
    List<Long> lines = new ArrayList<>();
    CsvRecords.createUnlabelled(file, SCHEMA, FeatureMap.createLogarithmic(1024, SCHEMA))
        .readRows(List.of(idColumns), row -> lines.add(row.record().getPosition()), (_, _) -> {});
    return lines;
  }
}
