package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.transport.Callers;

/** A roster moves a site while that site connects to its former region. */
@SuppressWarnings("NullAway.Init")
class MovedSiteTest {
  private static final String SITE_ID = "region-1-site-0";
  private static final String FORMER_REPLICA_ID = "region-1-replica-0";

  private final CompletableFuture<Boolean> callStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> rosterAdopted = new CompletableFuture<>();

  @TempDir Path directory;
  private InProcessFederation federation;

  @BeforeEach
  void startOtherNodes() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 2), 1, 1);
    federation.startNodes(SITE_ID);
    federation.awaitLeaderId("region-1");
  }

  @AfterEach
  void stopNodes() {
    rosterAdopted.complete(true);
    federation.close();
  }

  /** The former region is a standby of the new one, so its refusal is retryable. */
  @Test
  void siteFollowsAMoveBetweenTheDiscoveryOfItsLeaderAndItsSubscription() throws Exception {
    federation.responseFilter =
        response -> {
          if (response instanceof ReplicaStatus) {
            delaySiteCall();
          }
          return response;
        };

    assertSiteJoinsNewRegion();
  }

  /** The former region admits the site under roster 1, and opens the stream under roster 2. */
  @Test
  void siteFollowsAMoveDuringTheAuthorizationOfItsSubscription() throws Exception {
    federation.callListener =
        method -> {
          if (method.equals("Subscribe")) {
            delaySiteCall();
          }
        };

    assertSiteJoinsNewRegion();
  }

  private void delaySiteCall() {
    if (Callers.getCaller().id().equals(SITE_ID)) {
      callStarted.complete(true);
      rosterAdopted.join();
    }
  }

  private void assertSiteJoinsNewRegion() throws Exception {
    Path rosterFile = directory.resolve("roster-2");
    runSuccessfully(
        List.of("roster", "sign", "--root-key", federation.directory.getRootKeyFile()),
        List.of("--from", federation.directory.getRosterFile(), "-o", rosterFile),
        List.of("--move", SITE_ID + "=region-0"));
    federation.startNode(SITE_ID);
    waitUntil(callStarted::isDone);
    runSuccessfully("roster", "publish", federation.directory.path(), rosterFile, "--timeout=120");
    waitUntil(() -> federation.getStartedConfig(FORMER_REPLICA_ID).getRoster().getVersion() == 2);

    rosterAdopted.complete(true);

    waitUntil(
        () -> federation.getAggregator("region-0-replica-0").getStatus().getConnectedChildren(),
        siteCount -> siteCount == 9);
    assertThat(federation.runOneRound().getSiteCount()).isEqualTo(9);
  }
}
