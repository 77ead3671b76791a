package org.nareva.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaBackupTest {
  /** The log is one number, and requires the payload of that number. */
  private static final ReplicaBackup.Format FORMAT =
      new ReplicaBackup.Format() {
        @Override
        public List<String> listStaleMarkers() {
          return List.of("stale");
        }

        @Override
        public long readCommitIndex(Path dataDirectory) {
          return -1;
        }

        @Override
        public ReplicaBackup.Log readLog(Path dataDirectory) throws IOException {
          String index = Files.readString(dataDirectory.resolve("raft/log"));
          return new ReplicaBackup.Log(
              Map.of(BlobId.compute(("payload " + index).getBytes(UTF_8)), true),
              new ReplicaProgress(0, 0, 0, 0, Long.parseLong(index)),
              Set.of());
        }
      };

  @TempDir Path data;
  @TempDir Path backups;
  @TempDir Path restored;
  private BackupRepository repository;

  @BeforeEach
  void createReplica() throws IOException {
    Files.writeString(data.resolve("format"), "");
    Files.createDirectory(data.resolve("raft"));
    Files.createDirectory(data.resolve("payloads"));
    commitEntry(0);
    repository = BackupRepository.openOrCreate(backups, "node");
  }

  @Test
  void reportsTheBytesOfARestoreWithinALargeFile() throws Exception {
    byte[] content = new byte[1 << 20];
    Files.write(data.resolve("payloads").resolve(BlobId.compute(content).toFileName()), content);
    saveSnapshot("1");
    List<Double> fractions = new ArrayList<>();
    repository.setProgressListener((_, done, total) -> fractions.add((double) done / total));

    repository.extractSnapshot("1", restored);

    assertThat(fractions).anyMatch(fraction -> fraction > 0.4 && fraction < 0.6).endsWith(1.0);
  }

  @Test
  void everySnapshotOfAChangingReplicaIsAStateThatItHad() throws Exception {
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                for (int index = 1; index < 200; index++) {
                  commitEntry(index);
                  Thread.sleep(index % 10 == 0 ? 50 : 0);
                }
                return true;
              });
      for (int count = 0; !writer.isDone(); count++) {
        Path copy = restored.resolve("copy-" + count);
        saveSnapshot("1");
        repository.extractSnapshot("1", copy);
        int index = Integer.parseInt(Files.readString(copy.resolve("raft/log")));
        assertThat(Integer.parseInt(Files.readString(copy.resolve("raft/term")).strip()))
            .isBetween(index, index + 1);
        assertThat(copy.resolve("payloads").resolve(getPayloadName(index))).exists();
      }
      writer.get();
    }
  }

  @Test
  void snapshotsShareObjectsAndPruningKeepsThoseInUse() throws Exception {
    saveSnapshot("1");
    var modifiedAt = Files.getLastModifiedTime(getObject(0));
    saveSnapshot("2");
    assertThat(Files.getLastModifiedTime(getObject(0))).isEqualTo(modifiedAt);
    commitEntry(1);
    saveSnapshot("3");

    repository.pruneSnapshots(2, "3", Set.of());
    assertThat(getObject(0)).exists();
    repository.pruneSnapshots(1, "3", Set.of());

    assertThat(repository.listSnapshots()).containsExactly("3");
    assertThat(getObject(0)).doesNotExist();
    repository.extractSnapshot("3", restored);
  }

  @Test
  void damagedObjectFailsARestoreUntilABackupReplacesIt() throws Exception {
    saveSnapshot("1");
    Files.writeString(getObject(0), "payload X");
    assertThatThrownBy(() -> repository.extractSnapshot("1", restored))
        .hasMessageContaining("is damaged");

    saveSnapshot("2");

    assertThat(repository.countDamagedCopies()).isOne();
    repository.extractSnapshot("1", restored);
  }

  @Test
  void pruningKeepsAnObjectThatTheNewSnapshotOmitsAsUnreadable() throws Exception {
    saveSnapshot("1");
    Files.delete(data.resolve("payloads").resolve(getPayloadName(0)));
    Files.delete(getObject(0));
    Files.createSymbolicLink(getObject(0), restored); // Each read of a directory fails.
    Map<String, BlobId> files = copyFiles().files();
    repository.writeSnapshot("2", files);

    repository.pruneSnapshots(1, "2", Set.of());

    assertThat(getObject(0)).isSymbolicLink();
    assertThat(repository.listFailedCopies()).containsExactly(getObject(0));
  }

  @Test
  void staleReplicaIsRefused() throws Exception {
    Files.createFile(data.resolve("stale"));

    assertThatThrownBy(() -> saveSnapshot("1")).hasMessageContaining("has not caught up");
  }

  @Test
  void missingOrDamagedPayloadOfReplicaIsReportedAndCostsOnlyItself() throws Exception {
    Path payload = data.resolve("payloads").resolve(getPayloadName(0));
    Files.writeString(payload, "payload X");
    assertThat(copyFiles().missingIds()).map(BlobId::toFileName).containsExactly(getPayloadName(0));

    Files.delete(payload);
    assertThat(copyFiles().missingIds()).hasSize(1);
    assertThat(copyFiles().files()).containsOnlyKeys("format", "raft/log", "raft/term");
  }

  @Test
  void interruptedCreationIsContinued() throws Exception {
    Files.createFile(restored.resolve(".123.tmp"));

    assertThat(BackupRepository.openOrCreate(restored, "node").listSnapshots()).isEmpty();
  }

  @Test
  void refusesDamagedInput() throws Exception {
    repository.writeSnapshot("1", Map.of("../file", BlobId.compute(new byte[0])));
    assertThatThrownBy(() -> repository.extractSnapshot("1", restored))
        .hasMessageContaining("outside");

    Path file = backups.resolve("snapshots/1");
    Files.writeString(file, Files.readString(file).replace("../", ""));
    assertThatThrownBy(() -> repository.extractSnapshot("1", restored))
        .hasMessageContaining("is damaged");
    assertThatThrownBy(() -> BackupRepository.openOrCreate(data, "node"))
        .hasMessageContaining("not a directory of backups");
  }

  /** Writes in a replica's order: a payload and the term precede the entry. */
  private void commitEntry(int index) throws IOException {
    Path payloads = data.resolve("payloads");
    DurableFiles.write(
        payloads.resolve(getPayloadName(index)), ("payload " + index).getBytes(UTF_8));
    DurableFiles.write(data.resolve("raft/term"), (index + "\n").getBytes(UTF_8));
    DurableFiles.write(data.resolve("raft/log"), Integer.toString(index).getBytes(UTF_8));
    Files.deleteIfExists(payloads.resolve(getPayloadName(index - 1)));
  }

  private void saveSnapshot(String name) throws Exception {
    ReplicaBackup.Content content = copyFiles();
    assertThat(content.missingIds()).isEmpty();
    repository.writeSnapshot(name, content.files());
  }

  private ReplicaBackup.Content copyFiles() throws Exception {
    repository = BackupRepository.openOrCreate(backups, "node");
    return new ReplicaBackup(data, repository, FORMAT)
        .copyFiles(Duration.ofMinutes(1), Duration.ZERO);
  }

  private Path getObject(int index) {
    return backups.resolve("objects").resolve(getPayloadName(index));
  }

  private static String getPayloadName(int index) {
    return BlobId.compute(("payload " + index).getBytes(UTF_8)).toFileName();
  }
}
