package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.Reason;

class LostRoundKeysTest {
  @Test
  void noSitePaysForTheRoundInProgressAfterARestartOfAllNodes(@TempDir Path directory)
      throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 2)) {
      String[] siteIds =
          federation.roster.getSites().stream().map(Member::id).toArray(String[]::new);
      federation.startNodes(siteIds);
      federation.resumeTraining();
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Callable<ScriptedSite.Draft>> joins = new ArrayList<>();
        for (String siteId : siteIds) {
          joins.add(
              () -> {
                try (var site = new ScriptedSite(federation, siteId)) {
                  return site.joinRound(1);
                }
              });
        }
        for (Future<ScriptedSite.Draft> draft : executor.invokeAll(joins)) {
          assertThat(draft.get().spec.getRound()).isOne();
        }
      }
      for (Member member : federation.roster.getMembers()) {
        if (member.role() != Role.OPERATOR && member.role() != Role.SITE) {
          federation.stopNode(member.id());
        }
      }

      String[] holderIds =
          federation.roster.getKeyHolders().stream().map(Member::id).toArray(String[]::new);
      federation.startNodes(holderIds);
      String regionalId = federation.roster.getReplicas("region-0").getFirst().id();
      InProcessFederation.waitUntil(
          () ->
              federation.getAggregator(regionalId).getStatus().getConnectedChildren() == 8
                  && federation.getAggregator("national-0").getStatus().getReady());
      // A site that had the spec would draw its release within this time.
      Thread.sleep(Duration.ofSeconds(2));
      assertThat(federation.releases).isEmpty();
      for (String holderId : holderIds) {
        federation.startNode(holderId);
      }

      assertThat(federation.awaitResult(1).getRefusal().getReason())
          .isEqualTo(Reason.TOO_FEW_KEY_HOLDERS);
      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(8);
      assertThat(federation.releases).containsOnlyKeys(2L);
    }
  }
}
