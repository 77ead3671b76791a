package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.ScriptedLeader;
import org.nareva.aggregator.state.Derivations;
import org.nareva.cli.CommandResult;
import org.nareva.client.Blobs;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/**
 * The national group restarts from the disk of a slow follower, whose log is ahead of its files.
 */
@SuppressWarnings("NullAway.Init")
class IncompleteBackupTest {
  private static final String NATIONAL_ID = "national-0";

  @TempDir Path directory;
  private InProcessFederation federation;

  @BeforeEach
  void startFederation() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 1, 1);
    federation.startNodes();
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void servedVersionIsFetchedFromRegion() throws Exception {
    Version version = trainVersion();

    restartWithoutFiles();

    assertThat(federation.getLatestVersion()).isEqualTo(version);
    assertThat(runAudit()).contains("0 to 1 are verified").doesNotContain("lost");
  }

  @Test
  void versionThatBackupHasAsPendingIsServedWithoutItsSummaries() throws Exception {
    federation.isMethodBlocked = "SignCheckpoint"::equals;
    federation.resumeTraining();
    assertThat(federation.awaitCommittedResult(1).getVersion()).isEqualTo(1);
    federation.stopNode(NATIONAL_ID);
    InProcessFederation.copyDirectory(getDataDirectory(NATIONAL_ID), directory.resolve("backup"));
    federation.isMethodBlocked = _ -> false;
    federation.startNode(NATIONAL_ID);
    Version version = awaitRegionalCopy();

    federation.stopNode(NATIONAL_ID);
    DurableFiles.deleteRecursively(getDataDirectory(NATIONAL_ID));
    InProcessFederation.copyDirectory(directory.resolve("backup"), getDataDirectory(NATIONAL_ID));
    startWithoutFiles();

    assertThat(federation.getLatestVersion()).isEqualTo(version);
    assertThat(runAudit()).contains("0 to 1 are verified").doesNotContain("lost");
  }

  /** A follower stores a version's files before its log has the record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesAheadOfTheLogAreKeptUntilTheRecoveryEnds(boolean hasReadError) throws Exception {
    Path data = getDataDirectory(NATIONAL_ID);
    Path backup = directory.resolve("backup");
    federation.stopNode(NATIONAL_ID);
    InProcessFederation.copyDirectory(data, backup);
    federation.startNode(NATIONAL_ID);
    Version version = trainVersion();
    federation.stopNode(NATIONAL_ID);
    DurableFiles.deleteRecursively(backup.resolve("payloads"));
    Files.move(data.resolve("payloads"), backup.resolve("payloads"));
    DurableFiles.deleteRecursively(data);
    Files.move(backup, data);
    byte[] content = {1, 2};
    String unusedName = BlobId.compute(content).toFileName();
    Path unusedFile = Files.write(data.resolve("payloads").resolve(unusedName), content);
    // Its deletion shows that a pass has considered every file.
    String uploadName = BlobId.compute(new byte[2]).toFileName();
    Path upload = Files.write(data.resolve("uploads").resolve(uploadName), new byte[1]);

    federation.isMethodBlocked = List.of("ClaimEpoch", "Download")::contains;
    federation.startNode(NATIONAL_ID);
    if (hasReadError) {
      failReadOfRoster(data);
    }
    waitUntil(() -> Files.notExists(upload));

    assertThat(data.resolve("payloads").resolve(Blobs.toId(version.getKeySum()).toFileName()))
        .exists();
    federation.isMethodBlocked = "Download"::equals;
    assertThat(federation.getLatestVersion()).isEqualTo(version);
    waitUntil(() -> Files.notExists(unusedFile));
    assertThat(runAudit()).contains("0 to 1 are verified").doesNotContain("lost");
  }

  @Test
  void backupWithoutAnIntactLogSuppliesTheFiles() throws Exception {
    Version version = trainVersion();
    federation.stopNode(NATIONAL_ID);
    Path node = federation.directory.getNodeFile(NATIONAL_ID);
    Path backups = directory.resolve("backups");
    Consortium.runSuccessfully("backup", node, backups);
    for (String name : DurableFiles.listNames(backups.resolve("duplicates"))) {
      Files.delete(backups.resolve("duplicates").resolve(name));
      Files.writeString(backups.resolve("objects").resolve(name), "damaged");
    }
    DurableFiles.deleteRecursively(getDataDirectory(NATIONAL_ID));

    CommandResult result = CommandResult.runCommand("restore", node, backups);

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains("without its log");
    federation.isMethodBlocked = "Download"::equals;
    federation.startNode(NATIONAL_ID);
    assertThat(federation.getLatestVersion()).isEqualTo(version);
    assertThat(runAudit()).contains("0 to 1 are verified").doesNotContain("lost");
  }

  @Test
  void fileThatNoRecoveredRecordNamesIsQuarantined() throws Exception {
    Version version = trainVersion();
    federation.stopNode(NATIONAL_ID);
    Path data = getDataDirectory(NATIONAL_ID);
    DurableFiles.deleteRecursively(data.resolve("raft"));
    Files.delete(data.resolve("commit-index"));
    byte[] content = {1, 2};
    String name = BlobId.compute(content).toFileName();
    Path unknownFile = Files.write(data.resolve("payloads").resolve(name), content);

    federation.startNode(NATIONAL_ID);
    assertThat(federation.getLatestVersion()).isEqualTo(version);
    federation.stopNode(NATIONAL_ID);
    federation.startNode(NATIONAL_ID);

    waitUntil(() -> Files.notExists(unknownFile));
    assertThat(data.resolve("quarantine").resolve(name)).hasBinaryContent(content);
    waitUntil(() -> Files.notExists(data.resolve("quarantine/.pending")));
  }

  /** Makes the roster's payload unreadable for one read, which repairs it. */
  private void failReadOfRoster(Path data) throws Exception {
    byte[] roster = federation.roster.toBytes().toByteArray();
    Path file = data.resolve("payloads").resolve(BlobId.compute(roster).toFileName());
    waitUntil(() -> federation.getAggregator(NATIONAL_ID).getStatus().getLeader());
    Files.delete(file);
    Files.createSymbolicLink(file, data);
    var payloads = ScriptedLeader.getReplica(federation.getAggregator(NATIONAL_ID)).getPayloads();
    assertThat(payloads.getVerified(BlobId.compute(roster))).hasBinaryContent(roster);
  }

  @Test
  void versionThatWasNeverServedIsDiscarded() throws Exception {
    federation.isMethodBlocked = "SignCheckpoint"::equals;
    federation.resumeTraining();
    assertThat(federation.awaitCommittedResult(1).getVersion()).isEqualTo(1);
    federation.stopNode(NATIONAL_ID);
    federation.isMethodBlocked = _ -> false;

    startWithoutFiles();

    assertThat(federation.getLatestVersion().getNumber()).isZero();
    Consortium.runSuccessfully(
        "model", "republish", federation.directory.path(), 0, "--timeout=120");
    assertThat(runAudit()).contains("0 to 1 are verified");
  }

  @Test
  void lostVersionIsRecordedAndReturnsWithItsFiles() throws Exception {
    Version version = trainVersion();
    recordVersionAsLost();
    federation.isMethodBlocked = _ -> false;
    waitUntil(() -> fetchWeights().statusCode() == 200);
    assertThat(Hashes.compute(fetchWeights().body())).isEqualTo(version.getWeights().getHash());
    assertThat(runAudit()).contains("0 to 2 are verified");
  }

  @Test
  void auditVerifiesReturnedVersionAndNoLongerReportsIt() throws Exception {
    var _ = trainVersion();
    recordVersionAsLost();
    assertThat(runAudit()).contains("were lost", "0 sites have contributed");
    federation.isMethodBlocked = _ -> false;
    URI uri = federation.getHttpUri(NATIONAL_ID);

    String newOutput =
        waitUntil(
            () -> {
              Files.deleteIfExists(directory.resolve("new-audit"));
              return AuditRunner.runAudit(federation, uri, "new-audit").out();
            },
            output -> output.contains("8 sites have contributed"));
    String resumedOutput = runAudit();

    assertSoftly(
        softly -> {
          softly.assertThat(newOutput).doesNotContain("were lost");
          softly
              .assertThat(resumedOutput)
              .contains("8 sites have contributed")
              .doesNotContain("were lost");
        });
  }

  private void recordVersionAsLost() throws Exception {
    federation.isMethodBlocked = "Download"::equals;
    restartWithoutFiles();

    String progress =
        federation
            .awaitLeaderStatus(
                status ->
                    status.getRecoveryProgress().contains("[region-0] may have the only copy"))
            .getRecoveryProgress();
    assertThat(progress).contains("check the disks and network of each that runs");
    Path operator = federation.directory.path();
    assertThat(CommandResult.runCommand("waive", operator, "region-0").err())
        .contains("--accept-data-loss");
    Consortium.runSuccessfully(
        "waive", operator, "region-0", "--accept-data-loss", "--timeout=120");

    assertThat(federation.getLatestVersion().getLostVersionsList()).containsExactly(1L);
    assertThat(fetchWeights().statusCode()).isEqualTo(404);
  }

  private Version trainVersion() throws Exception {
    federation.resumeTraining();
    return awaitRegionalCopy();
  }

  private Version awaitRegionalCopy() throws Exception {
    waitUntil(() -> federation.getLatestVersion().getNumber() == 1);
    Version version = federation.getLatestVersion();
    List<BlobRef> inputFiles = Derivations.getInputFiles(version);
    waitUntil(() -> federation.findCopiedFiles("region-0", inputFiles).containsAll(inputFiles));
    return version;
  }

  private void restartWithoutFiles() throws Exception {
    federation.stopNode(NATIONAL_ID);
    startWithoutFiles();
  }

  private void startWithoutFiles() throws IOException {
    for (String name : List.of("payloads", "cache")) {
      DurableFiles.deleteRecursively(
          Files.createDirectories(getDataDirectory(NATIONAL_ID).resolve(name)));
    }
    federation.startNode(NATIONAL_ID);
  }

  private HttpResponse<byte[]> fetchWeights() throws Exception {
    URI uri = federation.getHttpUri(NATIONAL_ID).resolve("/v1/models/1/weights");
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  private String runAudit() {
    CommandResult audit =
        AuditRunner.runAudit(federation, federation.getHttpUri(NATIONAL_ID), "audit");
    assertThat(audit.status()).as("%s", audit).isZero();
    return audit.out();
  }

  private Path getDataDirectory(String id) {
    return federation.directory.loadNode(id).getDataDirectory();
  }
}
