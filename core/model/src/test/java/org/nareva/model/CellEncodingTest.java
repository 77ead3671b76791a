package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.model.fitting.CsvRecordsTest;
import org.nareva.records.CodeSystem;
import org.nareva.records.CsvRecords;
import org.nareva.records.RecordSchema;
import org.opentest4j.MultipleFailuresError;

class CellEncodingTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          text code      | 042               | 0042          | false
          text code      | 00845             | 0845          | false
          text code      | 250.1             | 250.10        | false
          text code      | 00100             | 0100          | false
          text code      | v57               | V57           | true
          text code      | 470.0             | 470           | true
          text code      | 470.00            | 470           | true
          text code      | 042.0             | 042           | false
          text code      | ="0470"           | 0470          | true
          text code      | '0470             | 0470          | true
          text code      | #NV               | ``            | true
          text code      | #3                | ``            | false
          text           | 250.0             | 250           | false
          icd9           | 250.0             | 250           | false
          icd9           | ="038.9"          | 0389          | true
          category       | t                 | 1             | true
          category       | WAHR              | true          | true
          category       | Checked           | yes           | true
          category       | FALSCH            | 0             | true
          text           | t                 | 1             | false
          number         | 85+               | >=85          | true
          number         | 1.9 H             | 1.9           | true
          number         | <0.5 (L)          | <0.5          | true
          number         | ="1.9"            | 1.9           | true
          number         | #NV               | ``            | true
          number         | #WERT!            | ``            | true
          number         | UNK               | ``            | true
          text code      | NA                | ``            | true
          text code      | Na                | ``            | false
          category       | 1,000             | 1             | false
          category       | -                 | ``            | false
          category       | Na                | ``            | false
          category       | N/A               | ``            | true
          category       | 3.0               | 3             | true
          category       | Yes               | 1             | true
          text           | Y                 | 1             | false
          integer        | 0470              | 470.0         | true
          integer        | 00                | 0             | true
          integer        | 10                | 1             | false
          icd10          | E11.9             | E119          | true
          icd10          | E11.9             | E11.90        | false
          icd9           | 250.00            | 25000         | true
          icd9           | 38.9              | 038.9         | true
          icd9           | 38.9              | 389           | false
          icd9           | 42                | 042           | true
          icd9           | 042               | 0042          | false
          icd9           | 8.45              | 00845         | true
          icd9           | 250.1             | 250.10        | false
          icd9           | V57.1             | v571          | true
          icd9_procedure | 0.66              | 0066          | true
          icd9_procedure | 38.93             | 3893          | true
          ndc            | 0002-8215-01      | 00002-8215-01 | true
          ndc            | 50242-040-62      | 50242004062   | true
          ndc            | 12345-678-90      | 12345-6789-0  | false
          code list      | {I10,E11.9}       | I10 E11.9     | true
          code list      | ["I10","E11.9"]   | I10 E11.9     | true
          code list      | ['I10', 'E11.9']  | I10 E11.9     | true
          code list      | c("I10", "E11.9") | I10 E11.9     | true
          code list      | []                | ``            | true
          code list      | K Na              | K             | false
          code list      | I10;NA            | I10           | true
          code list      | c("I10", NA)      | I10           | true
          number         | 10⁹               | 1e9           | true
          number         | >10⁵              | >100000       | true
          number         | 2,5 × 10⁻³        | 0.0025        | true
          number         | .                 | ``            | true
          number         | <NA>              | ``            | true
          number         | <0.01             | ``            | false
          number         | >300              | ``            | false
          number         | >300              | 300           | false
          number         | >300              | <300          | false
          number         | <1                | <100          | false
          number         | < 0,01            | <0.01         | true
          number         | ≥60               | >=60          | true
          """)
  void comparesCells(String type, String first, String second, boolean isEqual) throws IOException {
    for (RecordSchema schema : createSchemas(type, RecordSchema.LATEST_ENCODING)) {
      assertThat(encodeCell(schema, first).equals(encodeCell(schema, second)))
          .as(schema.toString())
          .isEqualTo(isEqual);
    }
  }

  /** Saved models depend on these features. Those of encoding 1 are from release 0.1.0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | category  | 042                  | 2542992=1.0
          1 | category  | 0042                 | 2542992=1.0
          1 | category  | 250.10               | 1013100=1.0
          1 | category  | Na                   | 3131054=1.0
          1 | category  | -                    | 3131054=1.0
          1 | category  | Yes                  | 898775=1.0
          1 | code list | {I10,E11.9} 038.90 n | 3563795=1.0 2223914=1.0 2663119=1.0 1944408=1.0
          1 | number    | -1,234.5             | 699792=-7.119231 861281=1.0
          2 | category  | 042                  | 779069=1.0
          2 | category  | 0042                 | 3779775=1.0
          2 | category  | 250.10               | 808220=1.0
          2 | category  | Na                   | 91105=1.0
          2 | category  | -                    | 98628=1.0
          2 | category  | Yes                  | 898775=1.0
          2 | code list | {I10,E11.9} 038.90 n | 3809556=1.0 988254=1.0 3032730=1.0 3846028=1.0
          3 | category  | 0042                 | 3779775=1.0
          3 | code list | I10 NA               | 3809556=1.0 91105=1.0
          3 | category  | WAHR                 | 898775=1.0
          2 | number    | -1,234.5             | 699792=-7.119231 861281=1.0
          2 | number    | <0.01                | 699792=0.0099503305 1114890=1.0 1976764=1.0
          """)
  void featuresNeverChange(int encoding, String type, String cell, String expected)
      throws IOException {
    assertThat(encodeCell(createSchemas(type, encoding).getFirst(), cell))
        .isEqualTo("true " + expected);
  }

  @ParameterizedTest
  @CsvSource({"2, 470.0, 470", "2, WAHR, 1", "1, t, 1", "1, #NV, NA"})
  void releasedEncodingKeepsASpellingApartAndWarns(int encoding, String cell, String plainCell)
      throws IOException {
    RecordSchema schema = createSchemas("category", encoding).getFirst();
    var records = new CsvRecords(directory.resolve("records.csv"), schema, 1000);

    String plainFeatures = encodeCell(schema, plainCell);
    assertThat(records.readRecords(_ -> {}, _ -> {}).listWarnings()).isEmpty();
    assertThat(encodeCell(schema, cell)).isNotEqualTo(plainFeatures);
    assertThat(records.readRecords(_ -> {}, _ -> {}).listWarnings().getFirst())
        .contains("line 2, column \"x\"", "records.encoding");
  }

  @ParameterizedTest
  @CsvSource({"1, 10⁹", "2, >10⁵", "3, 10⁹", "4, 5²", "4, 110²", "4, 1.10²", "4, 1₂", "4, ①"})
  void numberThatNormalizationWouldChangeIsInvalid(int encoding, String cell) {
    assertThatThrownBy(() -> encodeCell(createSchemas("number", encoding).getFirst(), cell))
        .hasMessageContainingAll("line 2, column \"x\"", "superscript");
  }

  @ParameterizedTest
  @CsvSource({
    "1, category, 250.1/250.10, warning, code_systems",
    "1, code list, 042 42, warning, code_systems",
    "3, category, 38/38.0/38.9, warning, code_systems",
    "3, category, F/M/N, warning, code_systems",
    "3, code list, I10 NA, warning, NA in a list",
    "4, category, 470/470.0, warning, code_systems",
    "4, category, T/1, warning, code_systems",
    "4, category, 250/250.0/250.01, error, code_systems",
    "4, code list, 38.9 38/38.0, error, code_systems",
    "4, category, F/M/N, error, code_systems",
    "4, category, F/f/M/250.0/250.01, none, ''",
    "4, category, Y/1/N/0/U/true, none, ''",
    "4, text, F/M/N/250/250.0/250.01, none, ''"
  })
  void namesValuesThatAreMergedOrSplit(
      int encoding, String type, String cells, String severity, String message) throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.csv"), "x,y\n" + cells.replace("/", ",1\n") + ",0");
    var records = new CsvRecords(file, createSchemas(type, encoding).getFirst(), 1000);

    if (severity.equals("error")) {
      assertThatThrownBy(() -> records.forEach(_ -> {})).hasMessageContaining(message);
    } else {
      assertThat(records.readRecords(_ -> {}, _ -> {}).listWarnings())
          .hasSize(severity.equals("warning") ? 1 : 0)
          .allMatch(warning -> warning.contains(message));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "+, -, +/-//NA/?/null/-, 100",
    "T, F, TRUE/FALSE/t/f/1/no, 101010",
    "F, T, TRUE/FALSE, 01",
    "F, S, F/S/0/no, 10",
    "1, '', 1//NA/-, 1000"
  })
  void labelMatchesOnlyItsOwnList(String positive, String negative, String labels, String expected)
      throws IOException {
    RecordSchema schema =
        RecordSchema.create("y", List.of(positive), List.of(negative), null, List.of("x"), null);
    Path file =
        Files.writeString(directory.resolve("a.csv"), "x,y\n5," + labels.replace("/", "\n5,"));
    var outcomes = new StringBuilder();

    new CsvRecords(file, schema, 1000).forEach(row -> outcomes.append(row.isPositive() ? 1 : 0));

    assertThat(outcomes).hasToString(expected);
  }

  @Test
  void rejectsNdcOfTenDigits() {
    assertThatThrownBy(() -> encodeCell(createSchemas("ndc", 2).getFirst(), "0002821501"))
        .hasMessageContainingAll("line 2, column \"x\"", "ambiguous without its hyphens");
  }

  @Test
  @ExpectedToFail(
      value = "a spreadsheet also writes the code 250 as 250.0",
      withExceptions = MultipleFailuresError.class)
  void codesWithAndWithoutADecimalZeroDifferByDefault() throws IOException {
    RecordSchema schema = createSchemas("category", RecordSchema.LATEST_ENCODING).getFirst();
    String plainFeatures = encodeCell(schema, "250");
    String decimalFeatures = encodeCell(schema, "250.0");

    assertSoftly(softly -> softly.assertThat(decimalFeatures).isNotEqualTo(plainFeatures));
  }

  /** Returns a schema for each kind of column that can hold a cell of {@code type}. */
  private static List<RecordSchema> createSchemas(String type, int encoding) {
    List<String> column = List.of("x");
    Map<String, CodeSystem> systems =
        List.of("text code", "category", "code list", "number").contains(type)
            ? Map.of()
            : Map.of("X", CodeSystem.parseName(type));
    var category =
        RecordSchema.fromJson("y", null, null, column, null, null, systems, encoding, null, null);
    var codeList =
        RecordSchema.fromJson("y", null, null, null, null, column, systems, encoding, null, null);
    return switch (type) {
      case "category" -> List.of(category);
      case "code list" -> List.of(codeList);
      case "number" ->
          List.of(
              RecordSchema.fromJson(
                  "y", null, null, null, column, null, null, encoding, null, null));
      default -> List.of(category, codeList);
    };
  }

  private String encodeCell(RecordSchema schema, String cell) throws IOException {
    String text = "x,y\n\"" + cell.replace("\"", "\"\"") + "\",1\n";
    Path file = Files.writeString(directory.resolve("records.csv"), text);
    return CsvRecordsTest.describeRecords(new CsvRecords(file, schema, ModelFile.DEFAULT_DIMENSION))
        .getFirst();
  }
}
