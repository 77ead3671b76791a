package org.nareva.model.patient;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nareva.model.ModelFile;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.SizeClasses;
import org.nareva.privacy.SumRange;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecords;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;

/** Adds one patient's lines to a file, and measures the change in the site's integer vector. */
class PatientSensitivityTest {
  private static final int DIMENSION = 4000;
  private static final String HEADER = "id,ward,lab,dose,codes,readmitted";
  private static final RecordSchema SCHEMA =
      RecordSchema.fromJson(
          "readmitted",
          null,
          null,
          List.of("ward"),
          List.of("lab", "dose"),
          List.of("codes"),
          null,
          3,
          "id",
          new EvaluationSettings(0.5, Map.of("ward", List.of("a", "w1"))));

  /** The added patient's lines. The others have the ids 0 to 29, and numbers such as 1.015. */
  private static final List<String> ADDED_LINES =
      List.of(
          "X7,rare,1,2,A B C,1",
          " x7 ,a,1e308,-1e308,A,0",
          "\"=\"\"X7\"\"\",a,\"0,95\",\"1,5\",A,1",
          "X7,a,1,2,"
              + IntStream.range(0, 9000).mapToObj(i -> "c" + i).collect(Collectors.joining(" "))
              + ",1",
          "X7,\"a,1,2,A,1",
          "X7,a,1,2,\"A\nB\",1",
          "X7,a,pending,2,A,1",
          "X7,a,1,2,A,maybe",
          "3,X7,a,1,2,A,1",
          "X7",
          "X7,\uDBFF\uDFFE\uDBFF\uDFFF\0,1,2,A,1",
          ",a,1,2,A,1",
          HEADER,
          HEADER.replace(',', ';'));

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, 4 * ADDED_LINES.size());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onePatientChangesTheRoundedSumByAtMostTheSensitivity(int seed) throws IOException {
    var random = new Random(seed);
    List<String> lines = createLines(random, random.nextInt(4) * 100);
    List<String> neighbor = new ArrayList<>(lines);
    for (int remaining = 1 << random.nextInt(8); remaining > 0; remaining--) {
      int choice = seed < 2 * ADDED_LINES.size() ? seed : random.nextInt(1000);
      neighbor.add(
          random.nextInt(neighbor.size() + 1),
          ADDED_LINES.get(choice % ADDED_LINES.size()).replaceAll("(?i)x7", "$0-" + seed));
    }

    assertThat(measureChange(lines, neighbor, random)).isLessThanOrEqualTo(1);
  }

  @Test
  void boundIsTightAndTwoPatientsExceedIt() throws IOException {
    List<String> onePatient = Collections.nCopies(50, ADDED_LINES.getFirst());
    List<String> twoPatients =
        Stream.concat(onePatient.stream(), onePatient.stream().map(line -> "Y" + line)).toList();

    assertThat(measureChange(List.of(), onePatient, new Random(1))).isBetween(0.99, 1.0);
    // Only one of the two is held out, so their vectors are orthogonal.
    assertThat(measureChange(List.of(), twoPatients, new Random(1))).isGreaterThan(1.4);
  }

  @Test
  void invalidLinesAndTheOrderOfPatientsChangeNothing() throws IOException {
    var random = new Random(2);
    List<String> lines = createLines(random, 200);
    List<String> neighbor = new ArrayList<>(lines);
    neighbor.sort(Comparator.comparing(line -> line.substring(0, line.indexOf(','))));
    String oversized = "X7," + "a".repeat(3 << 20);
    neighbor.add(100, oversized);
    neighbor.addAll(50, Collections.nCopies(31, "X7,\"a,1,2,A,1"));
    neighbor.add(oversized);

    assertThat(measureChange(lines, neighbor, random)).isZero();
  }

  private static List<String> createLines(Random random, int count) {
    return Stream.generate(
            () ->
                "%d,w%d,1.0%d,%d,\"c%d c%d\",%d"
                    .formatted(
                        random.nextInt(30),
                        random.nextInt(3),
                        random.nextInt(10, 99),
                        random.nextInt(500),
                        random.nextInt(9),
                        random.nextInt(900),
                        random.nextInt(2)))
        .limit(count)
        .toList();
  }

  /** Returns the largest distance over several queries, as a fraction of the sensitivity. */
  private double measureChange(List<String> lines, List<String> neighbor, Random random)
      throws IOException {
    double maxChange = 0;
    try (EncodedRecords first = encodeLines(lines);
        EncodedRecords second = encodeLines(neighbor)) {
      for (int trial = 0; trial < 24; trial++) {
        // With a small size class, the projection is active.
        int size = trial < 16 ? 0 : 1 + random.nextInt(8);
        int[] sizes = new int[random.nextBoolean() ? 8 : 1400];
        sizes[0] = size;
        Calibration calibration =
            Calibration.compute(
                Query.PATIENT_STATISTICS,
                SumRange.ROTATED,
                DIMENSION,
                SizeClasses.create(sizes),
                8,
                1L << random.nextInt(30, 52));
        FloatTensors model =
            createModel(random, /* hasEncoding= */ trial % 4 != 0, /* isExtreme= */ trial % 4 == 3);
        long[] difference =
            new PatientTrainer(first, SCHEMA).computeSum(model).roundValues(calibration, size);
        long[] other =
            new PatientTrainer(second, SCHEMA).computeSum(model).roundValues(calibration, size);
        Arrays.setAll(difference, index -> difference[index] - other[index]);
        double norm =
            Math.sqrt(Arrays.stream(difference).asDoubleStream().map(value -> value * value).sum());
        maxChange = Math.max(maxChange, norm / calibration.getBound());
      }
    }
    return maxChange;
  }

  private static FloatTensors createModel(Random random, boolean hasEncoding, boolean isExtreme) {
    var layout = new RoundLayout(DIMENSION, SCHEMA);
    double[] counts = new double[layout.length];
    // Random counts give arbitrary frequencies, knots and norms, as a dishonest aggregator could.
    double density = random.nextDouble() * random.nextDouble();
    Arrays.setAll(counts, _ -> random.nextDouble() < density ? 1000 * random.nextDouble() : 0);
    counts[0] = 2000 * random.nextDouble();
    if (random.nextBoolean()) {
      Arrays.fill(counts, layout.sizesStart, layout.getTreeStart(0), 0);
    }
    return new FloatTensors(
        ModelFile.createLayout(DIMENSION),
        drawValues(random, DIMENSION, isExtreme),
        hasEncoding ? FeatureEncoding.estimate(layout, counts, 1).toMetadata() : Map.of());
  }

  private static float[] drawValues(Random random, int count, boolean isExtreme) {
    float[] values = new float[count];
    for (int i = 0; i < count; i++) {
      values[i] = random.nextFloat() * random.nextFloat();
    }
    if (isExtreme && random.nextBoolean()) {
      float[] extremes = {
        0,
        -0.0199f,
        -1e9f,
        1e9f,
        Float.MAX_VALUE,
        Float.MIN_VALUE,
        Float.NaN,
        Float.POSITIVE_INFINITY
      };
      values[random.nextInt(count)] = extremes[random.nextInt(extremes.length)];
    }
    return values;
  }

  private EncodedRecords encodeLines(List<String> lines) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("records.csv"), HEADER + "\n" + String.join("\n", lines));
    return EncodedRecords.encodeFile(
        new CsvRecords(file, SCHEMA, FeatureMap.createRaw(DIMENSION, SCHEMA)),
        directory,
        /* groupedByPatient= */ true);
  }
}
