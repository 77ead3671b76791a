package org.nareva.site.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.NodeConfig;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.site.SiteNode;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.nareva.storage.DurableFiles;

/** After an import is confirmed, no kill, edit or restore brings back a row of an earlier one. */
class WithdrawalTest {
  private static final String QUERY =
      "statistics = [{ type = 'histogram', column = 'ward', values = ['x'] }]";

  private enum Step {
    IMPORT,
    IMPORT_WITHOUT_RULE,
    IMPORT_OF_NEW_SETTING,
    IMPORT_KILLED_BEFORE_DELETION,
    IMPORT_KILLED_BEFORE_LINK,
    REJECTED_IMPORT,
    RESTART,
    RENAME_OLD_EXPORT,
    RENAME_NEW_EXPORT,
    RESTORE_LEDGER,
    LOSE_DATA_DIRECTORY,
    ROLL_BACK_DATA_DIRECTORY
  }

  private record RunningTask(Training training, SnapshotWatcher watcher) {}

  @TempDir Path directory;
  private TaskSite site;
  private Path data;
  private Path configuredExport;
  private final List<RunningTask> tasks = new ArrayList<>();

  /** Every row of export {@code n} has the ward {@code edition-n}. */
  private int edition;

  @BeforeEach
  void createSite() throws IOException {
    site = new TaskSite(directory.resolve("site"), "patient", createExport(0));
    site.setTrainingDuration("1m");
    data = site.loadConfig().getDataDirectory();
    configuredExport = site.export;
    startSite();
  }

  @AfterEach
  void stopSite() throws IOException {
    for (RunningTask task : tasks) {
      task.training().close();
      if (task.training().getTrainer() instanceof Closeable records) {
        records.close();
      }
    }
    tasks.clear();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void everyTaskReadsTheNewestImportOrDeclines(int seed) throws Exception {
    var random = new Random(seed);
    copyTree(data, directory.resolve("first-data"));
    List<Step> history = new ArrayList<>();
    for (int index = 0; index < 2 * Step.values().length; index++) {
      // Each seed has every step.
      Step step = Step.values()[index % 2 == 0 ? index / 2 : random.nextInt(Step.values().length)];
      history.add(step);
      runStep(step);

      // A round can open before the site's next poll.
      assertThat(listWards()).as("%s", history).isSubsetOf("edition-" + edition);
      pollRecords();
      assertThat(listWards()).as("%s", history).isSubsetOf("edition-" + edition);
      if (step.compareTo(Step.IMPORT_KILLED_BEFORE_DELETION) <= 0) {
        assertThat(listWards()).as("%s", history).hasSize(3);
        assertNoEarlierCopy();
      }
    }
  }

  @Test
  void restoredSiteThatNeverRanTheCommandNeedsIt() throws Exception {
    Files.deleteIfExists(site.nodeFile.resolveSibling("last-import")); // As if it were read-only.
    runStep(Step.RESTORE_LEDGER);
    runStep(Step.RENAME_NEW_EXPORT);
    runStep(Step.RESTART);

    assertThat(tasks).isEmpty();
    try (var preview = SnapshotStore.createPreview(site.loadConfig())) {
      assertThatThrownBy(preview::openSnapshot).isInstanceOf(ImportRequiredException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostDiskNeedsTheCommandAfterARenameOrAnUpgrade(boolean isUpgrade) throws Exception {
    if (isUpgrade) {
      runStep(Step.IMPORT);
      site.convertToFormat5();
    } else {
      runStep(Step.RENAME_NEW_EXPORT);
    }
    runStep(Step.RESTART);
    assertThat(listWards()).containsOnly("edition-1");
    runStep(Step.RENAME_OLD_EXPORT);

    runStep(Step.LOSE_DATA_DIRECTORY);

    assertThat(tasks).isEmpty();
  }

  @Test
  void lostDiskNeedsTheCommandAfterTheFirstStart() throws Exception {
    runStep(Step.RENAME_OLD_EXPORT);

    runStep(Step.LOSE_DATA_DIRECTORY);

    assertThat(tasks).isEmpty();
  }

  @Test
  void startOfARestoredSiteWaitsForTheCommand() throws Exception {
    runStep(Step.RESTORE_LEDGER);
    NodeConfig config = site.loadConfig();
    var start = new FutureTask<>(() -> TrainerTrial.runAtStartUp(config, /* sharesCores= */ true));
    Thread thread = Thread.ofPlatform().daemon().start(start);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(10);
    }

    site.importFile(writeExport(1));

    try (var trainer = (SnapshotTrainer) start.get().trainer()) {
      assertThat(trainer.getSnapshot().getRecordsPath()).content().contains("edition-1");
    }
  }

  @Test
  void everyTaskReadsTheStoredRowsOfADatabaseQuery() throws Exception {
    Path database = directory.resolve("clinic.db");
    String url = "jdbc:sqlite:" + database;
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      statement.execute("CREATE TABLE stays (mrn INTEGER, ward TEXT, label INTEGER, died TEXT)");
      statement.execute(
          "INSERT INTO stays VALUES (1, 'edition-1', 0, 'no'), (2, 'edition-1', 1, 'yes')");
    }
    var query = new RecordsInput.Query(url, "SELECT * FROM stays", null, null);

    var _ = RecordsImport.importRecords(site.loadConfig(), Optional.of(query), _ -> {});
    Files.delete(database);
    pollRecords();

    assertThat(listWards()).hasSize(3).containsOnly("edition-1");
  }

  @Test
  void editedSettingNeedsAnImport() throws Exception {
    changeSetting(writeExport(1));

    runStep(Step.RESTART);

    assertThat(tasks).hasSize(3);
    assertThat(listWards()).isEmpty();
  }

  @Test
  void trainerThatIsSetAfterTheImportGetsNoHeldOutPatient() throws Exception {
    Files.writeString(
        site.nodeFile,
        "\n[trainer]\ncommand = ['true']\ndirectory = '.'\nsandbox = 'none'\n",
        StandardOpenOption.APPEND);
    NodeConfig config = site.loadConfig();
    var store = new SnapshotStore(config);

    Snapshot snapshot = store.openSnapshot();

    assertThat(store.isCurrent(snapshot)).isTrue();
    assertThat(snapshot.manifest().columns()).containsKey("died");
    assertThat(snapshot.selectTrainerView().manifest().recordCount()).isBetween(1L, 29L);
    site.importFile(writeExport(++edition));
    assertNoEarlierCopy();
  }

  @Test
  void unreadableLinkDeletesNothing() throws Exception {
    Path link = data.resolve("records/current");
    Path target = Files.readSymbolicLink(link);
    Files.delete(link);
    Files.createFile(link); // readlink fails on it, as with an I/O error.

    pollRecords();
    assertThat(listWards()).isEmpty();
    assertThatThrownBy(() -> site.importFile(writeExport(1))).isInstanceOf(IOException.class);
    Files.delete(link);
    Files.createSymbolicLink(link, target);

    assertThat(listWards()).hasSize(3).containsOnly("edition-0");
  }

  @Test
  void taskWhoseExportTheCommandRejectedDeclinesUntilTheNextImport() throws Exception {
    Path file = Files.writeString(writeExport(1), createExport(1).replace(",yes", ",deceased"));

    assertThat(site.importFile(file))
        .singleElement()
        .asString()
        .startsWith("task study now has no");
    pollRecords();
    assertThat(listWards()).containsExactly("edition-1", "edition-1");
    runStep(Step.RENAME_NEW_EXPORT);
    runStep(Step.RESTART);
    assertThat(listWards()).containsExactly("edition-1", "edition-1");

    runStep(Step.IMPORT);
    assertThat(listWards()).hasSize(3);
  }

  @Test
  void queryOfAnAbsentColumnPreventsNoImport() throws Exception {
    var _ = site.joinQuery("typo", QUERY.replace("ward", "wart"));

    assertThat(site.importFile(writeExport(1))).isEmpty();
  }

  @Test
  void exportOfARuleIsRenewedOnlyByAnImportOrARename() throws Exception {
    Path own = writeExport(7);
    Files.writeString(
        site.loadConfig().getPolicyFile(), "csv = '" + own + "'\n", StandardOpenOption.APPEND);
    runStep(Step.RESTART);
    assertThat(listWards()).containsExactly("edition-0", "edition-7", "edition-7");

    Files.writeString(own, createExport(8));
    runStep(Step.RESTART);
    assertThat(listWards()).containsExactly("edition-0");

    runStep(Step.IMPORT);
    pollRecords();
    assertThat(listWards()).containsExactly("edition-1", "edition-8", "edition-8");

    site.renameExport(createExport(9), own);
    pollRecords();
    assertThat(listWards()).containsExactly("edition-1", "edition-9", "edition-9");

    Files.writeString(own, createExport(10));
    runStep(Step.RENAME_NEW_EXPORT);
    pollRecords();
    assertThat(listWards()).containsExactly("edition-2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotOfFormat5ServesTasksOnlyIfItIsOfTheConfiguredExport(boolean isOfConfiguredExport)
      throws Exception {
    site.importFile(isOfConfiguredExport ? site.export : writeExport(0));
    stopSite();
    site.convertToFormat5();

    startSite();

    assertThat(listWards()).hasSize(isOfConfiguredExport ? 3 : 1).containsOnly("edition-0");
    runStep(Step.RENAME_NEW_EXPORT);
    runStep(Step.RESTART);
    assertThat(listWards()).hasSize(3).containsOnly("edition-1");
  }

  private void runStep(Step step) throws Exception {
    Path saved = directory.resolve("saved");
    switch (step) {
      case IMPORT -> importNextEdition(writeExport(edition + 1));
      case IMPORT_WITHOUT_RULE -> {
        Path file = site.loadConfig().getPolicyFile();
        String policy = Files.readString(file);
        Files.writeString(file, policy.replace(TaskSite.RULE, ""));
        site.importFile(writeExport(++edition));
        assertNoEarlierCopy();
        Files.writeString(file, policy);
        startIfIncomplete();
      }
      case IMPORT_OF_NEW_SETTING -> {
        changeSetting(writeExport(edition + 1));
        importNextEdition(configuredExport);
      }
      case IMPORT_KILLED_BEFORE_DELETION -> {
        copyTree(data, saved);
        site.importFile(writeExport(++edition));
        copyTree(saved, data);
        startIfIncomplete();
      }
      case IMPORT_KILLED_BEFORE_LINK -> {
        Files.createDirectories(data.resolve("records"));
        Path partial = new Generations(site.loadConfig()).createNext();
        Files.writeString(partial.resolve("records.csv"), createExport(-1));
      }
      case REJECTED_IMPORT -> {
        Path file = Files.writeString(directory.resolve("invalid.csv"), createExport(-1) + "1,2\n");
        assertThatThrownBy(() -> site.importFile(file)).hasMessageContaining("has 2 fields");
      }
      case RENAME_OLD_EXPORT -> {
        Path restored = Files.setLastModifiedTime(writeExport(-1), FileTime.fromMillis(0));
        Files.move(restored, configuredExport, StandardCopyOption.ATOMIC_MOVE);
      }
      case RENAME_NEW_EXPORT -> site.renameExport(createExport(++edition), configuredExport);
      case RESTART, RESTORE_LEDGER, LOSE_DATA_DIRECTORY, ROLL_BACK_DATA_DIRECTORY -> {
        stopSite();
        if (step != Step.RESTART) {
          DurableFiles.deleteRecursively(data);
          Files.createDirectory(data);
        }
        if (step == Step.RESTORE_LEDGER) {
          Ledger.open(data, TaskSite.ID).close();
        } else if (step == Step.ROLL_BACK_DATA_DIRECTORY) {
          copyTree(directory.resolve("first-data"), data);
        }
        startSite();
      }
    }
    DurableFiles.deleteRecursively(saved);
  }

  private void importNextEdition(Path file) throws IOException {
    site.importFile(file);
    edition++;
    assertNoEarlierCopy();
    startIfIncomplete();
  }

  private void changeSetting(Path export) throws IOException {
    Files.writeString(
        site.nodeFile,
        Files.readString(site.nodeFile).replaceAll("csv = .*", "csv = '" + export + "'"));
    configuredExport = export;
  }

  /** A real site retries the tasks that it could not prepare. */
  private void startIfIncomplete() throws IOException {
    if (tasks.size() < 3) {
      stopSite();
      startSite();
    }
  }

  private void startSite() throws IOException {
    for (NodeConfig config :
        List.of(
            site.loadConfig(),
            site.joinTraining("study", "label = 'died', categorical = ['ward']"),
            site.joinQuery("query", QUERY))) {
      try {
        var plan =
            TrainerTrial.run(config, SiteNode.createTrainer(config), /* sharesCores= */ true);
        var training = new Training(config, plan);
        tasks.add(
            new RunningTask(
                training,
                SnapshotWatcher.create(config, training, new Semaphore(1)).orElseThrow()));
      } catch (ImportRequiredException | InvalidRecordsException _) {
        // The site declines that task.
      }
    }
  }

  private void pollRecords() throws InterruptedException {
    for (RunningTask task : tasks) {
      task.watcher().pollRecords(System.nanoTime());
    }
  }

  /** Returns the edition that each task would release now, unless it declines. */
  private List<String> listWards() throws IOException {
    List<String> wards = new ArrayList<>();
    for (RunningTask task : tasks) {
      if (task.watcher().getState() == RecordsState.CURRENT) {
        Snapshot snapshot =
            SnapshotWatcher.findSnapshot(task.training().getTrainer()).orElseThrow();
        wards.add(Files.readAllLines(snapshot.getRecordsPath()).getLast().split(",", -1)[1]);
      }
    }
    return wards;
  }

  private void assertNoEarlierCopy() throws IOException {
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String text = Files.readString(file, StandardCharsets.ISO_8859_1);
        for (int earlier = -1; earlier < edition; earlier++) {
          assertThat(text).as("%s", file).doesNotContain(",edition-" + earlier + ",");
        }
      }
    }
  }

  private Path writeExport(int number) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "export", ".csv"), createExport(number));
  }

  private static String createExport(int number) {
    var text = new StringBuilder("mrn,ward,label,died\n");
    for (int id = 1; id <= 30; id++) {
      text.append(
          "%d,edition-%d,%d,%s\n".formatted(id, number, id % 2, id % 3 == 0 ? "yes" : "no"));
    }
    return text.toString();
  }

  /** Keeps the files that {@code target} already has. */
  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (!Files.exists(copy, LinkOption.NOFOLLOW_LINKS)) {
          Files.copy(path, copy, LinkOption.NOFOLLOW_LINKS);
        }
      }
    }
  }
}
