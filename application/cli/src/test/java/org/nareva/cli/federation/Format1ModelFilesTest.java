package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.config.Member;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;

/** Model files and a federation file from release 0.1.0, which state no encoding. */
class Format1ModelFilesTest {
  @TempDir Path directory;
  private Format1Fixture fixture;
  private Path nodes;
  private Path version;
  private String expectedScores;

  @BeforeEach
  void extractFixture() throws IOException {
    fixture = Format1Fixture.extract(directory.resolve("fixture"));
    nodes = fixture.getDirectory().path();
    version = fixture.root().resolve("version-1.safetensors");
    expectedScores = Files.readString(fixture.getExpectedFile("scores-1.csv"));
  }

  @Test
  void hashDistinguishesAVersionFromAFinetunedFile() throws Exception {
    Path tuned = fixture.root().resolve("finetuned.safetensors");
    try (var federation = new InProcessFederation(fixture.getDirectory())) {
      federation.startNodes(
          federation.roster.getSites().stream().map(Member::id).toArray(String[]::new));

      assertThat(runPredict(version).out()).isEqualTo(expectedScores);
      assertThat(runPredict(tuned).err()).contains("model declare");
      assertThat(runCommand("model", "publish", nodes, tuned, "--timeout=120").err())
          .contains("has no description");
      assertThat(runCommand("model", "publish", nodes, version, "--timeout=120").out())
          .startsWith("Saved version 8");
    }
  }

  @Test
  void declaredFileScoresTheSameOffline() {
    assertThat(runCommand("model", "declare", nodes, version, "-o", version).status()).isZero();

    assertThat(runPredict(version).out()).isEqualTo(expectedScores);
  }

  @Test
  void rosterFromTheSameFederationFileKeepsItsEncoding() throws IOException {
    var draft = new RosterDraft(RootKey.load(nodes.resolve("root.key")), nodes.resolve("roster-2"));
    draft.setSettingsFile(fixture.root().resolve("federation.toml"));

    Roster next = draft.signRoster(directory.resolve("roster-3"));

    assertThat(next.getSettings().records().encoding()).isEqualTo(1);
  }

  private CommandResult runPredict(Path model) {
    Path records = fixture.root().resolve("records/held-out.csv");
    return runCommand("model", "predict", nodes, records, "--model", model, "--timeout=120");
  }
}
