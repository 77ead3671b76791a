package org.nareva.keyholder.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.Hashes;

class CheckpointFileTest {
  private static final ByteString FIRST = ByteString.copyFromUtf8("first");
  private static final ByteString SECOND = ByteString.copyFromUtf8("second\0\0");

  @TempDir Path directory;

  @Test
  void interruptedWriteLeavesThePreviousValues() throws IOException {
    int firstSize = writeTwoFrames();
    byte[] content = Files.readAllBytes(getFile());
    assertThat(new CheckpointFile(directory).get("key")).isEqualTo(SECOND);

    for (int size = firstSize; size < content.length - 2; size++) {
      byte[] prefix = Arrays.copyOf(content, size);
      for (byte[] torn : List.of(prefix, Arrays.copyOf(prefix, content.length))) {
        Files.write(getFile(), torn);
        var store = new CheckpointFile(directory);
        assertThat(store.get("key")).as("size %d", size).isEqualTo(FIRST);
        store.putAll(Map.of("other", SECOND));
        assertThat(new CheckpointFile(directory).get("other")).isEqualTo(SECOND);
      }
    }
  }

  @Test
  void damageIsNeverReadAsAnEarlierState() throws IOException {
    writeTwoFrames();
    new CheckpointFile(directory).putAll(Map.of("key", FIRST));
    var store = new CheckpointFile(directory);
    store.putAll(Map.of("key", SECOND));
    store.putAll(Map.of("key", FIRST));
    store.putAll(Map.of("last", FIRST));
    byte[] content = Files.readAllBytes(getFile());

    for (int index = 0; index < content.length; index++) {
      byte[] damaged = content.clone();
      damaged[index] ^= 0x40;
      Files.write(getFile(), damaged);
      assertThatThrownBy(() -> new CheckpointFile(directory), "index %d", index)
          .hasMessageContaining("is damaged");
    }
  }

  @Test
  void fileStaysBounded() throws IOException {
    var store = new CheckpointFile(directory);
    ByteString value = ByteString.copyFromUtf8("x".repeat(1 << 20));

    for (int count = 0; count < 12; count++) {
      store.putAll(Map.of("key", value, "count " + count, FIRST));
    }

    assertThat(Files.size(getFile())).isLessThan(6 << 20);
    assertThat(new CheckpointFile(directory).get("count 0")).isEqualTo(FIRST);
  }

  @Test
  void recordsMoveToTheArchiveAndStayReadable() throws IOException {
    List<ByteString> blobs = writeBlobs();

    assertThat(Files.size(getFile())).isLessThan(5 << 20);
    try (var store = new CheckpointFile(directory)) {
      assertThat(blobs).allMatch(blob -> store.get(getKey(blob)).equals(blob));
      assertThat(store.get(getKey(FIRST))).isEmpty();
    }
  }

  @Test
  void unreadableArchiveIsNeitherEmptyNorReplaced() throws IOException {
    String key = getKey(writeBlobs().getFirst());
    Path archive = directory.resolve(BlobArchive.FILE_NAME);
    Path moved = directory.resolve("moved");

    try (var store = new CheckpointFile(directory)) {
      Files.move(archive, moved);
      assertThatThrownBy(() -> store.get(key)).hasMessageContaining("STORAGE_FAILURE");
      assertThatThrownBy(() -> new CheckpointFile(directory)).hasMessageContaining("is missing");
      Files.move(moved, archive);
      assertThat(store.get(key)).isNotEmpty();
    }
  }

  @Test
  void archiveWithADamagedHeaderIsUnhealthyWithoutARead() throws IOException {
    writeBlobs();
    Path archive = directory.resolve(BlobArchive.FILE_NAME);
    byte[] content = Files.readAllBytes(archive);

    try (var store = new CheckpointFile(directory)) {
      assertThat(store.isWritable()).isTrue();
      Files.write(archive, new byte[4096], StandardOpenOption.WRITE);
      store.probeDisk();
      assertThat(store.isWritable()).isFalse();
    }
    try (var store = new CheckpointFile(directory)) {
      assertThat(store.isWritable()).isFalse();
      Files.write(archive, content);
      store.probeDisk();
      assertThat(store.isWritable()).isTrue();
    }
  }

  @Test
  void isUnhealthyFromAFailedReadUntilThatBlobIsReadable() throws IOException {
    List<ByteString> blobs = writeBlobs();
    Path archive = directory.resolve(BlobArchive.FILE_NAME);
    byte[] content = Files.readAllBytes(archive);
    byte[] damaged = content.clone();
    Arrays.fill(damaged, content.length / 2, content.length / 2 + (64 << 10), (byte) 0xff);
    Files.write(archive, damaged);

    try (var store = new CheckpointFile(directory)) {
      assertThatThrownBy(() -> blobs.forEach(blob -> store.get(getKey(blob))))
          .hasMessageContaining("STORAGE_FAILURE");
      store.probeDisk();
      assertThat(store.isWritable()).isFalse();
      Files.write(archive, content);
      store.probeDisk();
      assertThat(store.isWritable()).isTrue();
    }
  }

  private List<ByteString> writeBlobs() throws IOException {
    List<ByteString> blobs =
        IntStream.range(0, 100)
            .mapToObj(index -> ByteString.copyFromUtf8(index + "x".repeat(128 << 10)))
            .toList();
    try (var store = new CheckpointFile(directory)) {
      blobs.forEach(blob -> store.putAll(Map.of(getKey(blob), blob)));
    }
    return blobs;
  }

  private static String getKey(ByteString blob) {
    return BlobTransaction.getKey(Hashes.compute(blob));
  }

  @Test
  void failedWriteChangesNothingAndTheNextRewritesTheFile() throws IOException {
    var store = new CheckpointFile(directory);
    store.putAll(Map.of("key", FIRST));
    Files.delete(getFile());

    assertThatThrownBy(() -> store.putAll(Map.of("key", SECOND)))
        .hasMessageContaining("STORAGE_FAILURE");
    store.putAll(Map.of("other", SECOND));

    assertThat(new CheckpointFile(directory).get("key")).isEqualTo(FIRST);
  }

  @Test
  void isUnwritableFromAFailedWriteUntilTheRepair() throws IOException {
    var store = new CheckpointFile(directory);
    store.putAll(Map.of("key", FIRST));
    assertThat(store.isWritable()).isTrue();
    Files.delete(getFile());
    Path obstacle = Files.createDirectories(getFile().resolve("obstacle"));

    assertThatThrownBy(() -> store.putAll(Map.of("key", SECOND)))
        .hasMessageContaining("STORAGE_FAILURE");
    store.probeDisk();
    assertThat(store.isWritable()).isFalse();
    Files.delete(obstacle);
    Files.delete(getFile());
    store.probeDisk();
    assertThat(store.isWritable()).isTrue();
    assertThat(new CheckpointFile(directory).get("key")).isEqualTo(FIRST);
  }

  @Test
  @Timeout(60)
  void isUnwritableWhileTheDiskHangs() throws Exception {
    var store = new CheckpointFile(directory);
    store.putAll(Map.of("key", FIRST));
    Files.delete(getFile());
    // Opening a named pipe blocks until it has a writer.
    assertThat(new ProcessBuilder("mkfifo", getFile().toString()).start().waitFor()).isZero();
    Thread prober = Thread.ofPlatform().daemon().start(store::probeDisk);

    while (store.isWritable()) {
      Thread.sleep(50);
    }
    assertThat(prober.isAlive()).isTrue();

    Files.newOutputStream(getFile()).close();
    prober.join();
    Files.delete(getFile());
    store.probeDisk();
    assertThat(store.isWritable()).isTrue();
    assertThat(new CheckpointFile(directory).get("key")).isEqualTo(FIRST);
  }

  /** Returns the size of the first frame. */
  private int writeTwoFrames() throws IOException {
    var store = new CheckpointFile(directory);
    store.putAll(Map.of("key", FIRST));
    int firstSize = (int) Files.size(getFile());
    store.putAll(Map.of("key", SECOND));
    return firstSize;
  }

  private Path getFile() {
    return directory.resolve(CheckpointFile.FILE_NAME);
  }
}
