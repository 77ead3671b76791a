package org.nareva.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
  @TempDir Path directory;

  @Test
  void failedWriteKeepsPreviousContentAndLeavesNoTemporaryFile() throws IOException {
    Path file = directory.resolve("file");
    DurableFiles.write(file, new byte[] {1});
    assertThatThrownBy(
            () ->
                DurableFiles.write(
                    file,
                    output -> {
                      output.write(new byte[100_000]);
                      throw new IOException("planted failure");
                    }))
        .hasMessage("planted failure");
    assertThat(file).hasBinaryContent(new byte[] {1});
    assertThat(directory.toFile().list()).containsExactly("file");
  }

  @Test
  void writerMayCloseItsStream() throws IOException {
    Path file = directory.resolve("file");
    DurableFiles.write(
        file,
        output -> {
          output.write(7);
          output.close();
        });
    assertThat(file).hasBinaryContent(new byte[] {7});
  }

  @Test
  void deletesTreeWithoutFollowingLinks() throws IOException {
    Path outside = directory.resolve("outside");
    DurableFiles.createDirectories(outside.resolve("kept"));
    DurableFiles.createDirectories(directory.resolve("tree/a/b"));
    Files.createSymbolicLink(directory.resolve("tree/a/link"), outside);
    DurableFiles.deleteRecursively(directory.resolve("tree"));
    DurableFiles.deleteRecursively(directory.resolve("tree"));
    assertThat(directory.resolve("tree")).doesNotExist();
    assertThat(outside.resolve("kept")).isDirectory();
  }

  @Test
  void blobIdMatchesPublishedSha256Vector() throws IOException {
    BlobId expected =
        new BlobId("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad", 3);
    assertThat(BlobId.compute(Files.writeString(directory.resolve("file"), "abc")))
        .isEqualTo(expected);
    assertThat(BlobId.of(expected.getHashBytes(), 3)).isEqualTo(expected);
    assertThatThrownBy(() -> new BlobId("../file", 3)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> new BlobId(expected.hash(), -1)).hasMessageContaining("-1");
  }

  @Test
  void directoryHasOneLockHolderAtATime() throws IOException {
    try (DirectoryLock _ = DirectoryLock.acquire(directory.resolve("data"))) {
      assertThatThrownBy(() -> DirectoryLock.acquire(directory.resolve("data/.")))
          .hasMessageContaining("in use");
    }
    DirectoryLock.acquire(directory.resolve("data")).close();
  }
}
