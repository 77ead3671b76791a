package org.nareva.site.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.TestFederation;
import org.nareva.storage.DurableFiles;

/** A corrupt ledger may fail to open, but must never open with a smaller spend. */
class LedgerCorruptionTest {
  private static final String SITE_ID = "site";
  private static final String DATABASE = Ledger.FILE_NAME;
  private static final String LOG = DATABASE + "-wal";
  private static final String LOG_INDEX = DATABASE + "-shm";
  private static final String MARK = HighWaterMark.FILE_NAME;
  private static final int RELEASE_COUNT = 60;
  private static final long COST = 1000;
  private static final long TOTAL = RELEASE_COUNT * COST;
  private static final int TRIAL_COUNT = Integer.getInteger("ledger.trials", 100);
  private static final Receipt RECEIPT = Receipt.newBuilder().setChildId(SITE_ID).build();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {DATABASE, LOG, LOG_INDEX, MARK})
  void corruptFileOfKilledSiteNeverLowersSpend(String fileName) throws IOException {
    corruptAtRandom(createKilledLedger(RELEASE_COUNT), fileName);
  }

  @Test
  void corruptBackupWithoutMarkNeverLowersSpend() throws IOException {
    corruptAtRandom(Map.of(DATABASE, createBackup(RELEASE_COUNT)), DATABASE);
  }

  @Test
  void emptyDatabaseIsRefusedAndMarkSurvivesItsRemoval() throws IOException {
    Map<String, byte[]> files = createKilledLedger(RELEASE_COUNT);
    files.put(DATABASE, new byte[0]);
    Path copy = writeFiles(files);

    assertThatThrownBy(() -> Ledger.readState(copy)).hasMessageContaining("it is empty");
    assertThatThrownBy(() -> openTotal(copy)).hasMessageContaining("it is empty");
    assertThat(copy.resolve(LOG)).hasBinaryContent(files.get(LOG));

    Files.delete(copy.resolve(DATABASE));
    assertTotal(copy);
  }

  @Test
  void oldBackupOpensWithSpendOfMark() throws IOException {
    assertTotal(
        writeFiles(
            Map.of(DATABASE, createBackup(4), MARK, createKilledLedger(RELEASE_COUNT).get(MARK))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 30, RELEASE_COUNT - 1})
  void mismatchedLogNeverLowersSpend(int olderCount) throws IOException {
    Map<String, byte[]> newerLog = createKilledLedger(RELEASE_COUNT);
    newerLog.put(DATABASE, createBackup(olderCount));
    checkTotalOrRefusal(newerLog, "an older backup");

    Map<String, byte[]> olderLog = createKilledLedger(olderCount);
    olderLog.put(DATABASE, createBackup(RELEASE_COUNT));
    checkTotalOrRefusal(olderLog, "an older log");
  }

  @Test
  void olderLogBesideTheTargetOfASymbolicLinkIsRefused() throws IOException {
    Map<String, byte[]> files = createKilledLedger(1);
    files.put(DATABASE, createBackup(RELEASE_COUNT));
    Path target = writeFiles(files);
    Path linked = Files.createDirectory(directory.resolve("linked"));
    Files.createSymbolicLink(linked.resolve(DATABASE), target.resolve(DATABASE));

    assertThatThrownBy(() -> Ledger.readState(linked)).isInstanceOf(CorruptLedgerException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nfs4", "cifs", "fuse.sshfs"})
  void networkFileSystemIsRefused(String type) {
    assertThatThrownBy(() -> Ledger.requireLocalFileSystem(directory, type))
        .hasMessageContaining("network file system (" + type + ")");
  }

  @Test
  void migratesFormat1WithLogOfKilledSite() throws IOException {
    Path copy = writeFiles(createKilledFormat1Ledger());
    List<LedgerEntry> entries = Ledger.readEntries(copy);

    assertTotal(copy);

    assertThat(entries).hasSize(RELEASE_COUNT).allMatch(entry -> RECEIPT.equals(entry.receipt()));
    assertThat(Ledger.readEntries(copy)).isEqualTo(entries);
    Files.delete(copy.resolve(DATABASE));
    assertTotal(copy);
  }

  @Test
  void changedByteInFormat1LogNeverLowersSpend() throws IOException {
    Map<String, byte[]> files = createKilledFormat1Ledger();
    byte[] original = files.get(LOG);
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] log = original.clone();
      // The first 56 bytes are the headers of the log and of its first frame.
      int offset = trial < 56 ? trial : random.nextInt(log.length);
      log[offset] ^= (byte) random.nextInt(1, 256);
      files.put(LOG, log);
      checkTotalOrRefusal(files, "offset " + offset);
    }
  }

  @Test
  void storesTrainingOutcomesAndEachNoteOnce() throws IOException {
    try (Ledger ledger = Ledger.open(directory, SITE_ID)) {
      ledger.recordRelease(createHeader(1), TOTAL, TrainingOutcome.OVERRAN, TestFederation.TERMS);
      ledger.recordReceipt(ledger.getState().lastEntry(), RECEIPT);
      ledger.recordNote(2, LedgerNote.Kind.RECORDS_INVALID);
      ledger.recordNote(2, LedgerNote.Kind.RECORDS_INVALID);
    }

    LedgerContents contents = Ledger.readContents(directory);
    assertThat(contents.entries())
        .map(LedgerEntry::training)
        .containsExactly(TrainingOutcome.OVERRAN);
    assertThat(contents.notes()).map(LedgerNote::round).containsExactly(2L);
  }

  private void corruptAtRandom(Map<String, byte[]> original, String fileName) throws IOException {
    assertTotal(writeFiles(original));
    var random = new SplittableRandom(fileName.hashCode());
    Map<String, byte[]> files = new HashMap<>(original);
    int openedCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] content = original.get(fileName).clone();
      int offset = random.nextInt(content.length);
      // Most bytes of a page are unused zeros.
      while (trial % 2 == 1 && content[offset] == 0) {
        offset = random.nextInt(content.length);
      }
      content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      files.put(fileName, trial % 4 == 0 ? Arrays.copyOf(content, offset) : content);
      openedCount += checkTotalOrRefusal(files, "trial " + trial) ? 1 : 0;
    }
    System.out.printf("%s: %d of %d corrupt copies opened%n", fileName, openedCount, TRIAL_COUNT);
  }

  /** Returns whether the ledger opened. */
  private boolean checkTotalOrRefusal(Map<String, byte[]> files, String description)
      throws IOException {
    Path copy = writeFiles(files);
    try {
      assertThat(Ledger.readState(copy).totalSpent()).as(description).isEqualTo(TOTAL);
      assertThat(openTotal(copy)).as(description).isEqualTo(TOTAL);
      return true;
    } catch (IOException _) {
      assertThatThrownBy(() -> openTotal(copy), description).hasMessageContaining(copy.toString());
      return false;
    } finally {
      DurableFiles.deleteRecursively(copy);
    }
  }

  private static void assertTotal(Path dataDirectory) throws IOException {
    assertThat(Ledger.readState(dataDirectory).totalSpent()).isEqualTo(TOTAL);
    assertThat(openTotal(dataDirectory)).isEqualTo(TOTAL);
  }

  private static long openTotal(Path dataDirectory) throws IOException {
    try (Ledger ledger = Ledger.open(dataDirectory, SITE_ID)) {
      return ledger.getState().totalSpent();
    }
  }

  private Map<String, byte[]> createKilledLedger(int releaseCount) throws IOException {
    Path dataDirectory = writeFiles(Map.of());
    try (Ledger ledger = Ledger.open(dataDirectory, SITE_ID)) {
      for (int round = 1; round <= releaseCount; round++) {
        ledger.recordRelease(
            createHeader(round), TOTAL, TrainingOutcome.SUCCEEDED, TestFederation.TERMS);
      }
      return readFiles(dataDirectory);
    }
  }

  private byte[] createBackup(int releaseCount) throws IOException {
    Path dataDirectory = writeFiles(createKilledLedger(releaseCount));
    openTotal(dataDirectory);
    return Files.readAllBytes(dataDirectory.resolve(DATABASE));
  }

  private Map<String, byte[]> createKilledFormat1Ledger() throws IOException {
    Path dataDirectory = writeFiles(Map.of());
    try (var database =
        new SqlConnection(dataDirectory.resolve(DATABASE), SqlConnection.Mode.READ_WRITE)) {
      database.executeUpdate("CREATE TABLE site (site_id TEXT NOT NULL) STRICT");
      database.executeUpdate(
          """
          CREATE TABLE releases (id INTEGER PRIMARY KEY, round INTEGER NOT NULL,
            origin TEXT NOT NULL CHECK (origin IN ('drawn', 'adopted')), cost INTEGER NOT NULL,
            total_spent INTEGER NOT NULL, payload_sha256 TEXT NOT NULL, header BLOB NOT NULL,
            recorded_at TEXT NOT NULL, receipt BLOB) STRICT""");
      database.executeUpdate("INSERT INTO site VALUES (?)", SITE_ID);
      database.executeUpdate("PRAGMA user_version = 1");
      database.checkpointLog(true);
      for (int round = 1; round <= RELEASE_COUNT; round++) {
        database.executeUpdate(
            "INSERT INTO releases VALUES (NULL, ?, 'drawn', ?, ?, '', ?, ?, NULL)",
            round,
            COST,
            round * COST,
            createHeader(round).toByteArray(),
            Instant.EPOCH.toString());
        database.executeUpdate(
            "UPDATE releases SET receipt = ? WHERE round = ?", RECEIPT.toByteArray(), round);
      }
      return readFiles(dataDirectory);
    }
  }

  private static Signed createHeader(long round) {
    Header.Builder header = Header.newBuilder().setSiteId(SITE_ID).setRound(round).setCost(COST);
    return Signed.newBuilder()
        .setBody(header.setTotalSpent(round * COST).build().toByteString())
        .build();
  }

  private static Map<String, byte[]> readFiles(Path dataDirectory) throws IOException {
    Map<String, byte[]> files = new HashMap<>();
    try (Stream<Path> paths = Files.list(dataDirectory)) {
      for (Path path : paths.toList()) {
        files.put(path.getFileName().toString(), Files.readAllBytes(path));
      }
    }
    return files;
  }

  private Path writeFiles(Map<String, byte[]> files) throws IOException {
    Path dataDirectory = Files.createTempDirectory(directory, "data");
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Files.write(dataDirectory.resolve(file.getKey()), file.getValue());
    }
    return dataDirectory;
  }
}
