package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.v1.Reason;

class LostRoundKeysTest {
  @Test
  void returningRegionGetsTheSpecAlthoughTheFifthKeysHolderAnswersLast(@TempDir Path directory)
      throws Exception {
    String regionalId = "region-0-replica-0";
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.aggregatorListener =
          (id, event) -> {
            if (event instanceof AggregatorEvent.SpecCommitted && !id.equals(regionalId)) {
              federation.isMethodBlocked = "Subscribe"::equals;
            }
          };
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitLeaderStatus(status -> !status.getView().getSpec().isEmpty());
      federation.stopNode(regionalId);
      for (String holderId : List.of("keyholder-0", "keyholder-1")) {
        federation.stopNode(holderId);
        federation.startNode(holderId);
      }
      Set<String> askedIds = ConcurrentHashMap.newKeySet();
      federation.isLinkCut =
          (server, _) -> {
            askedIds.add(server.id());
            if (server.id().equals("keyholder-6")) {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            }
            return false;
          };
      InProcessFederation.waitUntil(
          () -> askedIds.containsAll(List.of("keyholder-0", "keyholder-1")));
      federation.isMethodBlocked = _ -> false;
      federation.startNode(regionalId);
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
    }
  }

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
                  && federation.getAggregator("national-0").getStatus().getLeader());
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
