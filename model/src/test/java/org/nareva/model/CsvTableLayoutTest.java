package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static List<Long> readLines(Path directory, String text, String... idColumns)
      throws IOException {
    Path file = Files.writeString(directory.resolve("records.csv"), text);
    List<Long> lines = new ArrayList<>();
    CsvRecords.createUnlabelled(file, SCHEMA, 1024)
        .readRows(List.of(idColumns), row -> lines.add(row.record().getPosition()), (_, _) -> {});
    return lines;
  }
}
