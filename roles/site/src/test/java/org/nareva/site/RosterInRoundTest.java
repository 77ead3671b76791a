package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationDirectory;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.protocol.v1.Phase;
import org.nareva.storage.DurableFiles;

@Timeout(60)
class RosterInRoundTest {
  @TempDir Path directory;

  @Test
  void siteWhoseKeysChangeDuringItsTrainingPaysNothing() throws Exception {
    try (var fixture = new SiteFixture(directory, 3000, Duration.ofMinutes(1))) {
      FederationDirectory nodes = fixture.federation.nodes;
      var draft = new RosterDraft(RootKey.load(nodes.getRootKeyFile()), nodes.getRosterFile());
      draft.revokeMember(TestFederation.SITE_ID);
      var roster = draft.signRoster(directory.resolve("roster-2")).toBytes();
      fixture.trainingDuration = Duration.ofSeconds(3);
      fixture.trainer =
          (model, _) -> {
            fixture.federation.site.getRosters().activateCommitted(roster, DurableFiles::write);
            return new float[model.length];
          };
      fixture.startSite();
      fixture.publishView(1, Phase.PHASE_COLLECTING);

      assertThat(fixture.awaitOutcome()).isInstanceOf(SiteEvent.Declined.class);
      assertThat(fixture.readLedger()).isEmpty();
    }
  }
}
