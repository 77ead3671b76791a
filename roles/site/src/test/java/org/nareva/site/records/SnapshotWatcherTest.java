package org.nareva.site.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.records.RecordsInput;
import org.nareva.site.SiteNode;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.nareva.storage.DurableFiles;
import org.opentest4j.MultipleFailuresError;

class SnapshotWatcherTest {
  private static final int UNAVAILABLE = -1;

  @TempDir Path directory;
  private NodeConfig config;
  private Path file;
  private Training training;
  private SnapshotWatcher watcher;

  @BeforeEach
  void createSite() throws IOException {
    String text =
        """
        name = "test"
        privacy = { unit = "patient", planned_rounds = 20 }
        model.dimension = 4000
        records = { patient_id = "mrn", label = "readmitted", numeric = ["stay"] }
        regions = [{ id = "north", sites = [{ csv = "in/a.csv" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    file = Files.createDirectory(directory.resolve("in")).resolve("a.csv");
    Files.writeString(file, createExport(100));
    var federation = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    config = Provisioner.create(federation, directory.resolve("nodes")).loadNode("north-site-0");
    startSite();
  }

  @AfterEach
  void stopSite() {
    training.close();
  }

  @Test
  void changeInPlaceNeedsAnImportEvenAfterARestart() throws Exception {
    Files.writeString(file, createExport(30));
    assertThat(watcher.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);
    stopSite();
    startSite();
    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);

    importFile(file);

    assertThat(pollRecordCount()).isEqualTo(30);
  }

  @Test
  void exportThatIsKilledInANewFileIsNotUsed() throws Exception {
    Files.move(file, file.resolveSibling("previous.csv"));
    // The exporter writes in a later clock tick than the one in which it created the file.
    do {
      Files.writeString(file, createExport(30));
    } while (Files.getLastModifiedTime(file).compareTo(Files.getLastModifiedTime(file.getParent()))
        <= 0);

    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void killedExportIsNotUsedAlthoughItsDirectoryChanges() throws Exception {
    Files.move(file, file.resolveSibling("previous.csv"));
    Files.writeString(file, createExport(30));
    Files.createFile(file.resolveSibling("error.log"));

    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value = "without the kernel's events, its times are those of a file that was renamed at once",
      withExceptions = MultipleFailuresError.class)
  void exportThatIsKilledWhileNoSiteWatchesIsNotUsed() throws Exception {
    Path unwatched = Files.createDirectory(directory.resolve("unwatched")).resolve("a.csv");
    SourceStamp previous = SourceStamp.read(unwatched, config.getDataDirectory());
    Files.writeString(unwatched, createExport(30));
    // As if the exporter had created its error log at once.
    Files.setLastModifiedTime(unwatched.getParent(), Files.getLastModifiedTime(unwatched));

    boolean isUsed =
        SourceStamp.read(unwatched, config.getDataDirectory()).replacesAtomically(previous);

    assertSoftly(softly -> softly.assertThat(isUsed).isFalse());
  }

  /** A slash is a line break. Neither file has a row that the site could use. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "mrn,readmitted,stay/1,1,12,/2,0,12,/",
        "id,outcome,days/mrn,readmitted,stay/1,1,12"
      })
  void renamedExportInAnotherFormatNeedsTheCommand(String text) throws Exception {
    renameExport(text.replace('/', '\n'));

    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void renameIsImportedWhateverItsRowsAndDeletesThePreviousSnapshot() throws Exception {
    Path previous = watcher.getSnapshotDirectory();

    renameExport(createExport(20) + "7,\"\n" + "8,1,2,3\n".repeat(50));

    assertThat(pollRecordCount()).isEqualTo(20);
    assertThat(previous).doesNotExist();
  }

  @Test
  void declinesFromADeletionOrRejectionUntilAValidRename() throws Exception {
    Files.move(file, file.resolveSibling("previous.csv"));
    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);
    renameExport(createExport(20).replace("stay", "days"));
    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);

    renameExport(createExport(40));

    assertThat(pollRecordCount()).isEqualTo(40);
  }

  @Test
  void failedImportChangesNothing() throws Exception {
    Path other = Files.writeString(directory.resolve("other.csv"), createExport(20) + "7,1\n");
    Path root = config.getDataDirectory().resolve("records");
    List<String> names = DurableFiles.listNames(root);

    assertThatThrownBy(() -> importFile(other)).hasMessageContaining("line 22");

    assertThat(pollRecordCount()).isEqualTo(100);
    assertThat(DurableFiles.listNames(root)).isEqualTo(names);
  }

  @Test
  void importOfAnotherSourceNeedsNoConfiguredFile() throws Exception {
    importFile(Files.move(file, directory.resolve("other.csv")));
    stopSite();
    startSite();

    assertThat(pollRecordCount()).isEqualTo(100);
  }

  @Test
  void multilineCellsNeedAnAttendedImport() throws Exception {
    Files.writeString(config.getFile().resolveSibling("records.toml"), "multiline_cells = true");

    renameExport("mrn,readmitted,stay,note\n1,1,12,\"a\n2,0,12,b\n1,0,12,c\"\n3,0,12,d\n");
    assertThat(pollRecordCount()).isEqualTo(UNAVAILABLE);

    importFile(file);
    assertThat(pollRecordCount()).isEqualTo(2);
  }

  private void startSite() throws IOException {
    var plan = TrainerTrial.run(config, SiteNode.createTrainer(config), /* sharesCores= */ true);
    training = new Training(config, plan);
    watcher = SnapshotWatcher.create(config, training, new Semaphore(1)).orElseThrow();
  }

  private void importFile(Path path) throws IOException {
    var _ = RecordsImport.importRecords(config, Optional.of(new RecordsInput.File(path)), _ -> {});
  }

  private void renameExport(String text) throws IOException {
    Files.move(
        Files.writeString(file.resolveSibling("a.tmp"), text),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private long pollRecordCount() throws InterruptedException {
    watcher.pollRecords(System.nanoTime());
    return watcher.getState() == RecordsState.CURRENT
        ? SnapshotWatcher.findSnapshot(training.getTrainer()).orElseThrow().manifest().recordCount()
        : UNAVAILABLE;
  }

  private static String createExport(int rowCount) {
    var text = new StringBuilder("mrn,readmitted,stay\n");
    for (int id = 1; id <= rowCount; id++) {
      text.append(id).append(',').append(id % 2).append(",12\n");
    }
    return text.toString();
  }
}
