package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.cli.CommandResult;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.storage.DurableFiles;
import tools.jackson.databind.JsonNode;

/** The upgrade from each released format: what that release stored keeps its meaning. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5})
@Timeout(600)
class StoredFormatsTest {
  private static final int LATEST_VERSION = 7;
  private static final int RELEASE_COUNT = 5;

  @Parameter int format;
  @TempDir Path directory;
  private Format1Fixture fixture;

  @BeforeEach
  void extractFixture() throws IOException {
    fixture = Format1Fixture.extract(directory.resolve("fixture"), format);
    if (format == 2) {
      deleteDerivedFiles();
    }
    // Later formats have their derived files there.
    for (Member member : fixture.getDirectory().loadOperator().getRoster().getMembers()) {
      DurableFiles.deleteRecursively(
          fixture.getDirectory().getNodeFile(member.id()).resolveSibling("data/cache"));
    }
  }

  /** The replicas must derive the same bytes as the release that saved them. */
  private void deleteDerivedFiles() throws IOException {
    Set<String> derivedNames = new HashSet<>();
    Set<String> storedNames = new HashSet<>();
    for (int number = 0; number <= LATEST_VERSION; number++) {
      JsonNode artifacts = fixture.readExpectedJson("version-" + number).get("artifacts");
      artifacts.forEachEntry(
          (name, file) ->
              (artifacts.has("manifest") && name.matches("weights|optimizer_state|aggregate")
                      ? derivedNames
                      : storedNames)
                  .add(file.get("sha256").asString() + "-" + file.get("size").asLong()));
    }
    derivedNames.removeAll(storedNames);
    assertThat(derivedNames).hasSizeGreaterThan(10);
    for (Member replica :
        fixture.getDirectory().loadOperator().getRoster().getReplicas(Roster.NATIONAL_GROUP)) {
      for (String name : derivedNames) {
        Files.delete(
            fixture
                .getDirectory()
                .loadNode(replica.id())
                .getDataDirectory()
                .resolve("payloads", name));
      }
    }
  }

  @Test
  void readsLedgersOfKilledSites() {
    for (Member site : fixture.getDirectory().loadOperator().getRoster().getSites()) {
      JsonNode expected = fixture.readExpectedJson(site.id());
      JsonNode actual = readLedger(site);

      assertThat(actual.get("releases")).hasSize(RELEASE_COUNT);
      assertContains(actual.get("releases"), expected.get("releases"));
      for (String key : List.of("rho_spent", "rho_cap", "remaining_releases")) {
        assertThat(actual.get("budget").get(key)).isEqualTo(expected.get("budget").get(key));
      }
    }
  }

  @Test
  void servesScoresAndAuditsSameVersionsWhilePaused() throws Exception {
    try (var federation = createFederation()) {
      federation.startNodes();
      Path records = fixture.root().resolve("records/held-out.csv");

      for (int number = 0; number <= LATEST_VERSION; number++) {
        String scores =
            runSuccessfully(
                "model",
                "predict",
                federation.directory.path(),
                records,
                "--version",
                number,
                "--timeout=120");
        assertThat(scores)
            .isEqualTo(Files.readString(fixture.getExpectedFile("scores-" + number + ".csv")));
      }
      assertServesSameFiles(federation.getHttpUri("south-replica-0"));
      assertServesSameFiles(federation.getHttpUri(federation.awaitRoundEnd(1).getNodeId()));
      assertAuditsPass(federation);
    }
  }

  @Test
  void continuesWithSameSpend() throws Exception {
    try (var federation = createFederation()) {
      federation.startNodes();
      federation.resumeTraining();

      assertThat(federation.awaitResult(RELEASE_COUNT + 1))
          .satisfies(result -> assertThat(result.getVersion()).isEqualTo(LATEST_VERSION + 1))
          .satisfies(result -> assertThat(result.getSiteCount()).isEqualTo(17));
      for (Member site : federation.roster.getSites()) {
        JsonNode before = fixture.readExpectedJson(site.id());
        JsonNode releases = readLedger(site).get("releases");
        JsonNode next = releases.get(RELEASE_COUNT);
        assertContains(releases, before.get("releases"));
        assertThat(toUnits(next.get("rho_spent")) - toUnits(next.get("rho_cost")))
            .isEqualTo(toUnits(before.at("/budget/rho_spent")));
      }
      assertDownloadWarns(LATEST_VERSION + 1);
      assertAuditsPass(federation);
    }
  }

  @Test
  void republishedVersionKeepsItsWarning() throws Exception {
    try (var federation = createFederation()) {
      federation.startNodes();

      runSuccessfully("model", "republish", federation.directory.path(), 1, "--timeout=120");

      assertDownloadWarns(LATEST_VERSION + 1);
      assertAuditsPass(federation);
    }
  }

  private InProcessFederation createFederation() {
    var federation = new InProcessFederation(fixture.getDirectory());
    federation.usesBuiltInTrainer = format >= 3; // Those have the patient unit.
    return federation;
  }

  private void assertDownloadWarns(int number) {
    CommandResult download =
        runCommand(
            "model",
            "get",
            fixture.getDirectory().path(),
            "--version",
            number,
            "-o",
            directory.resolve("model"),
            "--timeout=120");
    assertThat(download.err())
        .contains("risk_calibration is " + (format == 2 ? "unreliable" : "uncalibrated"));
  }

  private JsonNode readLedger(Member site) {
    return runCommand("ledger", fixture.getDirectory().getNodeFile(site.id()), "--json")
        .parseJson();
  }

  private static long toUnits(JsonNode rho) {
    return Math.round(rho.doubleValue() * 1e12);
  }

  private void assertServesSameFiles(URI replica) throws IOException {
    for (var file : fixture.readExpectedJson("hashes").properties()) {
      assertThat(Hashes.toHex(Hashes.compute(fetchFile(replica, file.getKey()))))
          .as(file.getKey())
          .isEqualTo(file.getValue().asString());
    }
    for (int number = 0; number <= LATEST_VERSION; number++) {
      assertThat(fixture.getExpectedFile("version-" + number + ".json"))
          .hasBinaryContent(fetchFile(replica, Integer.toString(number)).toByteArray());
    }
  }

  private static ByteString fetchFile(URI replica, String path) throws IOException {
    try (InputStream body = replica.resolve("/v1/models/" + path).toURL().openStream()) {
      return ByteString.readFrom(body);
    }
  }

  /** Continues the audit of the old release, and repeats it from version 0. */
  private static void assertAuditsPass(InProcessFederation federation) {
    for (String stateName : List.of("audit-state.json", "new-audit-state.json")) {
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("south-replica-0"), stateName);
      assertThat(audit.status()).as("%s", audit).isZero();
    }
  }

  /** Allows {@code actual} further object keys and array elements. */
  private static void assertContains(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry((key, value) -> assertContains(actual.path(key), value));
    } else if (expected.isArray()) {
      for (int index = 0; index < expected.size(); index++) {
        assertContains(actual.path(index), expected.get(index));
      }
    } else {
      assertThat(actual).isEqualTo(expected);
    }
  }
}
