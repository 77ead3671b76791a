package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.state.Derivations;
import org.nareva.cli.CommandResult;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

/**
 * Federations of 3 regions without standbys that start, restart and serve while some regions are
 * down.
 */
class MissingRegionTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGION_0 = "region-0-replica-0";
  private static final String REGION_1 = "region-1-replica-0";
  private static final String REGION_2 = "region-2-replica-0";

  @TempDir Path directory;

  @Test
  void onlyTheFirstStartNeedsAnOperatorWhileOneRegionIsDown() throws Exception {
    List<Callable<Long>> scenarios =
        List.of(
            () -> trainWithoutRegion("first-start"),
            () -> trainWithoutRegion("all-restart", NATIONAL_ID, REGION_0, REGION_1),
            () -> trainWithoutRegion("one-election", NATIONAL_ID, REGION_0));
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Long> latest : threads.invokeAll(scenarios)) {
        assertThat(latest.get()).isEqualTo(1);
      }
    }
  }

  @Test
  void latestIsTheServedVersionWhileTheNextOneWaits() throws Exception {
    try (var federation = createFederation("waiting")) {
      federation.startNodes();
      waitUntil(() -> fetchLatest(federation).statusCode() == 200);
      federation.isMethodBlocked = "SignCheckpoint"::equals;
      federation.resumeTraining();
      assertThat(federation.awaitCommittedResult(1).getVersion()).isEqualTo(1);
      assertThat(readLatestNumber(federation)).isZero();
      federation.stopNode(REGION_0);
      federation.stopNode(REGION_1);
      federation.stopNode(REGION_2);
      restartNodes(federation, NATIONAL_ID);
      federation.isMethodBlocked = _ -> false;

      federation.awaitLeaderStatus(
          status ->
              status
                  .getDelayCause()
                  .contains("version 1 is not served yet; no region can store its files"));
      assertThat(readLatestNumber(federation)).isZero();
      federation.startNode(REGION_1);
      federation.awaitRoundEnd(1);
      assertThat(readLatestNumber(federation)).isEqualTo(1);
    }
  }

  @Test
  void restartedGroupServesWithoutAnyRegion() throws Exception {
    try (var federation = createFederation("no-region")) {
      Path operator = federation.directory.path();
      federation.startKeyHolders();
      for (String id : List.of(NATIONAL_ID, REGION_0, REGION_1, REGION_2)) {
        federation.startNode(id);
      }
      waitUntil(() -> fetchLatest(federation).statusCode() == 200);
      assertThat(runCommand("waive", operator, "region-1").err()).contains("no recovery");
      assertThat(runCommand("waive", operator, "region-9").err()).contains("no region");
      federation.stopNode(REGION_0);
      federation.stopNode(REGION_1);
      federation.stopNode(REGION_2);

      restartNodes(federation, NATIONAL_ID);

      federation.awaitLeaderStatus(ReplicaStatus::getReady);
      assertThat(readLatestNumber(federation)).isZero();
    }
  }

  @Test
  void keyHoldersRevealThatBothTiersHaveOldDiskCopies() throws Exception {
    try (var federation = createFederation("disk-copies")) {
      federation.startNodes();
      waitUntil(() -> fetchLatest(federation).statusCode() == 200);
      List<String> restoredIds = List.of(NATIONAL_ID, REGION_0, REGION_1);
      for (String id : restoredIds) {
        federation.stopNode(id);
        InProcessFederation.copyDirectory(
            federation.directory.loadNode(id).getDataDirectory(), directory.resolve(id));

        federation.startNode(id);
      }
      federation.resumeTraining();
      federation.awaitRoundEnd(1);
      Version served = federation.getLatestVersion();
      List<BlobRef> inputFiles = Derivations.getInputFiles(served);
      waitUntil(() -> federation.findCopiedFiles("region-2", inputFiles).containsAll(inputFiles));

      federation.stopNode(REGION_2);
      for (Member site : federation.roster.getSites()) {
        federation.stopNode(site.id());
      }
      for (String id : restoredIds) {
        federation.stopNode(id);
      }
      for (Member holder : federation.roster.getKeyHolders()) {
        restartNodes(federation, holder.id());
      }
      for (String id : restoredIds) {
        Path dataDirectory = federation.directory.loadNode(id).getDataDirectory();
        DurableFiles.deleteRecursively(dataDirectory);
        InProcessFederation.copyDirectory(directory.resolve(id), dataDirectory);
        federation.startNode(id);
      }

      awaitStatus(federation, "[region-2] may have the only copy");
      assertNotServing(federation);
      federation.startNode(REGION_2);
      assertThat(federation.getLatestVersion()).isEqualTo(served);
    }
  }

  /** Returns the latest version's number after one round without region 2. */
  private long trainWithoutRegion(String name, String... restartedIds) throws Exception {
    try (var federation = createFederation(name)) {
      federation.startNodes(REGION_2);
      if (restartedIds.length == 0) {
        awaitStatus(federation, "[region-2] may have the only copy");
        assertNotServing(federation);
        runSuccessfully(
            "waive",
            federation.directory.path(),
            "region-2",
            "--accept-data-loss",
            "--timeout=120");
      } else {
        federation.startNode(REGION_2);
        waitUntil(() -> fetchLatest(federation).statusCode() == 200);
        federation.stopNode(REGION_2);
        restartNodes(federation, restartedIds);
      }

      waitUntil(() -> fetchLatest(federation).statusCode() == 200);
      federation.resumeTraining();
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(16);
      runSuccessfully("status", federation.directory.path());
      return readLatestNumber(federation);
    }
  }

  /** Uses the default timeouts, with which a round does not wait for a silent region. */
  private InProcessFederation createFederation(String name) {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, null, null, 1, true);
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 1), 16, schedule);
    return new InProcessFederation(
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8, 8, 8), 1, 1).withoutStandbys(),
            directory.resolve(name)));
  }

  private static void restartNodes(InProcessFederation federation, String... ids) throws Exception {
    for (String id : ids) {
      federation.stopNode(id);
    }
    for (String id : ids) {
      federation.startNode(id);
    }
  }

  private static void assertNotServing(InProcessFederation federation) throws Exception {
    assertThat(fetchLatest(federation).statusCode()).isEqualTo(503);
    assertThat(runStatus(federation).status()).isEqualTo(1);
  }

  private static void awaitStatus(InProcessFederation federation, String text) throws Exception {
    federation.awaitLeaderStatus(status -> status.getRecoveryProgress().contains(text));
  }

  private static CommandResult runStatus(InProcessFederation federation) {
    return runCommand("status", federation.directory.path());
  }

  private static long readLatestNumber(InProcessFederation federation) throws Exception {
    HttpResponse<byte[]> response = fetchLatest(federation);
    assertThat(response.statusCode()).isEqualTo(200);
    return Version.parseFrom(response.body()).getNumber();
  }

  private static HttpResponse<byte[]> fetchLatest(InProcessFederation federation) throws Exception {
    URI uri = federation.getHttpUri(NATIONAL_ID).resolve("/v1/models/latest/record");
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
    }
  }
}
