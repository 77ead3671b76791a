package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.Member;
import org.nareva.config.RootKey;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

/** Key holders and aggregators that lose their disks, in a federation of 2 regions. */
class KeyHolderCheckpointTest {
  private static final String NATIONAL_ID = "national-0";
  private static final List<String> REGION_IDS =
      List.of("region-0-replica-0", "region-1-replica-0");

  @TempDir Path directory;
  private InProcessFederation federation;
  private Path operator;

  @BeforeEach
  void startFederation() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 8), 1, 1);
    operator = federation.directory.path();
    federation.startNodes(
        federation.roster.getSites().stream().map(Member::id).toArray(String[]::new));
    publishModel(1);
    // A version needs only 5 holders, and the others may join later.
    for (Member holder : federation.roster.getKeyHolders()) {
      waitUntil(() -> federation.getKeyHolder(holder.id()).hasCheckpoint());
    }
  }

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void historySurvivesTheLossOfEveryHolderInTurnAndThenOfEveryAggregator() throws Exception {
    runSuccessfully("model", "approve", operator, 1, "--timeout=120");
    Version served = federation.getLatestVersion();
    for (List<Member> pair : Lists.partition(federation.roster.getKeyHolders(), 2)) {
      emptyNodes(Lists.transform(pair, Member::id));
      for (Member holder : pair) {
        waitUntil(federation.getKeyHolder(holder.id())::isReady);
      }
    }

    emptyNodes(List.of(NATIONAL_ID, REGION_IDS.get(0), REGION_IDS.get(1)));

    Version restored = federation.getLatestVersion();
    assertThat(restored.getPreviousHash()).isEqualTo(Hashes.compute(served.toByteString()));
    assertThat(restored.getLostVersionsList()).containsExactly(1L, 2L);
    assertThat(Version.parseFrom(fetchRecord("approved").body()).getNumber()).isEqualTo(1);
  }

  @Test
  void latestNeedsFiveHoldersAndANumberedVersionNone() throws Exception {
    federation.stopNode("keyholder-0");
    federation.stopNode("keyholder-1");
    assertThat(fetchRecord("latest").statusCode()).isEqualTo(200);
    assertThat(fetchRecord("2").statusCode()).isEqualTo(404);

    federation.stopNode("keyholder-2");

    assertThat(fetchRecord("latest").statusCode()).isEqualTo(503);
    assertThat(fetchRecord("2").statusCode()).isEqualTo(503);
    assertThat(fetchRecord("1").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void onlyTheRootReseedsThreeOrMoreHolders(int emptyCount) throws Exception {
    Version served = federation.getLatestVersion();
    Path rootKey = federation.directory.getRootKeyFile();
    assertThat(runCommand("reseed", operator, "--root-key", rootKey).err())
        .contains("catch up without a reseed");
    for (String id : REGION_IDS) {
      waitUntil(() -> federation.getAggregator(id).getStatus().getLatestVersion() == 1);
    }
    List<String> ids = new ArrayList<>(List.of(NATIONAL_ID));
    federation.roster.getKeyHolders().stream().limit(emptyCount).map(Member::id).forEach(ids::add);

    emptyNodes(ids);

    federation.awaitLeaderStatus(status -> status.getRecoveryProgress().contains("nareva reseed"));
    assertThat(fetchRecord("latest").statusCode()).isEqualTo(503);
    assertThat(federation.getKeyHolder("keyholder-0").isReady()).isFalse();
    // The leader may still be reconnecting to the holders, which started after it.
    String problem = "CRITICAL: No checkpoint is stored at " + emptyCount + " key holders";
    waitUntil(() -> runCommand("status", operator).out().contains(problem));
    Path otherKey = directory.resolve("other.key");
    RootKey.create(otherKey);
    assertThat(runCommand("reseed", operator, "--root-key", otherKey).err())
        .contains("is not the root key");

    runSuccessfully("reseed", operator, "--root-key", rootKey, "--timeout=120");

    assertThat(federation.getLatestVersion()).isEqualTo(served);
    publishModel(2);
    assertThat(federation.getLatestVersion().getPreviousHash())
        .isEqualTo(Hashes.compute(served.toByteString()));
  }

  @Test
  void lossOfEveryDiskIsNotTakenForAFirstStart() throws Exception {
    emptyNodes(
        federation.roster.getMembers().stream()
            .filter(member -> member.role().isServer())
            .map(Member::id)
            .toList());

    federation.awaitLeaderStatus(status -> status.getRecoveryProgress().contains("nareva reseed"));
    assertThat(fetchRecord("latest").statusCode()).isEqualTo(503);
  }

  private void emptyNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      federation.stopNode(id);
      DurableFiles.deleteRecursively(federation.getStartedConfig(id).getDataDirectory());
    }
    for (String id : ids) {
      federation.startNode(id);
    }
  }

  private void publishModel(float weight) throws IOException {
    Path file = NationalRestoreTest.writeModel(directory, InProcessFederation.DIMENSION, weight);
    runSuccessfully("model", "publish", operator, file, "--timeout=120");
  }

  private HttpResponse<byte[]> fetchRecord(String version) throws Exception {
    URI uri = federation.getHttpUri(NATIONAL_ID).resolve("/v1/models/" + version + "/record");
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
    }
  }
}
