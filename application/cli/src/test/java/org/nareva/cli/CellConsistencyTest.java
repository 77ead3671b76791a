package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.analysis.NoisedTotal;
import org.nareva.model.statistics.CohortQuery;
import org.nareva.model.statistics.StatisticsSum;
import org.nareva.records.CodeSystem;
import org.nareva.records.CsvRecords;
import org.nareva.records.Declaration;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.HeldOutTable;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.records.TableImport;
import org.nareva.records.TableImport.Target;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Generates values, spells each in a random way, and checks that every consumer of the export gets
 * the generated value. The reference is the same rows in their plain spelling.
 */
@ParameterizedClass
@CsvSource({"1, ','", "2, ';'", "3, '\t'"})
class CellConsistencyTest {
  private static final int ROW_COUNT = 400;
  private static final int DIMENSION = 10_000;
  private static final String HEADER = "mrn,lactate,ward,dx,died";
  private static final String DECLARATION =
      """
      [columns]
      lactate = { missing = [999, "hemolyzed"] }
      ward = { missing = ["Unknown"] }
      dx = { missing = ["none coded"] }
      """;
  private static final RecordSchema SCHEMA =
      RecordSchema.fromJson(
          "died",
          null,
          null,
          List.of("ward"),
          List.of("lactate"),
          List.of("dx"),
          Map.of("dx", CodeSystem.ICD9),
          RecordSchema.LATEST_ENCODING,
          "mrn",
          null);

  /** Each list starts with the plain spelling of the value that all its elements denote. */
  private static final List<List<String>> NUMBERS =
      List.of(
          List.of("", "NA", "?", "null", "unknown", "#N/A", "999", "999.00", "Hemolyzed"),
          List.of("4.9", "4,9", "4.9 H", "4.90", " 4.9", "4.9e0", "=\"4.9\""),
          List.of("1234.5", "1,234.5", "1.234,5", "1 234,5", "1234.5 (H)"),
          List.of("60", "60.0", "6e1", "59.999999999999993", "+60"),
          List.of("<0.01", "< 0.01", "<0,01", "≤0.01", "<0.01 L"),
          List.of(">60", "60+", ">= 60", "≥60"));

  private static final List<List<String>> WARDS =
      List.of(
          List.of("", "NA", "N/A", "Unknown", "UNKNOWN"),
          List.of("icu", "ICU", " Icu ", "icu."),
          List.of("470", "470.0", "=\"470\"", "4.7e+02"));
  private static final List<List<String>> CODES =
      List.of(List.of("038.9", "38.9", "0389"), List.of("389.9", "3899"), List.of("V45.1", "v451"));

  /** {@code number}, {@code ward} and {@code codes} are plain, and the rest is as exported. */
  private record Row(
      String number,
      String ward,
      List<String> codes,
      String numberCell,
      String wardCell,
      String codesCell,
      boolean isPositive) {
    double parseNumber() {
      return number.isEmpty() ? Double.NaN : Double.parseDouble(number.replaceAll("[<>]", ""));
    }
  }

  @Parameter(0)
  int seed;

  @Parameter(1)
  String separator;

  @TempDir Path directory;
  private List<Row> rows;
  private Path export;
  private Path plainExport;
  private Path declaration;
  private Path model;

  @BeforeEach
  void writeFiles() throws IOException {
    var random = new Random(seed);
    rows = IntStream.range(0, ROW_COUNT).mapToObj(_ -> drawRow(random)).toList();
    export =
        writeExport(
            "export.csv",
            separator,
            row ->
                List.of(
                    row.numberCell(),
                    row.wardCell(),
                    row.codesCell(),
                    drawElement(
                        random,
                        row.isPositive() ? List.of("1", "1.0", "Yes") : List.of("0", "false"))));
    plainExport =
        writeExport(
            "plain.csv",
            ",",
            row ->
                List.of(
                    row.number(),
                    row.ward(),
                    String.join(" ", row.codes()),
                    row.isPositive() ? "1" : "0"));
    declaration = Files.writeString(directory.resolve("declaration.toml"), DECLARATION);
    float[] weights = new float[DIMENSION];
    for (int index = 0; index < weights.length; index++) {
      weights[index] = (float) random.nextGaussian(0, 0.3);
    }
    model = directory.resolve("model");
    try (OutputStream stream = Files.newOutputStream(model)) {
      Safetensors.writeFloats(
          stream,
          new ModelDescription("test", ModelDescription.Privacy.NOISED, SCHEMA)
              .attachTo(ModelFile.createTensors(weights)));
    }
  }

  /** The doctor's comparison reads the same snapshot through the same class. */
  @Test
  void trainingReadsThePlainFeatures() throws IOException {
    for (ReadMode mode : ReadMode.values()) {
      Snapshot snapshot = importExport(new Target.BuiltIn(SCHEMA, /* isByPatient= */ true), mode);

      assertThat(listFeatures(snapshot.directory()))
          .hasSize(ROW_COUNT)
          .isEqualTo(listFeatures(plainExport));
    }
  }

  @Test
  void predictAndBothExportsGiveThePlainScores() throws Exception {
    String expected = runCommand("model", "predict", model, plainExport).out();
    Path table = directory.resolve("table.csv");
    Path plainTable = directory.resolve("plain-table.csv");
    Path onnx = directory.resolve("model.onnx");
    runCommand("model", "export", model, plainExport, "-o", plainTable);
    for (Path output : List.of(table, onnx)) {
      runCommand("model", "export", model, export, "--declaration", declaration, "-o", output);
    }

    assertThat(runCommand("model", "predict", model, export, "--declaration", declaration).out())
        .hasLineCount(1 + ROW_COUNT)
        .isEqualTo(expected);
    assertThat(table).hasSameTextualContentAs(plainTable);
    assertThat(computeOnnxScores(onnx))
        .containsExactly(
            expected
                .lines()
                .skip(1)
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(',') + 1)))
                .toArray(),
            within(1e-6));
  }

  @Test
  void queryCountsTheGeneratedValues() throws IOException {
    String text =
        """
        {"code_lists": "dx", "code_systems": {"dx": "icd9"}, "statistics": [
          {"type": "histogram", "column": "lactate", "edges": [0.01, 60]},
          {"type": "histogram", "column": "ward", "values": ["ICU", "470"]},
          {"type": "histogram", "column": "dx", "values": ["38.*", "V45.1"]}]}
        """;
    var parameters = (ObjectNode) JsonMapper.shared().readTree(text);
    CohortQuery query = CohortQuery.parse(CohortQuery.prepareRequest(parameters, true), true);
    Snapshot snapshot =
        importExport(new Target.Query(query.createReader().columns(), "mrn"), ReadMode.UNATTENDED);
    double[] total = new double[query.getLength()];
    StatisticsSum.compute(query, snapshot, directory).addTo(total);
    Map<String, Long> counts = new HashMap<>();
    for (JsonNode row : query.estimateResult(new NoisedTotal(total, 1e-9, 8)).get("rows")) {
      counts.put(row.get("statistic").asString(), Math.round(row.get("estimate").asDouble()));
    }

    Map<String, Predicate<Row>> expectedBins =
        Map.of(
            "lactate < 0.01", row -> row.number().equals("<0.01"),
            "0.01 <= lactate < 60", row -> row.number().equals("4.9"),
            "lactate >= 60", row -> row.parseNumber() >= 60,
            "lactate missing", row -> row.number().isEmpty(),
            "ward = ICU", row -> row.ward().equals("icu"),
            "ward = 470", row -> row.ward().equals("470"),
            "ward missing", row -> row.ward().isEmpty(),
            "dx = 38.*", row -> row.codes().contains("038.9"),
            "dx = V45.1", row -> row.codes().contains("V45.1"),
            "dx missing", row -> row.codes().isEmpty());
    expectedBins.forEach(
        (bin, test) ->
            assertThat(counts)
                .containsEntry("count with " + bin, rows.stream().filter(test).count()));
  }

  @Test
  void subgroupsHaveTheGeneratedValues() throws IOException {
    var settings =
        new EvaluationSettings(1, Map.of("dx", List.of("38.9", "V45*"), "ward", List.of("470")));
    RecordSchema schema = SCHEMA.selectFeatures(List.of(SCHEMA), settings);
    var table =
        new HeldOutTable(
            importExport(new Target.Evaluation(schema, null), ReadMode.UNATTENDED), schema);
    int[] groups = new int[ROW_COUNT];

    table.forEachPatient(row -> groups[row.index()] = row.groups(), () -> {});

    assertThat(groups)
        .containsExactly(
            rows.stream()
                .mapToInt(
                    row ->
                        1
                            + (row.codes().contains("038.9") ? 2 : 0)
                            + (row.codes().contains("V45.1") ? 4 : 0)
                            + (row.ward().equals("470") ? 8 : 0))
                .toArray());
  }

  @Test
  void ownTrainerAndPythonGetTheGeneratedNumbers() throws Exception {
    Path site = createOwnTrainerSite();
    Path normalized = directory.resolve("normalized");
    assertThat(runCommand("records", "import", site).status()).isZero();
    assertThat(runCommand("records", "normalize", site, export, "-o", normalized).status())
        .isZero();
    Path table = site.resolve("data/records/current/records.csv");
    String script =
        """
        import csv, runpy, sys
        parse_number = runpy.run_path(sys.argv[1])["parse_number"]
        for row in csv.DictReader(open(sys.argv[2], encoding="utf-8")):
            print(str(parse_number(row["lactate"])).replace("nan", "NaN"))
        """;
    String module = "../../clients/python/src/nareva/_cells.py";
    Process python =
        new ProcessBuilder("python3", "-c", script, module, table.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(python.waitFor()).as(output).isZero();
    assertThat(output.lines().map(Double::valueOf))
        .containsExactlyElementsOf(rows.stream().map(Row::parseNumber).toList());
    assertThat(normalized.resolve("records.csv")).hasSameTextualContentAs(table);
  }

  private static Row drawRow(Random random) {
    List<String> number = drawElement(random, NUMBERS);
    List<String> ward = drawElement(random, WARDS);
    List<List<String>> codes = CODES.stream().filter(_ -> random.nextBoolean()).toList();
    String codesCell =
        codes.stream()
            .map(spellings -> drawElement(random, spellings))
            .collect(Collectors.joining(drawElement(random, List.of(" ", "; ", "|"))));
    return new Row(
        number.getFirst(),
        ward.getFirst(),
        codes.stream().map(List::getFirst).toList(),
        drawElement(random, number),
        drawElement(random, ward),
        codes.isEmpty() ? drawElement(random, List.of("", "[]", "None coded")) : codesCell,
        random.nextBoolean());
  }

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Path writeExport(String name, String delimiter, Function<Row, List<String>> cells)
      throws IOException {
    var text = new StringBuilder(HEADER.replace(",", delimiter) + "\n");
    for (int index = 0; index < rows.size(); index++) {
      text.append(index + 1);
      for (String cell : cells.apply(rows.get(index))) {
        text.append(delimiter).append('"').append(cell.replace("\"", "\"\"")).append('"');
      }
      text.append('\n');
    }
    return Files.writeString(directory.resolve(name), text);
  }

  private Snapshot importExport(Target target, ReadMode mode) throws IOException {
    return TableImport.importTable(
            new RecordsInput.File(export),
            Declaration.read(declaration),
            target,
            mode,
            Files.createTempDirectory(directory, "snapshot"),
            _ -> {})
        .snapshot();
  }

  private static List<String> listFeatures(Path path) throws IOException {
    List<String> features = new ArrayList<>();
    new CsvRecords(path, SCHEMA, DIMENSION)
        .readRows(
            List.of(),
            row -> features.add(row.record().isPositive() + " " + row.featuresByColumn()),
            (_, _) -> {});
    return features;
  }

  /** Passes text as the export has it, and a declared missing number as that number. */
  private double[] computeOnnxScores(Path file) throws Exception {
    double[][] numbers = new double[ROW_COUNT][1];
    String[][] comparators = new String[ROW_COUNT][1];
    String[][] wards = new String[ROW_COUNT][1];
    String[][] codes = new String[ROW_COUNT][CODES.size()];
    for (int index = 0; index < ROW_COUNT; index++) {
      Row row = rows.get(index);
      numbers[index][0] = row.numberCell().startsWith("999") ? 999 : row.parseNumber();
      comparators[index][0] = row.number().replaceAll("[^<>]", "");
      wards[index][0] = row.wardCell();
      String[] items = row.codesCell().split("[ ;|]+", -1);
      Arrays.setAll(codes[index], item -> item < items.length ? items[item] : "");
    }
    OrtEnvironment runtime = OrtEnvironment.getEnvironment();
    try (var session = runtime.createSession(file.toString());
        var numberTensor = OnnxTensor.createTensor(runtime, numbers);
        var comparatorTensor = OnnxTensor.createTensor(runtime, comparators);
        var wardTensor = OnnxTensor.createTensor(runtime, wards);
        var codeTensor = OnnxTensor.createTensor(runtime, codes);
        var result =
            session.run(
                Map.of(
                    "lactate", numberTensor,
                    "lactate_comparator", comparatorTensor,
                    "ward", wardTensor,
                    "dx", codeTensor))) {
      return Arrays.stream((float[][]) result.get(0).getValue())
          .mapToDouble(row -> row[0])
          .toArray();
    }
  }

  private Path createOwnTrainerSite() throws IOException {
    Files.createDirectory(directory.resolve("trainer"));
    try (OutputStream stream = Files.newOutputStream(directory.resolve("initial.safetensors"))) {
      Safetensors.writeFloats(
          stream, new FloatTensors(TensorLayout.ofVector("layer", 100), new float[100], Map.of()));
    }
    String text =
        """
        name = "test"
        privacy = { unit = "patient", planned_rounds = 10 }
        model = { initial = "initial.safetensors", server_rate = 0.1 }
        records = { patient_id = "mrn", label = "died", numeric = ["lactate"] }
        trainer = { command = ["true"], directory = "trainer" }
        regions = [{ id = "north", sites = [%s] }]
        """
            .formatted("{ csv = 'export.csv' },".repeat(8));
    Path file = Files.writeString(directory.resolve("federation.toml"), text);
    var result = runCommand("init", file, directory.resolve("federation"));
    assertThat(result.status()).as(result.err()).isZero();
    Path site = directory.resolve("federation/nodes/north-site-0");
    Files.copy(declaration, site.resolve(Declaration.FILE_NAME));
    return site;
  }
}
