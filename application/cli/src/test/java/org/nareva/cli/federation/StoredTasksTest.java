package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Member;
import org.nareva.protocol.Hashes;
import org.nareva.storage.DurableFiles;
import tools.jackson.databind.JsonNode;

/** The upgrade of what {@code src/test/stored/generate_tasks.py} wrote with format 5. */
@Timeout(600)
class StoredTasksTest {
  private static final String SITE_ID = "north-site-0";
  private static final String REGIONAL_ID = "north-replica-0";

  @TempDir Path directory;
  private Format1Fixture fixture;
  private FederationDirectory nodes;

  @BeforeEach
  void extractFixture() throws IOException {
    Path zipFile = directory.resolve("fixture.zip");
    try (var input =
        new ZstdInputStream(
            Files.newInputStream(Path.of("src/test/stored/format-5-tasks.zip.zst")))) {
      Files.copy(input, zipFile);
    }
    fixture = Format1Fixture.extract(directory.resolve("fixture"), zipFile);
    nodes = fixture.getDirectory();
  }

  @Test
  void dataDirectoriesKeepEveryFact() throws Exception {
    assertSameFacts();
  }

  @Test
  void backupsKeepEveryFact() throws Exception {
    for (Member member : nodes.loadOperator().getRoster().getMembers()) {
      // A backup of format 5 has no readers, so they must come from the region.
      if (member.id().startsWith("national") || member.id().equals(SITE_ID)) {
        DurableFiles.deleteRecursively(nodes.loadNode(member.id()).getDataDirectory());
      }
    }
    for (String id : List.of("national-0", SITE_ID)) {
      runSuccessfully("restore", nodes.getNodeFile(id), fixture.root().resolve("backups/" + id));
    }

    assertSameFacts();
  }

  private void assertSameFacts() throws Exception {
    assertThat(
            runCommand("ledger", nodes.getNodeFile(SITE_ID), "--json").parseJson().get("releases"))
        .isEqualTo(fixture.readExpectedJson(SITE_ID).get("releases"));
    try (var federation = new InProcessFederation(nodes)) {
      federation.startNodes(
          federation.roster.getSites().stream().map(Member::id).toArray(String[]::new));
      waitUntil(() -> runCommand("task", "list", nodes.path()).status() == 0);

      for (var file : fixture.readExpectedJson("hashes").properties()) {
        for (String id : List.of("national-1", REGIONAL_ID)) {
          assertThat(
                  waitUntil(() -> fetchHash(federation, id, file.getKey()), hash -> hash != null))
              .as("%s at %s", file.getKey(), id)
              .isEqualTo(file.getValue().asString());
        }
      }
      JsonNode tasks = runCommand("task", "list", nodes.path(), "--json").parseJson();
      for (String key :
          List.of("id", "state", "share", "round_count", "latest_version", "approved_version")) {
        assertThat(tasks.findValues(key))
            .hasSize(3)
            .isEqualTo(fixture.readExpectedJson("tasks").findValues(key));
      }
      assertThat(runSuccessfully("reader", "list", nodes.path()))
          .containsPattern("active +models .* active")
          .containsPattern("revoked +models .* revoked");
      for (String stateName : List.of("audit-state.json", "new-audit-state.json")) {
        CommandResult audit =
            AuditRunner.runAudit(federation, federation.getHttpUri(REGIONAL_ID), stateName);
        assertThat(audit.status()).as("%s", audit).isZero();
      }
    }
  }

  /** Returns null while the replica refuses the request. */
  private static String fetchHash(InProcessFederation federation, String id, String path) {
    try (InputStream body = federation.getHttpUri(id).resolve("/v1/" + path).toURL().openStream()) {
      return Hashes.toHex(Hashes.compute(ByteString.readFrom(body)));
    } catch (IOException _) {
      return null;
    }
  }
}
