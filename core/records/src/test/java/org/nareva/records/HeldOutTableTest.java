package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.records.TableImport.Target;

class HeldOutTableTest {
  @TempDir Path directory;

  @Test
  void ownTrainerAndItsEvaluationGetDisjointPatients() throws IOException {
    var settings = new EvaluationSettings(0.3, Map.of());
    String text =
        IntStream.rangeClosed(1, 200)
            .mapToObj(id -> "00%d,%d,F\n".formatted(id, id % 2))
            .collect(Collectors.joining("", "id,died,sex\n", ""));

    Snapshot complete = importText(text, new Target.OwnTrainer("id", List.of(), settings));
    List<String> trained = readIds(complete.selectTrainerView());
    // A site that imports from a database evaluates on its first task's snapshot.
    RecordSchema schema = createSchema(settings);
    Snapshot heldOut = importFile(complete.directory(), new Target.Evaluation(schema, "id"));
    List<String> evaluated = readIds(new HeldOutTable(heldOut, schema).readUnlabelled());

    assertThat(evaluated).hasSizeBetween(40, 80).allMatch(settings::isHeldOut);
    assertThat(trained).hasSize(200 - evaluated.size()).noneMatch(settings::isHeldOut);
  }

  @Test
  void unlabelledRowsMatchTheIndicesOfTheLabelledOnes() throws IOException {
    HeldOutTable table =
        importTable(
            "ID;Died;Sex\n7;1;F\n8;maybe;F\n9;0;M\n007;0;\"a,b\"\n",
            new EvaluationSettings(1, Map.of("sex", List.of("F"))));
    List<List<HeldOutTable.Row>> patients = new ArrayList<>(List.of(new ArrayList<>()));

    table.forEachPatient(row -> patients.getLast().add(row), () -> patients.add(new ArrayList<>()));

    assertThat(table.readUnlabelled().getRecordsPath())
        .hasContent("nareva_patient,ID,Sex\n7,7,F\n8,8,F\n9,9,M\n7,007,\"a,b\"\n");
    assertThat(patients)
        .containsExactlyInAnyOrder(
            List.of(new HeldOutTable.Row(0, true, 0b11), new HeldOutTable.Row(3, false, 0b1)),
            List.of(new HeldOutTable.Row(2, false, 0b1)),
            List.of());
  }

  /** Otherwise a command that needs the label's column would fail only if a row has that value. */
  @Test
  void labelValuesSelectNoRowsOfAnOwnModel() throws IOException {
    var settings = new EvaluationSettings(1, Map.of());

    for (String cell : List.of("1", "1950-03-04", "")) {
      HeldOutTable table = importTable("id,died\n7," + cell + "\n", settings);

      assertThat(table.getRowCount()).isOne();
      assertThat(table.readUnlabelled().getRecordsPath()).hasContent("nareva_patient,id\n7,7\n");
    }
  }

  @Test
  void numberColumnsSelectNoRowsOfAnOwnModel() throws IOException {
    RecordSchema schema =
        RecordSchema.fromJson(
            "died",
            null,
            null,
            null,
            List.of("code"),
            null,
            null,
            RecordSchema.LATEST_ENCODING,
            "id",
            new EvaluationSettings(1, Map.of()));

    for (String cell : List.of("B20", "")) {
      Snapshot snapshot =
          importText("id,died,code\n7,1," + cell + "\n", new Target.Evaluation(schema, "id"));

      assertThat(new HeldOutTable(snapshot, schema).readUnlabelled().getRecordsPath())
          .hasContent("nareva_patient,id,code\n7,7,\n");
    }
  }

  @Test
  void exportWithoutTheLabelIsRejectedAndOneWithoutRowsIsNot() throws IOException {
    var settings = new EvaluationSettings(1, Map.of());

    assertThatThrownBy(() -> importTable("id,sex\n7,F\n", settings)).hasMessageContaining("died");
    assertThat(importTable("id,died\n", settings).getRowCount()).isZero();
  }

  @Test
  void rowIsInTheSubgroupOfEachOfItsCodes() throws IOException {
    RecordSchema federation =
        RecordSchema.fromJson(
            "died",
            null,
            null,
            null,
            null,
            List.of("dx"),
            Map.of("dx", CodeSystem.ICD10),
            5,
            "id",
            null);
    RecordSchema schema =
        federation.selectFeatures(
            List.of(), new EvaluationSettings(1, Map.of("dx", List.of("E11.9", "I50*"))));
    String text = "id,died,dx\n7,1,E119 I50.1\n7,1,I509\n7,1,J44\n";
    List<Integer> groups = new ArrayList<>();

    new HeldOutTable(importText(text, new Target.Evaluation(schema, "id")), schema)
        .forEachPatient(row -> groups.add(row.groups()), () -> {});

    assertThat(groups).containsExactly(0b111, 0b101, 0b001);
    assertThat(schema.evaluation().countSubgroupsPerRecord()).isEqualTo(2);
  }

  private HeldOutTable importTable(String text, EvaluationSettings settings) throws IOException {
    RecordSchema schema = createSchema(settings);
    return new HeldOutTable(importText(text, new Target.Evaluation(schema, "id")), schema);
  }

  private static RecordSchema createSchema(EvaluationSettings settings) {
    return RecordSchema.fromJson(
        "died", null, null, null, null, null, null, RecordSchema.LATEST_ENCODING, "id", settings);
  }

  private Snapshot importText(String text, Target target) throws IOException {
    return importFile(Files.writeString(directory.resolve("export.csv"), text), target);
  }

  private Snapshot importFile(Path file, Target target) throws IOException {
    return TableImport.importTable(
            new RecordsInput.File(file),
            Declaration.NONE,
            target,
            ReadMode.UNATTENDED,
            Files.createTempDirectory(directory, "snapshot"),
            _ -> {})
        .snapshot();
  }

  private static List<String> readIds(Snapshot snapshot) throws IOException {
    return Files.readAllLines(snapshot.getRecordsPath()).stream()
        .skip(1)
        .map(line -> line.substring(0, line.indexOf(',')))
        .toList();
  }
}
