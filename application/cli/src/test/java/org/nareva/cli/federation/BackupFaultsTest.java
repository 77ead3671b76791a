package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.cli.CommandResult;
import org.nareva.client.Blobs;
import org.nareva.storage.BackupRepository;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.opentest4j.MultipleFailuresError;

/** Each test starts with a stopped replica that has served version 1, and with one snapshot. */
@Execution(ExecutionMode.SAME_THREAD)
@SuppressWarnings("NullAway.Init")
class BackupFaultsTest {
  @TempDir static Path directory;
  private static Path node;
  private static Path data;
  private static String payloadName;

  @TempDir Path backups;

  @BeforeAll
  static void trainVersion() throws Exception {
    node = directory.resolve("federation/nodes/national-0");
    data = node.resolve("data");
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      federation.resumeTraining();
      waitUntil(() -> federation.getLatestVersion().getNumber() == 1);
      payloadName = Blobs.toId(federation.getLatestVersion().getKeySum()).toFileName();
    }
    InProcessFederation.copyDirectory(data, directory.resolve("original"));
  }

  @BeforeEach
  void saveSnapshot() throws IOException {
    DurableFiles.deleteRecursively(data);
    InProcessFederation.copyDirectory(directory.resolve("original"), data);
    runSuccessfully("backup", node, backups);
  }

  @Test
  void pruningKeepsFileThatOnlyTheBackupHas() throws IOException {
    Files.delete(data.resolve("payloads").resolve(payloadName));

    runSuccessfully("backup", node, backups, "--keep=1");

    assertThat(runRestore().status()).isZero();
    assertThat(data.resolve("payloads").resolve(payloadName)).exists();
  }

  @Test
  void snapshotWithDamagedPayloadIsRestoredWithoutIt() throws IOException {
    int payloadCount = DurableFiles.listNames(data.resolve("payloads")).size();
    flipBit(backups.resolve("objects").resolve(payloadName));

    assertFailure(runRestore(), payloadName);

    assertThat(data.resolve("raft")).exists();
    assertThat(DurableFiles.listNames(data.resolve("payloads"))).hasSize(payloadCount - 1);
  }

  @Test
  void damagedCopyOfLogIsRestoredFromItsDuplicate() throws IOException {
    BlobId id = BlobId.compute(findSegment());
    flipBit(backups.resolve("objects").resolve(id.toFileName()));

    assertThat(runRestore().status()).isZero();
    assertThat(BlobId.compute(findSegment())).isEqualTo(id);
  }

  /** Release 0.3.0 stored no duplicates. */
  @Test
  void backupAddsSecondCopyOfAnEarlierSnapshotsLog() throws IOException {
    String name = listSnapshots().getLast();
    BlobId id = BlobId.compute(findSegment());
    DurableFiles.deleteRecursively(backups.resolve("duplicates"));
    Files.write(findSegment(), new byte[1], StandardOpenOption.APPEND); // Padding, as Ratis adds.

    runSuccessfully("backup", node, backups);

    flipBit(backups.resolve("objects").resolve(id.toFileName()));
    DurableFiles.deleteRecursively(data);
    runSuccessfully("restore", node, backups, "--snapshot", name);
    assertThat(BlobId.compute(findSegment())).isEqualTo(id);
  }

  @Test
  @ExpectedToFail(
      value = "Release 0.3.0 stored one copy of the log, and no other file has its content",
      withExceptions = MultipleFailuresError.class)
  void snapshotWithoutDuplicatesSurvivesDamageToItsLog() throws IOException {
    DurableFiles.deleteRecursively(backups.resolve("duplicates"));
    flipBit(backups.resolve("objects").resolve(BlobId.compute(findSegment()).toFileName()));

    CommandResult result = runRestore();

    assertSoftly(softly -> softly.assertThat(result.status()).as("%s", result).isZero());
  }

  @Test
  void snapshotWithADamagedLogIsRefusedWhileAnotherIsIntact() throws IOException {
    Files.write(findSegment(), new byte[1], StandardOpenOption.APPEND); // Padding, as Ratis adds.
    runSuccessfully("backup", node, backups);
    for (String name : List.of("objects", "duplicates")) {
      flipBit(backups.resolve(name).resolve(BlobId.compute(findSegment()).toFileName()));
    }

    assertFailure(runRestore(), "is damaged or missing");

    runSuccessfully("restore", node, backups, "--snapshot", listSnapshots().getFirst());
  }

  @Test
  void unreadableSnapshotFileIsSkippedOnlyWithANamedSnapshot() throws IOException {
    runSuccessfully("backup", node, backups);
    Path olderFile = backups.resolve("snapshots").resolve(listSnapshots().getFirst());
    Files.delete(olderFile);
    Files.createDirectory(olderFile);

    assertFailure(runRestore(), olderFile + ", so nothing was restored");

    runSuccessfully("restore", node, backups, "--snapshot", listSnapshots().getLast());
  }

  @Test
  void logWithZeroedTailIsNotSaved() throws IOException {
    zeroLogTail(findSegment());
    Path newBackups = backups.resolve("new");

    assertFailure(runCommand("backup", node, newBackups), "it has committed entry");

    assertThat(newBackups.resolve("snapshots")).isEmptyDirectory();
  }

  @Test
  void logOfASingleReplicaWithAnUnreadableCommitIndexIsNotSaved() throws IOException {
    zeroLogTail(findSegment());
    Files.delete(data.resolve("commit-index"));
    Files.createDirectory(data.resolve("commit-index"));
    Path newBackups = backups.resolve("new");

    assertFailure(runCommand("backup", node, newBackups), "commit-index");

    assertThat(newBackups.resolve("snapshots")).isEmptyDirectory();
  }

  /** Zeroes the second half of the entries. Each has a varint size, a message and a checksum. */
  private static void zeroLogTail(Path segment) throws IOException {
    byte[] content = Files.readAllBytes(segment);
    CodedInputStream input = CodedInputStream.newInstance(content);
    input.skipRawBytes(Long.BYTES); // The segment's header.
    List<Integer> endOffsets = new ArrayList<>();
    while (!input.isAtEnd() && content[input.getTotalBytesRead()] != 0) {
      input.skipRawBytes(input.readRawVarint32() + Integer.BYTES);
      endOffsets.add(input.getTotalBytesRead());
    }
    Arrays.fill(content, endOffsets.get(endOffsets.size() / 2), content.length, (byte) 0);
    Files.write(segment, content);
  }

  @Test
  void damagedLogIsNotSaved() throws IOException {
    List<String> names = listSnapshots();
    flipBit(findSegment());

    assertFailure(runCommand("backup", node, backups, "--keep=1"), "cannot replay");

    assertThat(listSnapshots()).isEqualTo(names);
  }

  /** Release 0.3.0 saved such a snapshot from a replica that was down after a power loss. */
  @Test
  void snapshotWithTornLogIsRestoredAndReported() throws IOException {
    String owner = Files.readString(backups.resolve("backup-format")).strip().split(" ", 3)[2];
    var repository = BackupRepository.open(backups, owner);
    Files.write(findSegment(), new byte[] {100, 1}, StandardOpenOption.APPEND);
    Map<String, BlobId> files = new HashMap<>();
    for (String name : List.of("format", "raft", "payloads")) {
      try (Stream<Path> paths = Files.walk(data.resolve(name))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          files.put(data.relativize(file).toString(), repository.addObject(file));
        }
      }
    }
    repository.writeSnapshot(listSnapshots().getLast(), files);

    assertFailure(runRestore(), "cannot replay");

    for (Map.Entry<String, BlobId> file : files.entrySet()) {
      assertThat(BlobId.compute(data.resolve(file.getKey()))).isEqualTo(file.getValue());
    }
  }

  @Test
  void verificationNamesEarlierSnapshotThatLacksAnObject() throws IOException {
    byte[] content = {1};
    String name = BlobId.compute(content).toFileName();
    Path payload = Files.write(data.resolve("payloads").resolve(name), content);
    runSuccessfully("backup", node, backups);
    String snapshotName = listSnapshots().getLast();
    Files.delete(payload);
    Files.delete(backups.resolve("objects").resolve(name));

    assertFailure(runCommand("backup", node, backups, "--verify"), snapshotName);
  }

  @Test
  void newSnapshotSortsAfterOneFromTheFuture() throws IOException {
    Path snapshots = backups.resolve("snapshots");
    Files.move(
        snapshots.resolve(listSnapshots().getFirst()), snapshots.resolve("29990101T000000.000Z"));

    runSuccessfully("backup", node, backups, "--keep=1");

    assertThat(listSnapshots()).containsExactly("29990101T000000.001Z");
  }

  @Test
  void lowerLimitFreesSpaceAlthoughTheCopyFails() throws IOException {
    runSuccessfully("backup", node, backups);
    String newestName = listSnapshots().getLast();
    DurableFiles.deleteRecursively(data);

    assertThat(runCommand("backup", node, backups, "--keep=1").status()).isNotZero();

    assertThat(listSnapshots()).containsExactly(newestName);
  }

  @Test
  void restoredReplicaIsStale() throws IOException {
    assertThat(runRestore().status()).isZero();
    assertThat(data.resolve("stale")).content().contains("restored");
  }

  private CommandResult runRestore() throws IOException {
    DurableFiles.deleteRecursively(data);
    return runCommand("restore", node, backups);
  }

  private List<String> listSnapshots() throws IOException {
    return DurableFiles.listNames(backups.resolve("snapshots"));
  }

  private static void assertFailure(CommandResult result, String expectedText) {
    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains(expectedText);
  }

  private static Path findSegment() throws IOException {
    try (Stream<Path> files = Files.walk(data.resolve("raft"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("log_"))
          .findFirst()
          .orElseThrow();
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
  }
}
