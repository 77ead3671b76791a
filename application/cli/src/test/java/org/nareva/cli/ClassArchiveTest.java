package org.nareva.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  @TempDir Path directory;

  @Test
  void archiveLiesBesideTheFirstJarAndIsRenamedWhenAnyJarChanges() throws IOException {
    Path first = Files.createFile(directory.resolve("first.jar"));
    Path library = Files.createDirectory(directory.resolve("lib")).resolve("library.jar");
    String classPath = first + File.pathSeparator + Files.createFile(library);

    Path archive = ClassArchive.findPath(classPath).orElseThrow();
    assertThat(archive.getParent()).isEqualTo(directory);
    assertThat(ClassArchive.findPath(classPath)).contains(archive);

    Files.setLastModifiedTime(library, FileTime.fromMillis(1000));
    assertThat(ClassArchive.findPath(classPath).orElseThrow()).isNotEqualTo(archive);
  }

  @Test
  void archiveKeepsItsNameWhenItsDirectoryMoves() throws IOException {
    Path jar = Files.createFile(Files.createDirectory(directory.resolve("build")).resolve("a.jar"));
    Path archive = ClassArchive.findPath(jar.toString()).orElseThrow();

    Path installed = Files.move(directory.resolve("build"), directory.resolve("installed"));

    assertThat(ClassArchive.findPath(installed.resolve("a.jar").toString()))
        .contains(installed.resolve(archive.getFileName()));
  }

  @Test
  void classPathWithDirectoryHasNoArchive() throws IOException {
    Path jar = Files.createFile(directory.resolve("first.jar"));

    assertThat(ClassArchive.findPath(jar + File.pathSeparator + directory)).isEmpty();
  }

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  void sampleRoundLoadsTheClassesOfEveryRole() throws Exception {
    Path classList = directory.resolve("classes.txt");
    Path log = directory.resolve("output.log");
    List<String> options = new ArrayList<>(JvmCommand.MODULE_OPTIONS);
    options.addAll(ClassArchive.createTrainingOptions(classList));
    List<String> arguments = List.of(directory.resolve("federation").toString());
    Process process =
        new ProcessBuilder(JvmCommand.createCommand(options, SampleRound.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(log, UTF_8)).isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(Files.readString(classList, UTF_8))
        .contains("site/SiteNode ", "keyholder/KeyHolderNode ", "aggregator/transfers/Uploads ");
  }
}
