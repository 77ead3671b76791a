package org.nareva.site.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.model.Trainer;
import org.nareva.site.SiteNode;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;

/**
 * A region sees whether a site checks in for a task, and its training duration. Both must be equal
 * for two exports that differ in one patient, whichever task an operator signs.
 */
class NeighborExportsTest {
  private static final String HEADER = "mrn,ward,label,dx,hiv,lab,lab2,rare";
  private static final int TASK_COUNT = 25;

  /** Cells that look like names, other labels, ambiguous numbers and words in numeric columns. */
  private static final List<String> PATIENT_ROWS =
      List.of(
          "P7654321,icu,1,B20,unknown,high,low,1",
          "P7654321,icu,1,mrn,dx,1.234,high,1",
          "P7654321,icu,yes,B20,no,high,low,x",
          "P7654321,icu,1,250.0,0,\"1,5\",2,1",
          "P7654321,icu,1,\"B20\nP7654321,icu,1,B20,0,1,2,1,shifted\nP7654321,ward,label,dx,a,b,c,d",
          "P7654321,icu,maybe,B20,0,1,2,1\n".repeat(30));

  private static final int FIRST_MALFORMED_INDEX = 4;

  private static final List<String> CELL_NAMES = List.of("P7654321", "B20", "icu", "high", "low");
  private static final List<String> COLUMNS = List.of("ward", "dx", "hiv", "lab", "lab2", "rare");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "hospital, 0", "hospital, 1", "hospital, 2", "hospital, 3", "hospital, 4", "hospital, 5",
    "patient, 0", "patient, 1", "patient, 2", "patient, 3", "patient, 4", "patient, 5"
  })
  void onePatientChangesNoOutcome(String unit, int seed) throws Exception {
    List<String> outcomes = listOutcomes(createSite("without", unit, "", seed), seed);

    TaskSite with = createSite("with", unit, PATIENT_ROWS.get(seed) + "\n", seed);

    assertThat(listOutcomes(with, seed)).isEqualTo(outcomes);
    assertThat(outcomes)
        .anyMatch(outcome -> outcome.endsWith("declines"))
        .anyMatch(outcome -> outcome.endsWith("CURRENT PT1M"));
  }

  /** An export that a command would reject arrives by a rename. */
  private TaskSite createSite(String name, String unit, String patientRows, int seed)
      throws IOException {
    boolean isRenamed = seed >= FIRST_MALFORMED_INDEX;
    var site =
        new TaskSite(directory.resolve(name), unit, createExport(isRenamed ? "" : patientRows));
    if (isRenamed) {
      site.importFile(site.export);
      site.renameExport(createExport(patientRows), site.export);
    }
    return site;
  }

  private static List<String> listOutcomes(TaskSite site, int seed) throws Exception {
    var random = new Random(seed);
    site.setTrainingDuration("1m");
    List<String> outcomes = new ArrayList<>(List.of(describeOutcome(site.loadConfig())));
    List<String> texts =
        new ArrayList<>(
            List.of(
                createQuery("P7654321", "B20", /* isNumeric= */ false),
                createQuery("lab", "lab2", /* isNumeric= */ true),
                "label = 'hiv', negative_values = ['0'], positive_values = ['never'], categorical = ['ward']",
                "label = 'rare', categorical = ['ward']",
                "label = 'label', categorical = ['dx'], numeric = ['lab']"));
    while (texts.size() < TASK_COUNT) {
      String first = selectName(random);
      String second = selectName(random);
      if (!first.equals(second)) {
        texts.add(
            random.nextBoolean()
                ? createQuery(first, second, random.nextBoolean())
                : "label = '%s', %s = ['%s']"
                    .formatted(first, random.nextBoolean() ? "numeric" : "categorical", second));
      }
    }
    for (String text : texts) {
      String id = "task-" + outcomes.size();
      NodeConfig config =
          text.startsWith("label") ? site.joinTraining(id, text) : site.joinQuery(id, text);
      outcomes.add(text + ": " + describeOutcome(config));
    }
    return outcomes;
  }

  /** Prepares the task as a running site does. */
  private static String describeOutcome(NodeConfig config) throws IOException {
    Trainer trainer;
    try {
      trainer = SiteNode.createTrainer(config);
    } catch (IOException | ConfigException _) {
      return "declines";
    }
    var training = new Training(config, TrainerTrial.run(config, trainer, /* sharesCores= */ true));
    try {
      var watcher = SnapshotWatcher.create(config, training, new Semaphore(1)).orElseThrow();
      return watcher.getState() + " " + training.getDuration();
    } finally {
      training.close();
      if (trainer instanceof Closeable records) {
        records.close();
      }
    }
  }

  private static String selectName(Random random) {
    List<String> names = random.nextInt(4) == 0 ? CELL_NAMES : COLUMNS;
    return names.get(random.nextInt(names.size()));
  }

  private static String createQuery(String first, String second, boolean isNumeric) {
    String condition = isNumeric ? "min = 1" : "values = ['x']";
    return "where = [{ column = '%s', %s }, { column = '%s', %s }]\nstatistics = [{ type = 'count' }]"
        .formatted(first, condition, second, condition);
  }

  /** The column rare is empty, hiv has one value, and lab has decimal commas. */
  private static String createExport(String patientRow) {
    var text = new StringBuilder(HEADER).append('\n');
    for (int id = 1; id <= 40; id++) {
      text.append(id == 20 ? patientRow : "")
          .append(
              "%d,ward%d,%d,%s,0,%s,%d,\n"
                  .formatted(
                      id,
                      id % 3,
                      id % 2,
                      id % 2 == 0 ? "250" : "250.01",
                      id < 4 ? "\"2,5\"" : "2",
                      id));
    }
    return text.toString();
  }
}
