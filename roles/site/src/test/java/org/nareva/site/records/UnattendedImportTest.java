package org.nareva.site.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.NodeConfig;
import org.opentest4j.MultipleFailuresError;

/** What the tasks read from an export that was renamed into place, or that precedes an upgrade. */
class UnattendedImportTest {
  enum Exporter {
    /** Replaces separators by spaces. */
    UNQUOTED,
    /** Encloses a cell that has a separator, and escapes nothing. */
    UNESCAPED,
    RFC_4180;

    String formatCell(String cell) {
      return switch (this) {
        case UNQUOTED -> cell.replace(',', ' ');
        case UNESCAPED -> cell.contains(",") ? '"' + cell + '"' : cell;
        case RFC_4180 ->
            cell.matches("[^,\"\r\n]*") ? cell : '"' + cell.replace("\"", "\"\"") + '"';
      };
    }
  }

  private static final List<String> CELL_FRAGMENTS =
      List.of("\"", "\"a", "a\"", "pending", "ward", "label", "mrn", ",", " ", "\n", "\r", "1");
  private static final String DECIMAL_COMMAS =
      "mrn;ward;label;lab;dose\n1;a;0;1,234;2,345\n2;a;1;1,5;2,5\n";

  @TempDir Path directory;

  /** A line of a multi-line cell can add a row, which {@code PatientRowsTest} shows. */
  @ParameterizedTest
  @EnumSource
  void cellsOfOnePatientChangeNoRowOfAnother(Exporter exporter) throws IOException {
    var random = new Random(exporter.name().hashCode());
    List<String> rows = new ArrayList<>(List.of("mrn,ward,label,lab,note"));
    for (int id = 700; id < 730; id++) {
      rows.add("%d,w,%d,2,%s".formatted(id, id % 2, exporter.formatCell(id == 700 ? "a, b" : "c")));
    }
    var site = new TaskSite(directory, "patient", String.join("\n", rows), "'lab'");
    site.importFile(site.export);
    List<String> expected = readRows(site.loadConfig());
    assertThat(expected).hasSize(30);

    for (int trial = 0; trial < 12; trial++) {
      List<String> neighbor = new ArrayList<>(rows);
      for (int index = 0; index < 40; index++) {
        List<String> cells = new ArrayList<>(List.of(trial % 2 == 0 ? "x9" : "TEMP"));
        for (String validCell : List.of("w", "1", "2", "c")) {
          cells.add(exporter.formatCell(random.nextBoolean() ? validCell : createCell(random)));
        }
        neighbor.add(random.nextInt(1, neighbor.size() + 1), String.join(",", cells));
      }
      site.renameExport(String.join("\n", neighbor), site.export);

      assertThat(readRows(site.loadConfig()))
          .as("trial %d", trial)
          .filteredOn(row -> row.matches("7\\d\\d,.*"))
          .isEqualTo(expected);
    }
  }

  @Test
  void renamedExportKeepsTheNotationThatTheCommandAcceptedForEachTask() throws IOException {
    var site = new TaskSite(directory, "patient", DECIMAL_COMMAS, "'lab'");
    NodeConfig judged = site.joinTraining("judged", "label = 'label', numeric = ['lab', 'dose']");
    assertThat(site.importFile(site.export)).isEmpty();
    NodeConfig later = site.joinTraining("later", "label = 'label', numeric = ['lab', 'dose']");

    for (int renameCount = 0; renameCount < 3; renameCount++) {
      if (renameCount > 0) {
        site.renameExport(DECIMAL_COMMAS, site.export);
      }
      assertThat(readRows(site.loadConfig()).getFirst()).contains(",1.234,");
      assertThat(readRows(judged).getFirst()).contains(",1.234,2.345,");
      assertThat(readRows(later).getFirst()).contains(",1.234,,");
    }
    site.renameExport(DECIMAL_COMMAS.replace("1,234", "999"), site.export);
    assertThat(readRows(site.loadConfig()).getFirst()).doesNotContain("999");
  }

  @Test
  void decimalCommasNeedTheCommandAfterAnUpgrade() throws IOException {
    var site = new TaskSite(directory, "patient", DECIMAL_COMMAS, "'lab'");
    site.importFile(site.export);
    site.convertToFormat5();
    NodeConfig task = site.joinTraining("study", "label = 'label', numeric = ['lab']");

    assertThat(readRows(site.loadConfig()).getFirst()).contains(",1.234,");
    assertThatThrownBy(() -> readRows(task)).isInstanceOf(ImportRequiredException.class);
    site.renameExport(DECIMAL_COMMAS, site.export);
    assertThatThrownBy(() -> readRows(site.loadConfig()))
        .isInstanceOf(ImportRequiredException.class);

    site.importFile(site.export);
    assertThat(readRows(task).getFirst()).contains(",1.234,");
  }

  @Test
  void firstTaskAppliesADeclaredConsentAfterAnUpgrade() throws IOException {
    var site =
        new TaskSite(
            directory, "patient", "mrn,ward,label,consent\n1,a,0,given\n2,a,1,withdrawn\n");
    site.importFile(site.export);
    site.convertToFormat5();
    writeDeclaration(site, "columns.consent.values = ['given']");

    assertThat(readRows(site.loadConfig())).singleElement().asString().startsWith("1,");
  }

  @Test
  void rowsWithoutConsentAreNoErrorsOfTheExport() throws IOException {
    var text = new StringBuilder("mrn,ward,label,consent\n");
    for (int id = 1; id <= 30; id++) {
      text.append("%d,a,%d,%s\n".formatted(id, id % 2, id <= 10 ? "not given" : "given"));
    }
    var site = new TaskSite(directory, "patient", text.toString());
    writeDeclaration(site, "columns.consent.values = ['given', 'not needed']");

    site.importFile(site.export);

    assertThat(readRows(site.loadConfig())).hasSize(20);
    Files.writeString(site.export, text + "31,a,maybe,given\n".repeat(6));
    assertThatThrownBy(() -> site.importFile(site.export)).hasMessageContaining("6 of 26 rows");
    writeDeclaration(site, "columns.consent.values = ['granted']");
    assertThatThrownBy(() -> site.importFile(site.export)).hasMessageContaining("every row");
  }

  @Test
  void unreadColumnMayListSeveralDeclaredValues() throws IOException {
    var site =
        new TaskSite(
            directory, "patient", "mrn,ward,label,proc\n1,a,0,A1 B2\n2,a,1,B2\n3,a,1,A1 C3\n");
    writeDeclaration(site, "columns.proc.values = ['A1', 'B2']");

    assertThat(readRows(site.loadConfig())).containsExactly("1,a,0,1", "2,a,1,2");
  }

  @Test
  void declaredColumnMayBelongToAnotherExportOfTheSite() throws IOException {
    String text = "mrn,ward,label,lab\n1,a,0,-1\n2,a,1,5\n";
    var site = new TaskSite(directory, "patient", text, "'lab'");
    Path other =
        Files.writeString(directory.resolve("icu.csv"), "mrn,label,lactate\n1,0,999\n2,1,4\n");
    Files.writeString(
        site.loadConfig().getPolicyFile(), "csv = '" + other + "'\n", StandardOpenOption.APPEND);
    NodeConfig task = site.joinTraining("icu", "label = 'label', numeric = ['lactate']");
    writeDeclaration(site, "columns.lab.missing = [-1]\ncolumns.lactate.missing = [999]");

    assertThat(site.importFile(site.export)).isEmpty();
    site.renameExport(text, site.export);

    assertThat(readRows(site.loadConfig())).containsExactly("1,a,,0,1", "2,a,5,1,2");
    assertThat(readRows(task)).containsExactly("1,,0,1", "2,4,1,2");
    for (String rule :
        List.of("columns.lactat.missing = [999]", "columns.lactate.values = ['4']")) {
      writeDeclaration(site, rule);
      assertThatThrownBy(() -> site.importFile(site.export)).hasMessageContaining("lacks");
    }
  }

  @Test
  @ExpectedToFail(
      value = "an import records the absolute path of its export",
      withExceptions = MultipleFailuresError.class)
  void siteThatMovesWithItsExportNeedsNoCommand() throws IOException {
    var site = new TaskSite(directory.resolve("old"), "patient", "mrn,ward,label\n1,a,0\n2,a,1\n");
    Files.writeString(
        site.nodeFile,
        Files.readString(site.nodeFile).replaceAll("csv = .*", "csv = 'records.csv'"));
    site.importFile(Files.move(site.export, site.nodeFile.resolveSibling("records.csv")));
    assertThat(readRows(site.loadConfig())).hasSize(2);

    Path moved = Files.move(directory.resolve("old"), directory.resolve("new"));
    var store =
        new SnapshotStore(
            NodeConfig.load(moved.resolve(directory.resolve("old").relativize(site.nodeFile))));
    boolean isCurrent = store.isCurrent(store.openSnapshot());

    assertSoftly(softly -> softly.assertThat(isCurrent).isTrue());
  }

  private static String createCell(Random random) {
    return IntStream.range(0, random.nextInt(1, 3))
        .mapToObj(_ -> CELL_FRAGMENTS.get(random.nextInt(CELL_FRAGMENTS.size())))
        .collect(Collectors.joining());
  }

  private static void writeDeclaration(TaskSite site, String text) throws IOException {
    Files.writeString(site.nodeFile.resolveSibling("records.toml"), text);
  }

  private static List<String> readRows(NodeConfig task) throws IOException {
    var store = new SnapshotStore(task);
    var snapshot = store.openSnapshot();
    assertThat(store.isCurrent(snapshot)).isTrue();
    return Files.readAllLines(snapshot.getRecordsPath()).stream().skip(1).toList();
  }
}
