package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.records.CodeSystem;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.Safetensors;

/** Compares each export with {@code predict} on random rows. The encoding is also the seed. */
class ExportCommandTest {
  private static final int ROW_COUNT = 500;
  private static final List<String> CODES =
      List.of("E11.9", "E119", "e11.9", "I10", "I10.", "NA", "Na", "NaN", "042", "42", "", "");
  private static final Pattern BIN_ROW = Pattern.compile("\"x in ([\\[(])(.+), (.+).\",(.+),x,bin");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void onnxModelEqualsPredict(int encoding) throws Exception {
    var random = new Random(encoding);
    double[][] numbers = new double[ROW_COUNT][1];
    String[][] codes = new String[ROW_COUNT][4];
    var text = new StringBuilder("x,codes\n");
    for (int row = 0; row < ROW_COUNT; row++) {
      numbers[row][0] = row == 0 ? Double.NaN : drawNumber(random);
      Arrays.setAll(codes[row], _ -> CODES.get(random.nextInt(CODES.size())));
      text.append("%s,%s\n".formatted(numbers[row][0], String.join(";", codes[row])));
    }
    Path output = directory.resolve("model.onnx");
    double[] expected = predictAndExport(encoding, List.of("codes"), text, output);

    assertOnnxScores(output, numbers, codes, expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void onnxModelEqualsPredictForAListOfOnlyNa(int encoding) throws Exception {
    Path output = directory.resolve("model.onnx");
    String text = "x,codes\n0,NA\n0,NA;I10\n0,NA;NA\n0,NA;null\n0, NA\n0,I10\n0,\n";
    String[][] codes = {
      {"NA", ""}, {"NA", "I10"}, {"NA", "NA"}, {"NA", "null"}, {"", "NA"}, {"I10", ""}, {"", ""}
    };
    double[] expected = predictAndExport(encoding, List.of("codes"), text, output);

    assertOnnxScores(output, new double[codes.length][1], codes, expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void onnxExportRefusesCellsWithOneInputAndTwoScores(int encoding) throws Exception {
    Path output = directory.resolve("model.onnx");
    String text = "x,codes\n0,NA;\n0,[NA]\n";
    double[] expected = predictAndExport(encoding, List.of("codes"), text, output);
    Path csv = Files.writeString(directory.resolve("both.csv"), text + "0,NA\n");

    var result = runCommand("model", "export", directory.resolve("model"), csv, "-o", output);

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.err()).contains("column \"codes\" has both NA");
    assertOnnxScores(output, new double[2][1], new String[][] {{"NA"}, {"NA"}}, expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void onnxModelAppliesInequalitiesAndTheDeclaration(int encoding) throws Exception {
    Files.writeString(
        directory.resolve("records.toml"),
        """
        trailing_separators = true
        columns = { x = { missing = [999, "hemolyzed"] }, codes = { missing = ["UNK"] } }
        """);
    Path output = directory.resolve("model.onnx");
    String text = "x,codes\n<0.01,UNK,\n0.01,UNK;I10,\n85+,,\n999,,\n>999,,\nhemolyzed,E11,\n";
    double[] expected = predictAndExport(encoding, List.of("codes"), text, output);

    OrtEnvironment runtime = OrtEnvironment.getEnvironment();
    double[][] numbers = {{0.01}, {0.01}, {85}, {999}, {999}, {Double.NaN}};
    String[][] comparators = {{"<"}, {""}, {">"}, {""}, {">"}, {""}};
    String[][] codes = {{"UNK", ""}, {"UNK", "I10"}, {"", ""}, {"", ""}, {"", ""}, {"E11", ""}};
    try (var comparatorTensor = OnnxTensor.createTensor(runtime, comparators)) {
      assertOnnxScores(output, numbers, codes, Map.of("x_comparator", comparatorTensor), expected);
    }
  }

  private static void assertOnnxScores(
      Path output, double[][] numbers, String[][] codes, double[] expected) throws Exception {
    assertOnnxScores(output, numbers, codes, Map.of(), expected);
  }

  private static void assertOnnxScores(
      Path output,
      double[][] numbers,
      String[][] codes,
      Map<String, OnnxTensor> otherInputs,
      double[] expected)
      throws Exception {
    OrtEnvironment runtime = OrtEnvironment.getEnvironment();
    try (var session = runtime.createSession(output.toString());
        var numberTensor = OnnxTensor.createTensor(runtime, numbers);
        var codeTensor = OnnxTensor.createTensor(runtime, codes);
        var result =
            session.run(
                ImmutableMap.<String, OnnxTensor>builder()
                    .put("x", numberTensor)
                    .put("codes", codeTensor)
                    .putAll(otherInputs)
                    .buildOrThrow())) {
      assertThat(
              Arrays.stream((float[][]) result.get(0).getValue())
                  .mapToDouble(row -> row[0])
                  .toArray())
          .containsExactly(expected, within(1e-6));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void coefficientTableEqualsPredict(int encoding) throws IOException {
    var random = new Random(encoding);
    double[] numbers = new double[ROW_COUNT];
    Arrays.setAll(numbers, row -> row == 0 ? 181 : drawNumber(random));
    var text = new StringBuilder("x\n");
    Arrays.stream(numbers).forEach(number -> text.append(number).append('\n'));
    Path output = directory.resolve("table.csv");
    double[] expected = predictAndExport(encoding, List.of(), text, output);

    List<String> table = Files.readAllLines(output);
    assertThat(Arrays.stream(numbers).map(number -> applyTable(table, number)).toArray())
        .containsExactly(expected, within(1e-6));
  }

  @ParameterizedTest
  @ValueSource(strings = {"probability", "nareva/node0", "nareva/constant0"})
  void columnNameCannotCollideWithATensorName(String column) throws Exception {
    Path output = directory.resolve("model.onnx");
    double[] expected = predictAndExport(4, List.of(column), "x," + column + "\n3,I10\n", output);

    OrtEnvironment runtime = OrtEnvironment.getEnvironment();
    try (var session = runtime.createSession(output.toString());
        var numberTensor = OnnxTensor.createTensor(runtime, new double[][] {{3}});
        var codeTensor = OnnxTensor.createTensor(runtime, new String[][] {{"I10"}});
        var result = session.run(Map.of("x", numberTensor, column, codeTensor))) {
      assertThat(session.getOutputNames())
          .containsExactly(column.equals("probability") ? "nareva/probability" : "probability");
      assertThat((double) ((float[][]) result.get(0).getValue())[0][0])
          .isCloseTo(expected[0], within(1e-6));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"export", "recalibrate", "finetune"})
  void newOutputIsPrivateAndAReplacedOneKeepsItsMode(String command) throws IOException {
    var text = new StringBuilder("x,y\n");
    for (int row = 0; row < ROW_COUNT; row++) {
      text.append("%d,%d\n".formatted(row % 7, row % 2));
    }
    predictAndExport(4, List.of(), text, directory.resolve("table.csv"));
    Path output = directory.resolve("output.onnx");
    var arguments =
        new ArrayList<Object>(
            List.of(
                "model",
                command,
                directory.resolve("model"),
                directory.resolve("records.csv"),
                "-o",
                output));
    if (command.equals("recalibrate")) {
      arguments.add("--intercept-only");
    }

    assertThat(runCommand(arguments.toArray()).status()).isZero();
    assertThat(Files.getPosixFilePermissions(output))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rw-r-----"));
    assertThat(runCommand(arguments.toArray()).status()).isZero();
    assertThat(Files.getPosixFilePermissions(output))
        .isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
  }

  /** Returns a bin's bound, an adjacent double, or the nearest integer. */
  private static double drawNumber(Random random) {
    double bound = Math.sqrt(Math.scalb(1.0, random.nextInt(-100, 100)));
    double[] choices = {bound, Math.nextUp(bound), Math.nextDown(bound), Math.rint(bound)};
    return (random.nextBoolean() ? 1 : -1) * choices[random.nextInt(choices.length)];
  }

  private static double applyTable(List<String> table, double number) {
    double logOdds = 0;
    for (String line : table.subList(1, table.size())) {
      Matcher bin = BIN_ROW.matcher(line);
      if (bin.matches()) {
        double lower = Double.parseDouble(bin.group(2));
        double upper = Double.parseDouble(bin.group(3));
        boolean applies =
            bin.group(1).equals("[")
                ? lower <= number && number < upper
                : lower < number && number <= upper;
        logOdds += applies ? Double.parseDouble(bin.group(4)) : 0;
      } else {
        String[] cells = line.split(",", -1);
        logOdds +=
            Double.parseDouble(cells[1])
                * switch (cells[0]) {
                  case "intercept" -> 1;
                  case "x = 0" -> number == 0 ? 1 : 0;
                  case "log x" -> Math.signum(number) * Math.log1p(Math.abs(number));
                  default -> throw new AssertionError("unexpected row " + line);
                };
      }
    }
    return 1 / (1 + Math.exp(-logOdds));
  }

  private double[] predictAndExport(
      int encoding, List<String> codeLists, CharSequence text, Path output) throws IOException {
    var random = new Random(encoding);
    float[] weights = new float[10_000];
    for (int index = 0; index < weights.length; index++) {
      weights[index] = (float) random.nextGaussian(0, 0.1);
    }
    Map<String, CodeSystem> systems =
        encoding == 1 || codeLists.isEmpty()
            ? Map.of()
            : Map.of(codeLists.getFirst(), CodeSystem.ICD10);
    var schema =
        new RecordSchema(
            "y",
            List.of("1"),
            List.of("0"),
            List.of(),
            List.of("x"),
            codeLists,
            systems,
            encoding,
            null,
            null);
    Path model = directory.resolve("model");
    try (OutputStream stream = Files.newOutputStream(model)) {
      Safetensors.writeFloats(
          stream,
          new ModelDescription("test", ModelDescription.Privacy.NOISED, schema)
              .attachTo(ModelFile.createTensors(weights)));
    }
    Path csv = Files.writeString(directory.resolve("records.csv"), text);
    Path declaration =
        Files.writeString(directory.resolve("records.toml"), "", StandardOpenOption.CREATE);
    assertThat(
            runCommand("model", "export", model, csv, "--declaration", declaration, "-o", output)
                .status())
        .isZero();
    return runCommand("model", "predict", model, csv, "--declaration", declaration)
        .out()
        .lines()
        .skip(1)
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(',') + 1)))
        .toArray();
  }
}
