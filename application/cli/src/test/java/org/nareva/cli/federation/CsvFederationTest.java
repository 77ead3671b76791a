package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.client.GroupClient;
import org.nareva.config.Address;
import org.nareva.config.FederationFile;
import org.nareva.config.FreePorts;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Settings;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerNote;
import org.nareva.site.ledger.TrainingOutcome;

/** A running federation whose sites train on CSV files, in a process of the real command. */
class CsvFederationTest {
  private static final String RECORDS = "ward,stay,readmitted\n" + "A,9,1\nB,2,0\n".repeat(50);

  @TempDir static Path directory;
  private static Path nodes;
  private static InProcessFederation federation;
  private static Process sites;
  private static Address metricsAddress;

  @BeforeAll
  static void startFederation() throws Exception {
    for (int index = 0; index < 10; index++) {
      Files.writeString(getCsvFile(index), RECORDS);
    }
    String text =
        """
        name = "test"
        privacy = { unit = "hospital", planned_rounds = 1000, min_sites = 8 }
        schedule = { period = "0s", start_paused = true }
        model.dimension = 1000
        records = { label = "readmitted", categorical = ["ward"], numeric = ["stay"] }
        regions = [{ id = "north", sites = 10 }]
        """;
    Settings settings =
        FederationFile.load(Files.writeString(directory.resolve("f.toml"), text)).settings();
    FederationFile file =
        FederationFile.createLocal(settings, List.of(10), 1, 1)
            .mapNodes(
                node ->
                    node.role() == Role.SITE
                        ? node.withRecords(
                            1, new RecordsConfig.Csv(directory.resolve(node.id() + ".csv")))
                        : node);
    nodes = directory.resolve("federation");
    federation = new InProcessFederation(Provisioner.create(file, nodes));
    List<String> siteIds = IntStream.range(0, 10).mapToObj(CsvFederationTest::getSiteId).toList();
    federation.startNodes(siteIds.toArray(String[]::new));
    metricsAddress = FreePorts.allocateAddress();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "site",
                "--exit-with-parent",
                "--shared-cores",
                "--metrics=" + metricsAddress.port()));
    siteIds.forEach(id -> arguments.add(federation.directory.getNodeFile(id).toString()));
    sites =
        new ProcessBuilder(
                JvmCommand.create(Role.SITE, 1000, siteIds.size(), Main.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("sites.log").toFile())
            .start();
    waitUntil(() -> hasGauge("unavailable", 8, 0));
    federation.resumeTraining();
    waitUntil(
        () ->
            runCommand("status", nodes, "--json").parseJson().path("latest_version").asInt(0) > 0);
  }

  @AfterAll
  static void stopFederation() throws InterruptedException {
    sites.destroyForcibly().waitFor();
    federation.close();
  }

  @Test
  void changedFilesNeverSpendBudgetOnNoiseAlone() throws Exception {
    renameExport(1, RECORDS.replace("readmitted", "outcome"));
    renameExport(2, RECORDS + "A,<1,1\nA,pending,1\n");
    Files.delete(getCsvFile(3));

    waitUntil(
        () ->
            hasGauge("unavailable", 1, 1)
                && hasGauge("partial", 2, 1)
                && hasGauge("unavailable", 2, 0)
                && hasGauge("unavailable", 3, 1));
    waitUntil(() -> !readNotes(1).isEmpty() && !readNotes(3).isEmpty());
    assertThat(hasGauge("unavailable", 2, 0)).isTrue();
    assertThat(readNotes(1).getFirst().kind()).isEqualTo(LedgerNote.Kind.RECORDS_INVALID);
    LedgerNote decline = readNotes(3).getFirst();
    assertThat(decline.kind()).isEqualTo(LedgerNote.Kind.RECORDS_INVALID);
    assertThat(runCommand("ledger", federation.directory.getNodeFile(getSiteId(1))).out())
        .contains("no valid records");

    renameExport(1, RECORDS);
    Files.writeString(getCsvFile(3), RECORDS);
    Path nodeFile = federation.directory.getNodeFile(getSiteId(3));
    assertThat(runCommand("records", "import", nodeFile).status()).isZero();
    waitUntil(
        () ->
            hasGauge("unavailable", 1, 0)
                && readEntries(3).stream()
                    .anyMatch(entry -> entry.getHeader().getRound() > decline.round()));
    assertThat(readEntries(3)).noneMatch(entry -> entry.getHeader().getRound() == decline.round());
    for (int index = 1; index <= 3; index++) {
      assertThat(readEntries(index))
          .isNotEmpty()
          .noneMatch(entry -> entry.training() == TrainingOutcome.FAILED);
    }
  }

  @Test
  void nationalTierRefusesFinetunedModelsOfBothFormats() throws Exception {
    Path trained = directory.resolve("trained");
    Path tuned = directory.resolve("tuned");
    assertThat(runCommand("model", "get", nodes, "-o", trained).status()).isZero();
    assertThat(readPrivacy(trained)).isEqualTo(Privacy.NOISED);
    assertThat(runCommand("model", "finetune", nodes, getCsvFile(0), "-o", tuned).status())
        .isZero();
    Path tunedInFormat1 = directory.resolve("tuned-in-format-1");
    try (OutputStream output = Files.newOutputStream(tunedInFormat1)) {
      ModelFile.write(output, ModelFile.read(tuned));
    }

    try (GroupClient operator = PublishModelTest.openOperator(federation)) {
      for (var entry :
          Map.of(tuned, "must stay at its site", tunedInFormat1, "has no description").entrySet()) {
        Path file = entry.getKey();
        assertThat(runCommand("model", "publish", nodes, file).err()).contains(entry.getValue());
        assertThatThrownBy(
                () ->
                    operator.publishModel(
                        PublishModelTest.createRequest(1, file).build(), file, TIMEOUT))
            .hasMessageContaining(entry.getValue());
      }
    }
    assertThat(runCommand("model", "publish", nodes, trained).out()).startsWith("Saved version");
    assertThat(AuditRunner.runAudit(federation, federation.getHttpUri("national-0"), "audit").out())
        .contains("are verified")
        .containsOnlyOnce("is a supplied model");
  }

  private static Privacy readPrivacy(Path file) throws IOException {
    return ModelDescription.find(ModelFile.readFinite(file)).orElseThrow().privacy();
  }

  private static String getSiteId(int siteIndex) {
    return "region-0-site-" + siteIndex;
  }

  private static void renameExport(int siteIndex, String text) throws IOException {
    Path export = Files.writeString(directory.resolve("export.tmp"), text);
    Files.move(export, getCsvFile(siteIndex), StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path getCsvFile(int siteIndex) {
    return directory.resolve(getSiteId(siteIndex) + ".csv");
  }

  private static Path getDataDirectory(int siteIndex) {
    return federation.directory.loadNode(getSiteId(siteIndex)).getDataDirectory();
  }

  private static List<LedgerEntry> readEntries(int siteIndex) throws IOException {
    return Ledger.readEntries(getDataDirectory(siteIndex));
  }

  private static List<LedgerNote> readNotes(int siteIndex) throws IOException {
    return Ledger.readContents(getDataDirectory(siteIndex)).notes();
  }

  private static boolean hasGauge(String name, int siteIndex, int value) {
    String pattern =
        "nareva_site_records_%s\\{.*\"%s\".*} %d.0".formatted(name, getSiteId(siteIndex), value);
    try (InputStream input =
        URI.create("http://" + metricsAddress + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .anyMatch(line -> line.matches(pattern));
    } catch (IOException _) {
      return false; // The process does not listen yet.
    }
  }
}
