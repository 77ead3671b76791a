package org.nareva.records.recipes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both example exports describe the same four invented patients. */
public class RecipesTest {
  public static final Path EXAMPLES = Path.of("../../examples/recipes");

  /** Without the patient id. */
  public static final List<String> EXPECTED_ROWS =
      List.of(
          "11,2024-01-15,74,female,0,12,0,0,E11.9 I50.9,02HV33Z,1,0",
          "14,2024-02-16,74,female,0,2,1,1,N17.9,,0,0",
          "21,2024-03-05,86,male,0,4,0,0,J18.9,,1,1",
          "31,2024-04-04,53,female,0,2,0,0,C50.9,,0,0",
          "32,2024-04-21,53,female,1,1,1,0,Z51.11,3E04305,0,0");

  @TempDir Path directory;
  private final List<String> messages = new ArrayList<>();

  @BeforeEach
  void copyExamples() throws IOException {
    PathUtils.copyDirectory(EXAMPLES, directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          omop/visit_occurrence.csv ~ ,                    ~ ;
          omop/visit_occurrence.csv ~ ,(\\d+)(?=[,\\n])    ~ ,$1.0
          omop/visit_occurrence.csv ~ (2024-..-..)         ~ $1 00:00:00
          omop/visit_occurrence.csv ~ 2024-(..)-           ~ 2024$1
          omop/visit_occurrence.csv ~ ,,                   ~ ,NULL,
          omop/visit_occurrence.csv ~ discharged_to        ~ DISCHARGE_TO
          omop/person.csv           ~ (?m)(.)$             ~ $1,
          omop/person.csv           ~ (?s)(.+)             ~ $1$1
          fhir/Encounter.ndjson     ~ (?s)(.+)             ~ $1$1
          fhir/Encounter.ndjson     ~ Patient/(.)          ~ https://example.org/R4/Patient/$1/_history/2
          fhir/Encounter.ndjson     ~ ("start":"2024-06-28) ~ "end":"2024-06-29",$1
          fhir/Encounter.ndjson     ~ http[^"]+","code":"other-hcf ~ https://www.nubc.org/CodeSystem/PatDischargeStatus","code":"02
          fhir/Patient.ndjson       ~ ^                    ~ \uFEFF
          """)
  void derivesTheSameRowsFromEachSpelling(String file, String pattern, String replacement)
      throws IOException {
    editFile(file, pattern, replacement);
    assertThat(deriveRows(createRecipe(file), messages)).isEqualTo(EXPECTED_ROWS);
    assertThat(messages).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          omop/visit_occurrence.csv ~ ELECTIVE        ~ PLANNED ~ --elective
          omop/visit_occurrence.csv ~ (?s)14,1.*      ~ 14,1,92 ~ line 5: the row does not have
          omop/visit_occurrence.csv ~ visit_end_date  ~ end     ~ lacks the column visit_end_date
          omop/visit_occurrence.csv ~ 2024-(..)-(..)  ~ $1/$2/2024 ~ 4 of 4 patients have an invalid value
          omop/person.csv           ~ 3,8532          ~ 9,8532  ~ visits of 1 patients whom it does not list
          omop/death.csv            ~ 2,2024          ~ 1.2E+11,2024 ~ line 2: person_id is not an integer
          fhir/Encounter.ndjson     ~ (?s)2024-03-05.* ~ secret ~ line 5: the JSON is invalid or incomplete
          fhir/Encounter.ndjson     ~ Patient/2       ~ Group/2 ~ line 5: subject.reference
          fhir/Encounter.ndjson     ~ "class":(.*?})  ~ "class":[$1] ~ export R4
          fhir/Patient.ndjson       ~ "id":"(1)"      ~ $0,"link":[{"type":"replaced-by","other":{"reference":"Patient/1"}}] ~ cycle
          """)
  void rejectsAWrongExport(String file, String pattern, String replacement, String expected)
      throws IOException {
    editFile(file, pattern, replacement);
    assertThatThrownBy(() -> deriveRows(createRecipe(file), messages))
        .hasMessageContaining(expected)
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          omop/visit_occurrence.csv ~ 2024-02-16 ~ 2024-02-13 ~ line 5: the visit ends before it begins
          fhir/Encounter.ndjson     ~ 2024-02-16 ~ 2024-02-30 ~ line 4: period.end is not a day of the calendar
          omop/person.csv           ~ 1950       ~ 50         ~ line 2: year_of_birth does not begin with a year of four digits
          """)
  void skipsOnlyThePatientOfAnInvalidValue(
      String file, String pattern, String replacement, String expected) throws IOException {
    editFile(file, pattern, replacement);
    assertThat(deriveRows(createRecipe(file), messages)).isEqualTo(EXPECTED_ROWS.subList(2, 5));
    assertThat(messages).singleElement().asString().endsWith(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          omop/condition_occurrence.csv ~ 2,11,X99
          fhir/Condition.ndjson ~ {"resourceType":"Condition","id":"x","subject":{"reference":"Patient/2"},"encounter":{"reference":"Encounter/11"},"code":{"coding":[{"code":"X99"}]}}
          """)
  void ignoresACodeThatNamesAnotherPatientsVisit(String file, String line) throws IOException {
    Files.writeString(directory.resolve(file), line + "\n", StandardOpenOption.APPEND);
    assertThat(deriveRows(createRecipe(file), messages)).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void followsMergedPatientsAndLinkedDiagnoses() throws IOException {
    editFile(
        "fhir/Encounter.ndjson",
        "(\"id\":\"14\".*)Patient/1\"}",
        "$1Patient/old\"},\"diagnosis\":[{\"condition\":{\"reference\":\"Condition/c14-0\"}}]");
    editFile("fhir/Condition.ndjson", "Encounter/14", "Encounter/13");
    Files.writeString(
        directory.resolve("fhir/Patient.ndjson"),
        """
        {"resourceType":"Patient","id":"old","link":[{"type":"replaced-by","other":{"reference":"Patient/1"}}]}
        {"resourceType":"Encounter","id":"34","status":"cancelled","class":{"code":"IMP"},"subject":{"reference":"Patient/3"},"period":{"start":"2024-04-25"}}
        {"resourceType":"Condition","id":"x","subject":{"reference":"Patient/3"},"verificationStatus":{"coding":[{"code":"refuted"}]},"encounter":{"reference":"Encounter/31"},"code":{"coding":[{"code":"I10"}]}}
        {"resourceType":"Observation","id":"y"}
        """,
        StandardOpenOption.APPEND);
    assertThat(deriveRows(createRecipe("fhir"), messages)).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void readsAGzippedFileOnlyIfItIsComplete() throws IOException {
    Path plain = directory.resolve("fhir/Encounter.ndjson");
    Path compressed = directory.resolve("fhir/1.Encounter.ndjson.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      Files.copy(plain, output);
    }
    Files.delete(plain);
    assertThat(deriveRows(createRecipe("fhir"), messages)).isEqualTo(EXPECTED_ROWS);

    try (var channel = Files.newByteChannel(compressed, StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() - 20);
    }
    assertThatThrownBy(() -> deriveRows(createRecipe("fhir"), messages))
        .hasMessageContaining("gzip file is incomplete");
  }

  public static List<String> deriveRows(Recipe recipe, List<String> messages) throws IOException {
    List<String> rows = new ArrayList<>();
    new StayTable(LocalDate.of(2024, 6, 30), /* hasNoElectiveStays= */ false, messages::add)
        .writeRows(recipe, row -> rows.add(String.join(",", row.subList(1, row.size()))));
    return rows.subList(1, rows.size());
  }

  public static RecipeOptions createOptions(String... electiveValues) {
    return new RecipeOptions(
        List.of(electiveValues), Map.of(), null, /* allowsAbsentReferences= */ false);
  }

  private Recipe createRecipe(String file) {
    return file.startsWith("omop")
        ? OmopRecipe.createForDirectory(directory.resolve("omop"), createOptions("elective"))
        : new FhirRecipe(directory.resolve("fhir"), createOptions());
  }

  private void editFile(String file, String pattern, String replacement) throws IOException {
    String original = Files.readString(directory.resolve(file));
    String edited = original.replaceAll(pattern, replacement);
    assertThat(edited).isNotEqualTo(original);
    Files.writeString(directory.resolve(file), edited);
  }
}
