package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputPermissionsTest {
  @TempDir Path directory;
  @TempDir Path outputDirectory;

  @Test
  void downloadCreatesAPrivateFileAndKeepsAnExistingMode() throws Exception {
    Path output = outputDirectory.resolve("model");
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      assertThat(federation.getLatestVersion().getNumber()).isZero();
      Object[] arguments = {"model", "get", federation.directory.path(), "-o", output};

      assertThat(runCommand(arguments).status()).isZero();
      assertThat(Files.getPosixFilePermissions(output))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));

      Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rw-r--r--"));
      assertThat(runCommand(arguments).status()).isZero();
      assertThat(Files.getPosixFilePermissions(output))
          .isEqualTo(PosixFilePermissions.fromString("rw-r--r--"));
    }
  }
}
