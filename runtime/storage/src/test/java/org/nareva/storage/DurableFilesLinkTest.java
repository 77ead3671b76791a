package org.nareva.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesLinkTest {
  @TempDir Path directory;

  @Test
  void createsAndReplacesTheTargetOfALink() throws IOException {
    Path target = Files.createDirectory(directory.resolve("models")).resolve("model");
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("models/model"));

    for (byte content = 1; content <= 2; content++) {
      DurableFiles.write(link, new byte[] {content});
      assertThat(target).hasBinaryContent(new byte[] {content});
    }
    assertThat(link).isSymbolicLink();
  }

  @Test
  void refusesALinkToADirectoryOrToItself() throws IOException {
    for (Path target : new Path[] {directory, Path.of("link")}) {
      Path link = Files.createSymbolicLink(directory.resolve("link"), target);

      assertThatIOException().isThrownBy(() -> DurableFiles.write(link, new byte[1]));
      assertThat(Files.readSymbolicLink(link)).isEqualTo(target);
      Files.delete(link);
    }
  }
}
