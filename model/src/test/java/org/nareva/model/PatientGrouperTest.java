package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatientGrouperTest {
  @TempDir Path directory;

  /** Groups records.csv of the working directory, and prints the record and patient counts. */
  static final class GroupingProgram {
    private GroupingProgram() {}

    public static void main(String[] arguments) throws IOException {
      RecordSchema schema =
          RecordSchema.fromJson("y", null, null, List.of("x"), null, null, null, 3, "id", null);
      var positions = new LongSummaryStatistics();
      PatientGrouper.groupRecords(
          new CsvRecords(Path.of("records.csv"), schema, 100),
          Path.of("."),
          record -> positions.accept(record.getPosition()));
      System.out.println(positions.getCount() + " of " + (positions.getMax() + 1));
    }
  }

  @Test
  void groupsAHospitalsPatientsInASmallHeap() throws Exception {
    Files.writeString(
        directory.resolve("records.csv"),
        IntStream.range(0, 500_000)
            .mapToObj(row -> row % 400_000 + ",a,1")
            .collect(Collectors.joining("\n", "id,x,y\n", "")));
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                GroupingProgram.class.getName())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    assertThat(Files.readAllLines(output)).contains("500000 of 400000");
  }

  /** A run has 3 rows or fewer, so 1,000 rows need three levels of merging. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 48, 49, 1000})
  void externalSortIsStable(int rowCount) throws IOException {
    var random = new Random(rowCount);
    Comparator<int[]> comparator = Comparator.comparingInt(row -> row[0]);
    List<int[]> expected = new ArrayList<>();
    List<int[]> actual = new ArrayList<>();
    try (var sorter = new ExternalSorter(directory, comparator, 120)) {
      for (int index = 0; index < rowCount; index++) {
        expected.add(random.ints(random.nextInt(2, 9), 0, 50).toArray());
        sorter.addRow(expected.getLast());
      }
      sorter.visitRows(actual::add);
    }

    expected.sort(comparator);
    assertThat(actual).containsExactlyElementsOf(expected);
  }
}
