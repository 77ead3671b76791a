package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.ScriptedLeader;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.HistoryGenerator;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.client.ModelReader;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** Runs a federation whose history exceeds every page, batch and cache of a replica or holder. */
class LongHistoryTest {
  private static final int ROUND_COUNT = 1200;

  @TempDir Path directory;

  @Test
  @Timeout(900)
  void emptiedNodesAndANationalRecoveryKeepEveryVersion() throws Exception {
    FederationDirectory nodes;
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 2 * ROUND_COUNT)) {
      nodes = federation.directory;
      federation.startNodes();
      assertThat(federation.runOneRound().getVersion()).isEqualTo(1);
    }
    HistoryGenerator.appendVersions(nodes, ROUND_COUNT, 0);
    Roster roster = nodes.loadOperator().getRoster();
    String regionalId = roster.getReplicas(roster.getRegionIds().getFirst()).getFirst().id();
    String holderId = roster.getKeyHolders().getFirst().id();

    List<Path> unusedFiles = writeUnusedFiles(nodes.loadNode(regionalId).getDataDirectory());

    GroupState state;
    try (var federation = new InProcessFederation(nodes)) {
      federation.startNodes();
      assertThat(federation.runOneRound().getVersion()).isEqualTo(ROUND_COUNT + 3);
      state = getNationalState(federation);
      InProcessFederation.waitUntil(() -> unusedFiles.stream().allMatch(Files::notExists));
      for (String id : List.of(regionalId, "national-0", holderId)) {
        federation.stopNode(id);
        DurableFiles.deleteRecursively(nodes.loadNode(id).getDataDirectory());
        federation.startNode(id);
      }
      InProcessFederation.waitUntil(() -> federation.getKeyHolder(holderId).isReady());
      awaitGeneratedFiles(nodes, regionalId, state);
      awaitGeneratedFiles(nodes, "national-0", state);
      federation.stopNode(regionalId);
      DurableFiles.deleteRecursively(
          nodes.loadNode(regionalId).getDataDirectory().resolve("payloads"));
      federation.startNode(regionalId);
      awaitGeneratedFiles(nodes, regionalId, state);
      assertServesOldVersionWithoutPeers(federation, "national-0");
    }

    for (Member replica : roster.getReplicas(Roster.NATIONAL_GROUP)) {
      DurableFiles.deleteRecursively(nodes.loadNode(replica.id()).getDataDirectory());
    }
    try (var federation = new InProcessFederation(nodes)) {
      federation.startNodes();
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(ROUND_COUNT + 3);
      GroupState recovered = getNationalState(federation);
      assertThat(Chains.listVersions(recovered)).isEqualTo(Chains.listVersions(state));
      assertThat(recovered.getRecovery().getMissingVersionsList()).isEmpty();
      assertThat(federation.runOneRound().getVersion()).isEqualTo(ROUND_COUNT + 4);
    }
  }

  /** The replica collects the signatures newest first, so the file's start is written last. */
  private static void assertServesOldVersionWithoutPeers(InProcessFederation federation, String id)
      throws Exception {
    Path file = federation.directory.loadNode(id).getDataDirectory().resolve("cache/signatures");
    InProcessFederation.waitUntil(
        () ->
            Files.exists(file)
                && Files.size(file) > 0
                && ByteBuffer.wrap(Files.readAllBytes(file)).getLong() != 0);
    federation.isLinkCut = (a, b) -> a.role() == Role.NATIONAL && b.role() == Role.NATIONAL;
    try (ModelReader reader = Readers.openReader(federation, id)) {
      assertThat(reader.getUnlinkedVersion(OptionalLong.of(ROUND_COUNT / 2)).version().getNumber())
          .isEqualTo(ROUND_COUNT / 2);
    }
  }

  private static List<Path> writeUnusedFiles(Path dataDirectory) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      byte[] content = {(byte) index};
      Path file = dataDirectory.resolve("payloads/" + BlobId.compute(content).toFileName());
      files.add(Files.write(file, content));
    }
    return files;
  }

  private static GroupState getNationalState(InProcessFederation federation) throws Exception {
    return new ScriptedLeader(
            federation.getAggregator(federation.awaitLeaderId(Roster.NATIONAL_GROUP)))
        .getState();
  }

  private static void awaitGeneratedFiles(FederationDirectory nodes, String id, GroupState state)
      throws Exception {
    Set<String> expectedNames =
        Chains.listVersions(state).subList(0, ROUND_COUNT).stream()
            .flatMap(record -> StoredFiles.listReplayFiles(record).stream())
            .map(file -> Blobs.toId(file).toFileName())
            .collect(Collectors.toSet());
    Path payloads = nodes.loadNode(id).getDataDirectory().resolve("payloads");
    InProcessFederation.waitUntil(
        () ->
            expectedNames.stream().filter(name -> Files.notExists(payloads.resolve(name))).count(),
        absentCount -> absentCount == 0);
  }
}
