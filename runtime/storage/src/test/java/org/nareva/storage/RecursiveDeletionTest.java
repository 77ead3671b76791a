package org.nareva.storage;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecursiveDeletionTest {
  /**
   * A path above the system's limit is unreadable even for root, unlike one without permissions.
   */
  @Test
  void unreadableSubdirectoryThrowsACheckedException(@TempDir Path directory) throws IOException {
    String longPath = ("x".repeat(99) + "/").repeat(25);
    Path root = directory.resolve("root");
    Path subtree = directory.resolve("subtree");
    Files.createDirectories(subtree.resolve(longPath));
    Path moved = Files.move(subtree, Files.createDirectories(root.resolve(longPath)).resolve("a"));
    try {
      assertThatIOException().isThrownBy(() -> DurableFiles.deleteRecursively(root));
    } finally {
      Files.move(moved, subtree);
    }
  }
}
