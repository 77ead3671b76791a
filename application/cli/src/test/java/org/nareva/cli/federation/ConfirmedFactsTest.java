package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.Blobs;
import org.nareva.config.Member;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

/** What a command has confirmed survives each loss that the version numbers survive. */
class ConfirmedFactsTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGIONAL_ID = "region-0-replica-0";
  private static final String QUERY = "statistics = [{ type = \"count\" }]";

  /** The calls of a recovery. */
  private static final List<String> RECOVERY_METHODS =
      List.of("ClaimEpoch", "FindFiles", "Download", "SignCheckpoint", "StoreCertificate");

  @TempDir Path directory;
  private TaskFederation federation;
  private InProcessFederation nodes;
  private Path backup;
  private Version approved;
  private Version result;

  @BeforeEach
  void setFacts() throws Exception {
    federation = new TaskFederation(directory, "patient", List.of(8), 1);
    nodes = federation.nodes;
    backup = backUpNationalReplica("old");
    assertThat(nodes.runOneRound().getVersion()).isOne();
    approved = nodes.getLatestVersion();
    // The approval's own record then has other weights.
    federation.requireSuccess("model", "republish", 0);
    federation.requireSuccess("model", "approve", 1, "--accept-miscalibration");
    TaskFederation.joinTask(federation.path, "paid", "--share=0.1");
    assertThat(runQuery("--id=paid").status()).isZero();
    result = nodes.getLatestVersion();
    federation.requireSuccess(
        "task", "add", federation.writeTask("paused", 2, TaskFederation.READMISSION));
    federation.requireSuccess("task", "pause", "paused");
    assertThat(runQuery("--id=unjoined", "--wait=0").err()).contains("has no result yet");
    nodes.awaitLeaderStatus(status -> status.getRecentRoundsCount() >= 5);
    federation.requireSuccess("task", "close", "unjoined");
    runSuccessfully("pause", federation.path, "--timeout=120");
  }

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void factsSurviveARestoreALossAndAReseedWithAFailoverAtEachStep() throws Throwable {
    Map<String, Object> expected = readFacts();

    nodes.stopNode(NATIONAL_ID);
    nodes.deleteData(List.of(NATIONAL_ID));
    InProcessFederation.copyDirectory(backup, getDataDirectory());
    recoverWithFailovers(RECOVERY_METHODS, () -> {});
    assertThat(readFacts()).as("after a restore").isEqualTo(expected);

    nodes.stopNode(NATIONAL_ID);
    nodes.deleteData(List.of(NATIONAL_ID));
    recoverWithFailovers(RECOVERY_METHODS, () -> {});
    assertThat(readFacts()).as("after a loss").isEqualTo(expected);

    List<String> holderIds = Lists.transform(nodes.roster.getKeyHolders(), Member::id);
    nodes.stopNode(NATIONAL_ID);
    nodes.deleteData(List.of(NATIONAL_ID));
    emptyNodes(holderIds);
    recoverWithFailovers(
        List.of("ReadChain", "JoinHolders", "FindFiles", "SignCheckpoint", "StoreCertificate"),
        () ->
            waitUntil(
                () ->
                    runCommand(
                            "reseed",
                            federation.path,
                            "--root-key",
                            nodes.directory.getRootKeyFile(),
                            "--timeout=3")
                        .err()
                        .contains("the key holders store the order")));
    assertThat(readFacts()).as("after a reseed").isEqualTo(expected);

    runSuccessfully("resume", federation.path, "--timeout=120");
    federation.awaitFinish("main", 4);
  }

  @Test
  void approvedModelAndResultAreServedWhileAnyNodeHasThem() throws Exception {
    Map<String, Object> expected = readFacts();
    Path completeBackup = backUpNationalReplica("complete");
    List<BlobRef> weights = List.of(approved.getWeights());
    waitUntil(() -> !nodes.findCopiedFiles("region-0", weights).isEmpty());

    nodes.stopNode(NATIONAL_ID);
    nodes.deleteData(List.of(NATIONAL_ID));
    nodes.stopNode(REGIONAL_ID);
    Path payloads = nodes.getStartedConfig(REGIONAL_ID).getDataDirectory().resolve("payloads");
    for (Version version : List.of(approved, result)) {
      Files.delete(payloads.resolve(Blobs.toId(version.getPackedAggregate()).toFileName()));
    }
    nodes.startNode(REGIONAL_ID);
    nodes.startNode(NATIONAL_ID);

    assertThat(nodes.getLatestVersion().getOrigin()).isEqualTo(Version.Origin.RESTORED);
    assertThat(hashResource("/v1/models/approved/weights")).isEqualTo(expected.get("approved"));
    assertThat(runCommand("status", federation.path).out()).doesNotContain("lost its weights");

    nodes.stopNode(NATIONAL_ID);
    for (String name : DurableFiles.listNames(completeBackup.resolve("payloads"))) {
      Files.copy(
          completeBackup.resolve("payloads").resolve(name),
          getDataDirectory().resolve("payloads").resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    nodes.startNode(NATIONAL_ID);

    waitUntil(() -> federation.runAsOperator("task", "result", "paid").status() == 0);
    assertThat(federation.fetchJson(NATIONAL_ID, "/v1/tasks/paid/result"))
        .isEqualTo(expected.get("result"));
  }

  /** Starts the national replica, and restarts it once it has reached each of {@code methods}. */
  private void recoverWithFailovers(List<String> methods, Executable startAction) throws Throwable {
    Set<String> blockedMethods = ConcurrentHashMap.newKeySet();
    Set<String> calledMethods = ConcurrentHashMap.newKeySet();
    blockedMethods.addAll(methods);
    nodes.isMethodBlocked =
        method -> {
          calledMethods.add(method);
          return blockedMethods.contains(method);
        };
    nodes.startNode(NATIONAL_ID);
    startAction.execute();
    while (!blockedMethods.isEmpty()) {
      waitUntil(() -> !Collections.disjoint(calledMethods, blockedMethods));
      nodes.stopNode(NATIONAL_ID);
      blockedMethods.removeAll(calledMethods);
      calledMethods.clear();
      nodes.startNode(NATIONAL_ID);
    }
  }

  private Map<String, Object> readFacts() throws Exception {
    long latestNumber = nodes.getLatestVersion().getNumber();
    ReplicaStatus status =
        nodes.awaitLeaderStatus(each -> each.getReady() && each.getRecoveryProgress().isEmpty());
    Map<String, Object> facts = new TreeMap<>();
    for (long number = 0; number <= latestNumber; number++) {
      facts.put("record " + number, nodes.getVersion(number));
    }
    facts.put("approved", hashResource("/v1/models/approved/weights"));
    facts.put("latest", hashResource("/v1/models/latest/weights"));
    facts.put("result", federation.fetchJson(NATIONAL_ID, "/v1/tasks/paid/result"));
    facts.put("tasks", status.getTasksList());
    facts.put("pause", status.getPauseCause());
    return facts;
  }

  private ByteString hashResource(String path) throws Exception {
    try (InputStream reply = nodes.getHttpUri(NATIONAL_ID).resolve(path).toURL().openStream()) {
      return Hashes.compute(ByteString.readFrom(reply));
    }
  }

  private CommandResult runQuery(String... options) {
    return QueryTest.runQuery(federation, QUERY, ObjectArrays.concat("--yes", options));
  }

  private Path backUpNationalReplica(String name) throws Exception {
    nodes.stopNode(NATIONAL_ID);
    InProcessFederation.copyDirectory(getDataDirectory(), directory.resolve(name));
    nodes.startNode(NATIONAL_ID);
    return directory.resolve(name);
  }

  private void emptyNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      nodes.stopNode(id);
    }
    nodes.deleteData(ids);
    for (String id : ids) {
      nodes.startNode(id);
    }
  }

  private Path getDataDirectory() {
    return nodes.getStartedConfig(NATIONAL_ID).getDataDirectory();
  }
}
