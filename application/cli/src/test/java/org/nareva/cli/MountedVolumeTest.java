package org.nareva.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.protocol.Hashes;
import org.nareva.storage.DurableFiles;

/** Directories as ext4 and Kubernetes provide them, used without root's access to every file. */
class MountedVolumeTest {
  @TempDir Path directory;

  @Test
  void enrolsIntoANewVolume() throws Exception {
    String rootKey = Hashes.toHex(NodeConfig.load(createSite()).getRootPublicKey());
    Path volume = addLostAndFound(directory.resolve("volume"));
    Path data = directory.resolve("state");

    assertThat(
            runUnprivileged(
                "enrol",
                "request",
                volume,
                "--id=operator-2",
                "--role=operator",
                "--root-public-key=" + rootKey,
                "--data-directory=" + data))
        .contains("Confirm its fingerprint");
    assertThat(volume.resolve("node.toml")).content().contains("data_directory = '" + data + "'");
  }

  @Test
  void doctorAcceptsVolumesOfKeysDataAndRecords() throws Exception {
    Path node = addLostAndFound(createSite());
    addLostAndFound(node.resolve("data"));
    Files.writeString(addLostAndFound(directory.resolve("records")).resolve("scan"), "1");
    Files.writeString(
        node.resolve("node.toml"),
        """
        [trainer]
        sandbox = "none"
        directory = "/usr"
        command = ["sh", "-c", 'test "$(ls "$NAREVA_RECORDS")" = scan && cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"']
        """,
        StandardOpenOption.APPEND);

    assertThat(runUnprivileged("doctor", node, "--timeout=1"))
        .contains("OK    keys:", "OK    disk:", "OK    trainer:");
  }

  @Test
  void recipeSearchesAVolumeForItsFiles() throws Exception {
    Path export = addLostAndFound(directory.resolve("export"));

    assertThat(
            runUnprivileged(
                "records",
                "derive",
                "fhir",
                export,
                "--export-date=2020-01-01",
                "-o",
                directory.resolve("r.csv")))
        .contains("the directory has no .ndjson file");
  }

  @Test
  void doctorChecksTheModesOfKeysBehindTheLinksOfASecret() throws IOException {
    Path node = createSite();
    Files.copy(
        node.resolve("signing.key"),
        Files.createDirectory(node.resolve("keys-2")).resolve("signing.key"));
    convertToSecret(node);
    assertThat(runCommand("doctor", node, "--timeout=1").out()).contains("OK    keys:");

    setMode(node.resolve("keys-2/signing.key"), "r--r--r--");
    assertThat(runCommand("doctor", node, "--timeout=1").out())
        .contains("FAIL  keys: every user can read a private key");
  }

  /** Moves the files to a timestamped directory, and links to them through {@code ..data}. */
  private static void convertToSecret(Path node) throws IOException {
    List<String> names = DurableFiles.listNames(node);
    Path content = Files.createDirectory(node.resolve("..2030_01_01_00_00_00.1"));
    Files.createSymbolicLink(node.resolve("..data"), content.getFileName());
    for (String name : names) {
      Path file = Files.move(node.resolve(name), content.resolve(name));
      if (Files.isRegularFile(file)) {
        setMode(file, "r--r-----");
      }
      Files.createSymbolicLink(node.resolve(name), Path.of("..data", name));
    }
  }

  private static Path addLostAndFound(Path volume) throws IOException {
    setMode(Files.createDirectories(volume.resolve("lost+found")), "---------");
    return volume;
  }

  private static void setMode(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private static String runUnprivileged(Object... arguments) throws Exception {
    List<String> command =
        JvmCommand.createCommand(
            JvmCommand.MODULE_OPTIONS,
            Main.class,
            Stream.of(arguments).map(Object::toString).toList());
    command.add(1, "-XX:TieredStopAtLevel=1");
    if (new UnixSystem().getUid() == 0) {
      command.addAll(0, List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
    }
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  private Path createSite() throws IOException {
    String text =
        """
        name = "test"
        privacy = { unit = "hospital", planned_rounds = 2160 }
        model.dimension = 1000
        records = { label = "readmitted", numeric = ["stay"] }
        regions = [{ id = "north", sites = [{ csv = "records" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    Files.createDirectory(directory.resolve("records"));
    var file = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    return Provisioner.create(file, directory.resolve("nodes"))
        .getNodeFile("north-site-0")
        .resolveSibling("");
  }
}
