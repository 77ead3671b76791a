package org.nareva.site.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.FederationFile;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.records.TimeBudget;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.opentest4j.MultipleFailuresError;

/** Polls a real file with a simulated clock. */
class RecordsMonitorTest {
  private static final int DIMENSION = 1000;
  private static final String HEADER = "readmitted,ward,stay\n";
  private static final String ORIGINAL = HEADER + "1,A,12\n0,B,34\n".repeat(50);
  private static final String REPLACEMENT = HEADER + "1,C,12\n0,D,34\n".repeat(60);

  @TempDir static Path directory;
  private static NodeConfig config;
  private static Path file;

  private Training training;
  private RecordsMonitor monitor;
  private long nowNanos = System.nanoTime();

  @BeforeAll
  static void createFederation() throws IOException {
    String text =
        """
        name = "test"
        privacy.unit = "hospital"
        privacy.planned_rounds = 2160
        model.dimension = 1000
        records = { label = "readmitted", categorical = ["ward"], numeric = ["stay"] }
        regions = [{ id = "north", sites = [{ csv = "records.csv" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    var federation = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    config = Provisioner.create(federation, directory.resolve("nodes")).loadNode("north-site-0");
    file = directory.resolve("records.csv");
  }

  static Stream<String> createRejectedFiles() {
    return Stream.of(
        "",
        HEADER,
        REPLACEMENT.replace("readmitted", "outcome"),
        REPLACEMENT.replace("1,C", "readmitted,C"),
        REPLACEMENT.replace("1,C", "0,C"),
        REPLACEMENT.replace("0,D", "1,D"),
        REPLACEMENT.substring(0, REPLACEMENT.length() - 2));
  }

  @ParameterizedTest
  @MethodSource("createRejectedFiles")
  void declinesUntilTheFileIsValid(String text) throws Exception {
    startMonitor(loadTrainer(ORIGINAL));
    float[] expectedUpdate = computeUpdate();

    writeAndPoll(text);
    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);

    writeAndPoll(REPLACEMENT);
    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
    assertThat(computeUpdate()).isNotEqualTo(expectedUpdate);
  }

  @Test
  void stopsTrainingOnWithdrawnRows() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));

    writeAndPoll(HEADER + "1,A,12\n0,B,34\n".repeat(10));

    assertThat(countRecords()).isEqualTo(20);
    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
  }

  @Test
  void oneCellCostsAtMostItsRow() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));

    writeAndPoll(REPLACEMENT + "1,C,<1\n1,C,pending\n");

    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
    assertThat(countRecords()).isEqualTo(121);
  }

  @Test
  void detectsReplacementWithTheSameSizeAndModificationTime() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));
    Trainer previous = training.getTrainer();
    float[] previousUpdate = computeUpdate();
    Path export = Files.writeString(directory.resolve("export"), ORIGINAL.replace('A', 'C'));
    Files.setLastModifiedTime(export, Files.getLastModifiedTime(file));
    Files.move(export, file, StandardCopyOption.ATOMIC_MOVE);

    pollAfter(Duration.ZERO);
    pollAfter(ReloadPolicy.DEBOUNCE_DELAY);

    assertThat(computeUpdate()).isNotEqualTo(previousUpdate);
    assertThatThrownBy(() -> previous.computeUpdate(new float[DIMENSION], 1))
        .as("the previous scratch file is closed")
        .isInstanceOf(IOException.class);
  }

  @Test
  void neverReadsAGrowingFileAndReportsIt() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));

    for (int minute = 0; minute <= ReloadPolicy.UNSTABLE_TIMEOUT.toMinutes(); minute++) {
      Files.writeString(file, REPLACEMENT + "0,D,1\n".repeat(minute));
      assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
      pollAfter(Duration.ofSeconds(58));
      pollAfter(Duration.ofSeconds(2));
    }

    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    assertThat(countRecords()).isEqualTo(100);
  }

  @Test
  void deletingTheFileWithdrawsItsRecords() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));

    Files.delete(file);
    pollAfter(Duration.ZERO);
    pollAfter(ReloadPolicy.DEBOUNCE_DELAY);
    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    writeAndPoll(HEADER);
    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    writeAndPoll(REPLACEMENT);
    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
  }

  @Test
  void fileThatWasDeletedDuringTheStartUpIsUnavailableAtOnce() throws Exception {
    CsvTrainer trainer = loadTrainer(ORIGINAL);
    Files.delete(file);

    startMonitor(trainer);

    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
  }

  /** A hard link hides the writer from /proc, as if it were another user's process. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void stalledExportIsUsedOnlyOnceItIsClosed(
      boolean precedesStart, boolean usesLink, @TempDir Path linkDirectory) throws Exception {
    startMonitor(loadTrainer(ORIGINAL));
    pollAfter(Duration.ZERO);
    Path target = usesLink ? Files.createLink(linkDirectory.resolve("link"), file) : file;

    try (var export = Files.newBufferedWriter(target)) {
      export.append(HEADER + "1,A,12\n0,B,34\n".repeat(10)).flush();
      if (precedesStart) {
        startMonitor(
            CsvTrainer.loadFile(config, file, FileStamp.read(file), LineStatistics.read(file)));
      }
      pollAfter(Duration.ZERO);
      pollAfter(ReloadPolicy.RETRY_DELAY);
      assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    }

    pollAfter(Duration.ZERO);
    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
    assertThat(countRecords()).isEqualTo(20);
  }

  @Test
  void modificationWithoutADescriptorHasNoWriter(@TempDir Path records) throws Exception {
    assertThat(hasWriterAfterANewModificationTime(OpenWriters.INSTANCE, records)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "inotify reports a new mtime as a write without a close, and a lease needs the owner",
      withExceptions = MultipleFailuresError.class)
  void modificationOfAnotherUsersFileWithoutADescriptorHasNoWriter(@TempDir Path records)
      throws Exception {
    boolean hasWriter = hasWriterAfterANewModificationTime(new OpenWriters(_ -> false), records);

    assertSoftly(softly -> softly.assertThat(hasWriter).isFalse());
  }

  @Test
  void fileWithANewModificationTimeIsUsed() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));
    pollAfter(Duration.ZERO);

    assertThat(new ProcessBuilder("touch", "-c", "-m", file.toString()).start().waitFor()).isZero();
    pollAfter(Duration.ZERO);
    pollAfter(ReloadPolicy.DEBOUNCE_DELAY);

    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
  }

  /** Each open during a lease sends this process a signal. */
  @Test
  void writerThatOpensDuringALeaseDoesNotEndTheProcess(@TempDir Path records) throws Exception {
    Path part = Files.createFile(records.resolve("part.csv"));
    var writing =
        new FutureTask<>(
            () -> {
              for (int count = 0; count < 1000; count++) {
                Files.writeString(part, "1", StandardOpenOption.APPEND);
                LockSupport.parkNanos(200_000);
              }
              return Files.size(part);
            });
    Thread.ofPlatform().start(writing);

    while (!writing.isDone()) {
      ReadLease.isAvailable(part);
    }

    assertThat(writing.get()).isEqualTo(1000);
    assertThat(ReadLease.isAvailable(part)).isTrue();
  }

  /** A hard link hides the writer from /proc, and its open precedes the watch. */
  @Test
  void growthWithoutAnOpenEventHasAWriter(@TempDir Path records) throws IOException {
    Path part = Files.createFile(records.resolve("part.csv"));
    try (var export = Files.newOutputStream(Files.createLink(records.resolve("link"), part))) {
      OpenWriters.INSTANCE.watchPath(part);
      export.write('1');
      assertThat(OpenWriters.INSTANCE.hasWriter(part)).isTrue();
    }
    assertThat(OpenWriters.INSTANCE.hasWriter(part)).isFalse();
  }

  /** A hard link hides the writer from /proc, and inotify coalesces the two open events. */
  @Test
  void overwriteAfterAReaderClosesHasAWriter(@TempDir Path records) throws IOException {
    Path part = Files.writeString(records.resolve("part.csv"), "1\n2\n");
    Path link = Files.createLink(records.resolve("link"), part);
    OpenWriters.INSTANCE.watchPath(part);
    try (var export = Files.newOutputStream(link, StandardOpenOption.WRITE)) {
      Files.newInputStream(link).close();
      export.write('3');
      assertThat(OpenWriters.INSTANCE.hasWriter(part)).isTrue();
    }
  }

  @Test
  void directoryStampCoversAFileThatWasCreatedAndDeleted(@TempDir Path records) throws IOException {
    var path = new RecordsPath(records);
    FileStamp initialStamp = path.readStamp();

    Files.delete(Files.writeString(records.resolve("part.csv"), "1"));

    assertThat(path.readStamp()).isNotEqualTo(initialStamp);
  }

  /** Another machine's changes give no inotify event, and leave only the directory's times. */
  @Test
  void directoryStampCoversAChangeWithoutAnEvent(@TempDir Path records) throws IOException {
    var path = new RecordsPath(records);
    FileStamp initialStamp = path.readStamp();

    advanceChangeTime(records);

    FileStamp stamp = path.readStamp();
    assertThat(stamp).isNotEqualTo(initialStamp);
    Files.delete(Files.createFile(records.resolve("records.lock")));
    assertThat(List.of(path.readStamp(), path.readStamp())).containsOnly(stamp);
  }

  @Test
  void directoryStampCoversAChangeWithoutAnEventBesideALock(@TempDir Path records)
      throws IOException {
    var path = new RecordsPath(records, /* isLocal= */ _ -> false);
    FileStamp initialStamp = path.readStamp();

    advanceChangeTime(records);
    Files.delete(Files.createFile(records.resolve("records.lock")));

    assertThat(path.readStamp()).isNotEqualTo(initialStamp);
  }

  @Test
  void concurrentLocksNeverChangeTheDirectoryStamp(@TempDir Path records) throws Exception {
    var path = new RecordsPath(records);
    FileStamp expected = path.readStamp();
    var locking =
        new FutureTask<>(
            () -> {
              for (int count = 0; count < 1000; count++) {
                Files.delete(Files.createFile(records.resolve("records.lock")));
                LockSupport.parkNanos(200_000);
              }
              return true;
            });
    Thread.ofPlatform().start(locking);

    while (!locking.isDone()) {
      assertThat(path.readStamp()).isEqualTo(expected);
    }

    assertThat(locking.get()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"file, true", "file, false", "directory, true", "directory, false", "hard, false"})
  void findsAWriterBehindALink(
      String linkKind, boolean precedesWatch, @TempDir Path records, @TempDir Path exports)
      throws IOException {
    Path target = Files.createFile(exports.resolve("part.csv"));
    Path link = records.resolve("link");
    if (linkKind.equals("hard")) {
      Files.createLink(link, target);
    } else {
      Files.createSymbolicLink(link, linkKind.equals("file") ? target : exports);
    }
    var path = new RecordsPath(records);
    if (!precedesWatch) {
      path.readStamp();
    }

    try (var export = Files.newOutputStream(target)) {
      export.write('1');
      path.readStamp();
      assertThat(path.hasWriter()).isTrue();
    }

    assertThat(path.hasWriter()).isFalse();
  }

  @Test
  void openLockOrSharedMemoryIsNoWriter(@TempDir Path records) throws IOException {
    var path = new RecordsPath(records);
    path.readStamp();
    try (var _ = Files.newOutputStream(records.resolve("records.lock"));
        var index = Files.newOutputStream(records.resolve("records.db-shm"));
        var log = Files.newOutputStream(records.resolve("records.db-wal"))) {
      index.write('1');
      assertThat(path.hasWriter()).isFalse();

      log.write('1');
      assertThat(path.hasWriter()).isTrue();
    }
  }

  @Test
  void directoryStampCoversOnlyFilesThatCanHoldRecords(@TempDir Path records) throws IOException {
    Files.writeString(records.resolve("records.db"), "1");
    var path = new RecordsPath(records);
    FileStamp expected = path.readStamp();

    Files.delete(Files.writeString(records.resolve("records.db-journal"), "1"));
    Files.writeString(records.resolve("records.db-shm"), "index");
    Path log = Files.createFile(records.resolve("records.db-wal"));
    assertThat(path.readStamp()).isEqualTo(expected);

    Files.writeString(log, "transaction");
    assertThat(path.readStamp()).isNotEqualTo(expected);
  }

  @Test
  @ExpectedToFail(
      value = "inotify does not identify the writer, so a cache looks like an export",
      withExceptions = MultipleFailuresError.class)
  void rewrittenCacheInTheRecordsDirectoryIsIgnored(@TempDir Path records) throws IOException {
    Path cache = Files.writeString(records.resolve("cache.bin"), "1");
    var path = new RecordsPath(records);
    FileStamp expected = path.readStamp();

    Files.writeString(cache, "12");

    assertSoftly(softly -> softly.assertThat(path.readStamp()).isEqualTo(expected));
  }

  @Test
  void findsAWriterThatPrecedesEveryWatch(@TempDir Path records) throws IOException {
    try (var _ = Files.newOutputStream(records.resolve("part.csv"))) {
      assertThat(OpenWriters.INSTANCE.hasWriter(records)).isTrue();
    }
    try (var _ = Files.newInputStream(records.resolve("part.csv"))) {
      assertThat(OpenWriters.INSTANCE.hasWriter(records)).isFalse();
    }
  }

  @Test
  void rejectsTruncatedFirstFile() throws IOException {
    assertThatThrownBy(() -> loadTrainer(ORIGINAL + "1,A")).hasMessageContaining("truncated");
    try (CsvTrainer trainer = loadTrainer(ORIGINAL + "1,A,pending")) {
      assertThat(trainer.getSummary().getRecordCount()).isEqualTo(100);
    }
  }

  @Test
  void ownTrainerIsUnavailableUntilTheChangedFilePassesATrial() throws Exception {
    Files.writeString(file, ORIGINAL);
    boolean[] fails = {false};
    startMonitor((model, _) -> fails[0] ? new float[0] : new float[model.length]);

    fails[0] = true;
    Files.writeString(file, REPLACEMENT);
    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    writeAndPoll(REPLACEMENT);
    fails[0] = false;
    pollAfter(ReloadPolicy.DEBOUNCE_DELAY);
    assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE);
    pollAfter(ReloadPolicy.RETRY_DELAY);
    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
  }

  @Test
  void ownTrainerIsUnavailableForItsWholeDurationAfterAShortTrial() throws Exception {
    Files.writeString(file, ORIGINAL);
    startMonitor((model, _) -> new float[model.length]);

    long startNanos = System.nanoTime();
    writeAndPoll(REPLACEMENT);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(training.getDuration());
    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
  }

  @Test
  void acceptsTheDisappearanceOfARareOutcome() throws Exception {
    String negativeRows = HEADER + "0,B,34\n".repeat(100);
    startMonitor(loadTrainer(negativeRows + "1,A,12\n"));

    writeAndPoll(negativeRows);

    assertThat(monitor.getState()).isEqualTo(RecordsState.CURRENT);
    assertThat(countRecords()).isEqualTo(100);
  }

  @Test
  void trainerWithoutTimeUsesAnEvenSampleOfAFileSortedByOutcome() throws Exception {
    try (CsvTrainer trainer =
        loadTrainer(HEADER + "1,A,12\n".repeat(10_001) + "0,A,12\n".repeat(40_000))) {
      var model = ModelFile.createTensors(new float[DIMENSION]);
      float[] complete = trainer.computeUpdate(model, 1, TimeBudget.createUnlimited());
      float[] partial = trainer.computeUpdate(model, 1, () -> Duration.ZERO);
      // The sample has 32 blocks. A prefix of the file would give the opposite sign.
      assertThat(partial[0]).isNotEqualTo(complete[0]).isCloseTo(complete[0], withinPercentage(25));
    }
  }

  @Test
  @ExpectedToFail(
      value = "the file is identical to a complete export of fewer rows",
      withExceptions = MultipleFailuresError.class)
  void exportThatIsKilledAtALineBreakIsNotUsed() throws Exception {
    startMonitor(loadTrainer(ORIGINAL));
    String firstRows = HEADER + "1,A,12\n0,B,34\n".repeat(10);
    Process export =
        new ProcessBuilder("sh", "-c", "printf %s \"$0\"; kill -KILL $$", firstRows)
            .redirectOutput(file.toFile())
            .start();
    assertThat(export.waitFor()).isNotZero();

    pollAfter(Duration.ZERO);
    pollAfter(ReloadPolicy.DEBOUNCE_DELAY);

    assertSoftly(
        softly -> softly.assertThat(monitor.getState()).isEqualTo(RecordsState.UNAVAILABLE));
  }

  private static boolean hasWriterAfterANewModificationTime(OpenWriters writers, Path records)
      throws Exception {
    String part = Files.createFile(records.resolve("part.csv")).toString();
    writers.watchPath(records);

    assertThat(new ProcessBuilder("touch", "-c", "-m", part).start().waitFor()).isZero();
    boolean hasWriter = writers.hasWriter(records);

    assertThat(new ProcessBuilder("touch", part).start().waitFor()).isZero();
    assertThat(writers.hasWriter(records)).isFalse();
    return hasWriter;
  }

  /** Setting both times is no write for inotify. The clock of a file system can be coarse. */
  private static void advanceChangeTime(Path path) throws IOException {
    FileStamp previous = FileStamp.read(path);
    while (FileStamp.read(path).equals(previous)) {
      Files.setLastModifiedTime(path, Files.getLastModifiedTime(path));
    }
  }

  private static CsvTrainer loadTrainer(String text) throws IOException {
    Files.writeString(file, text);
    return CsvTrainer.loadFile(config, file, FileStamp.read(file), LineStatistics.read(file));
  }

  private void startMonitor(Trainer trainer) throws IOException {
    training = new Training(config, TrainerTrial.run(config, trainer, /* sharesCores= */ true));
    monitor = RecordsMonitor.create(config, training, new Semaphore(1)).orElseThrow();
  }

  private void writeAndPoll(String text) throws Exception {
    Files.writeString(file, text);
    pollAfter(Duration.ZERO);
    pollAfter(ReloadPolicy.DEBOUNCE_DELAY);
  }

  private void pollAfter(Duration delay) throws InterruptedException {
    nowNanos += delay.toNanos();
    monitor.pollFile(nowNanos);
  }

  private long countRecords() {
    return ((CsvTrainer) training.getTrainer()).getSummary().getRecordCount();
  }

  private float[] computeUpdate() throws Exception {
    return training
        .getTrainer()
        .computeUpdate(
            ModelFile.createTensors(new float[DIMENSION]), 1, TimeBudget.createUnlimited());
  }
}
