package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbysTest {
  @TempDir Path directory;

  @Test
  void defaultIsTheNextTwoOtherRegions() {
    assertThat(Standbys.indexHosts(List.of("a", "b", "c", "d"), Map.of()).get("d"))
        .containsExactly("d", "a", "b");
    assertThat(Standbys.indexHosts(List.of("a", "b"), Map.of()).get("a")).containsExactly("a", "b");
    assertThat(Standbys.indexHosts(List.of("a"), Map.of()).get("a")).containsExactly("a");
  }

  @Test
  void laterRostersKeepTheListsWithoutRemovedRegions() throws IOException {
    FederationDirectory federation = createFederation("[\"c\", \"b\"]");
    var draft =
        new RosterDraft(RootKey.load(federation.getRootKeyFile()), federation.getRosterFile());
    assertThat(federation.loadOperator().getRoster().getHostIds("a"))
        .containsExactly("a", "c", "b");

    draft.setStandbys("b", List.of());
    draft.removeRegion("c");
    Roster next = draft.signRoster(directory.resolve("roster-2"));

    assertThat(next.getHostIds("a")).containsExactly("a", "b");
    assertThat(next.getHostIds("b")).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\"x\"]", "[\"a\"]", "[\"b\", \"b\"]", "[\"national\"]"})
  void rejectsAListThatIsNotOfDistinctOtherRegions(String standbys) {
    assertThatThrownBy(() -> createFederation(standbys))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("the standbys of a");
  }

  private FederationDirectory createFederation(String standbys) throws IOException {
    String text =
        """
        name = "test"
        model.dimension = 2048
        privacy = { unit = "hospital", planned_rounds = 5, min_sites = 8 }
        regions = [{ id = "a", sites = 8, standbys = %s }, { id = "b", sites = 8 }, { id = "c", sites = 8 }]
        """
            .formatted(standbys);
    Path file = Files.writeString(directory.resolve("federation.toml"), text);
    return Provisioner.create(FederationFile.load(file), directory.resolve("federation"));
  }
}
