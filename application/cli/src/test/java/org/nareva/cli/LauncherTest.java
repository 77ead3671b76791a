package org.nareva.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

/** Runs {@code bin/nareva}, whose JVM has fewer modules for some commands than a test's JVM. */
class LauncherTest {
  @TempDir Path directory;

  @Test
  void doctorRunsTheTrainersTrial() throws IOException {
    Duration timeout = Duration.ofMinutes(3);
    Schedule schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 1, true);
    Settings settings = Settings.create(100, new Budget(8, 1e-6, 5), 8, schedule);
    Path nodeFile =
        Provisioner.create(
                FederationFile.createLocal(settings, List.of(8), 1, 1),
                directory.resolve("federation"))
            .getNodeFile("region-0-site-0");
    Files.writeString(
        nodeFile,
        """
        [trainer]
        command = ["/bin/sh", "-c", "cp $NAREVA_MODEL $NAREVA_OUTPUT"]
        directory = "/usr"
        sandbox = "none"
        """,
        StandardOpenOption.APPEND);

    assertThat(runLauncher("doctor", nodeFile.toString(), "--timeout", "1"))
        .contains("OK    trainer: the command passed its trial")
        .containsPattern(
            "OK    training duration: \\d+ ms; the trial took .* a margin of [0-9.]+ times");
  }

  @Test
  void simulateDrawsNoise() throws IOException {
    String text =
        """
        name = "test"
        record_count = 200
        model.dimension = 256
        privacy = { unit = "hospital", epsilon = 8, planned_rounds = 2 }
        regions = [{ id = "north", sites = 8 }]
        """;
    Path file = Files.writeString(directory.resolve("federation.toml"), text);

    assertThat(runLauncher("simulate", file.toString())).contains("round 2");
  }

  @Test
  void printsItsVersion() throws IOException {
    assertThat(runLauncher("--version")).containsPattern("nareva \\d+\\.\\d+\\.\\d+");
  }

  /** The shell builds the name, because this JVM may have an ASCII locale too. */
  @Test
  void opensANonAsciiPathInTheCLocale() throws Exception {
    var _ = runLauncher("--version");
    String script =
        "name=$(printf 'cl\\303\\251'); LC_ALL=C bin/nareva roster keygen $name && test -s $name";
    var builder = new ProcessBuilder("sh", "-c", script).directory(directory.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(builder.start().waitFor()).isZero();
  }

  /** As after {@code runuser} in root's home. Root must first drop its override of file modes. */
  @Test
  void resolvesARelativePathInAnUnreadableWorkingDirectory() throws Exception {
    var _ = runLauncher("--version");
    String script =
        """
        [ "$(id -u)" != 0 ] || prefix="setpriv --bounding-set -dac_override,-dac_read_search"
        chmod 300 .
        $prefix bin/nareva roster keygen root.key
        chmod 700 .
        """;
    var builder = new ProcessBuilder("sh", "-c", script).directory(directory.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(builder.start().waitFor()).isZero();
    assertThat(directory.resolve("root.key")).isNotEmptyFile();
  }

  @Test
  void failsIfStandardOutputIsFull() throws Exception {
    var _ = runLauncher("--version");
    Process process = createVersionCommand().redirectOutput(new File("/dev/full")).start();

    assertThat(process.getErrorStream()).hasContent("nareva: cannot write to standard output");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void keepsJvmWarningsOutOfStandardOutput() throws Exception {
    String expected = runLauncher("--version");
    ProcessBuilder builder = createVersionCommand();
    builder.environment().put("NAREVA_JAVA_OPTS", "-Xmx64m -XX:MaxNewSize=128m");
    Process process = builder.start();

    assertThat(process.getInputStream()).hasContent(expected);
    assertThat(process.getErrorStream()).asString(UTF_8).contains("[warning]");
  }

  private ProcessBuilder createVersionCommand() {
    var builder = new ProcessBuilder(directory.resolve("bin/nareva").toString(), "--version");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  /** Lays out a release whose only jar refers to this test's class path, and returns its output. */
  private String runLauncher(String... arguments) throws IOException {
    Path scriptDirectory = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("nareva", "find-jdk")) {
      Files.copy(
          Path.of("../../bin", name),
          scriptDirectory.resolve(name),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(directory.resolve("lib")).resolve("nareva-cli.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();

    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(scriptDirectory.resolve("nareva").toString());
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
  }
}
