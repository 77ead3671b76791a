package org.nareva.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFilesTest {
  @TempDir Path directory;

  @Test
  void outputKeepsTheModeOfALinksTargetButANodesFileBecomesPrivate() throws IOException {
    Path target = Files.createFile(directory.resolve("model"));
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r--r--"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);

    OutputFiles.write(link, output -> output.write('1'));
    assertThat(target).hasContent("1");
    assertThat(Files.getPosixFilePermissions(target))
        .isEqualTo(PosixFilePermissions.fromString("rw-r--r--"));

    DurableFiles.write(link, output -> output.write('2'));
    assertThat(Files.getPosixFilePermissions(target))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void keepsTheOwnerAndTheGroup() throws IOException {
    Path target = Files.createFile(directory.resolve("model"));
    assumeTrue(Files.getAttribute(target, "unix:uid").equals(0), "only root can assign any owner");
    Files.setAttribute(target, "unix:uid", 1234);
    Files.setAttribute(target, "unix:gid", 5678);

    OutputFiles.write(target, output -> output.write('1'));

    assertThat(Files.getAttribute(target, "unix:uid")).isEqualTo(1234);
    assertThat(Files.getAttribute(target, "unix:gid")).isEqualTo(5678);
  }
}
