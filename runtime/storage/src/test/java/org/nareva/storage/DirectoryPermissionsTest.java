package org.nareva.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryPermissionsTest {
  @TempDir Path directory;

  @Test
  void newDirectoriesAreClosedToOtherUsers() throws IOException {
    DurableFiles.createDirectories(directory.resolve("data/outbox"));

    assertThat(readPermissions(directory.resolve("data"))).isEqualTo("rwx------");
    assertThat(readPermissions(directory.resolve("data/outbox"))).isEqualTo("rwx------");
  }

  @Test
  void lockClosesAnExistingDirectoryToOtherUsers() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

    DirectoryLock.acquire(directory).close();

    assertThat(readPermissions(directory)).isEqualTo("rwx------");
  }

  private static String readPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
