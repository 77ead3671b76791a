package org.nareva.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatientGrouperTest {
  @TempDir Path directory;

  /** Each of arguments[0] sites groups records.csv, and prints its record and patient counts. */
  static final class GroupingProgram {
    private GroupingProgram() {}

    public static void main(String[] arguments) throws Exception {
      Callable<String> site = GroupingProgram::countRecords;
      try (var executor = Executors.newCachedThreadPool()) {
        for (Future<String> result :
            executor.invokeAll(Collections.nCopies(Integer.parseInt(arguments[0]), site))) {
          System.out.println(result.get());
        }
      }
    }

    private static String countRecords() throws IOException {
      RecordSchema schema =
          RecordSchema.fromJson("y", null, null, null, List.of("x"), null, null, 3, "id", null);
      var source = new CsvRecords(Path.of("records.csv"), schema, 100);
      var positions = new LongSummaryStatistics();
      try (var records =
          EncodedRecords.encodeFile(source, Path.of("."), /* groupedByPatient= */ true)) {
        records.forEach(record -> positions.accept(record.getPosition()));
      }
      return positions.getCount() + " of " + (positions.getMax() + 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 400000, 1, 24", "6, 70000, 70000, 64"})
  void groupsAHospitalsPatientsInASmallHeap(
      int siteCount, int patientCount, int valueCount, int heapMebibytes) throws Exception {
    int rowCount = patientCount + 1000;
    Files.writeString(
        directory.resolve("records.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(row -> (row % patientCount) + "," + (row % valueCount) + ",1")
            .collect(Collectors.joining("\n", "id,x,y\n", "")));
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                GroupingProgram.class.getName(),
                Integer.toString(siteCount))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    assertThat(Files.readAllLines(output)).contains(rowCount + " of " + patientCount);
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
