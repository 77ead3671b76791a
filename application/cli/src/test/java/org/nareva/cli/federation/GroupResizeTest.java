package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.ModelReader;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.ReplicaStatus;

/** Follows "Add or remove replicas" in docs/reference/enrolment.md, for both tiers at once. */
@Timeout(600)
class GroupResizeTest {
  private static final String SETTINGS =
      """
      name = "enrolled"
      model.dimension = 3000
      privacy = { unit = "hospital", epsilon = 8, planned_rounds = 2000, min_sites = 8 }
      [schedule]
      period = "1s"
      deadline = "120s"
      grace = "120s"
      check_in_window = "120s"
      site_timeout = "120s"
      """;
  private static final List<String> PREFIXES = List.of("national-", "north-replica-");

  @TempDir Path directory;

  private static List<String> listIds(String prefix, int start, int end) {
    return IntStream.range(start, end).mapToObj(index -> prefix + index).toList();
  }

  private static List<String> listIds(int start, int end) {
    return PREFIXES.stream().flatMap(prefix -> listIds(prefix, start, end).stream()).toList();
  }

  private static void awaitVoters(InProcessFederation federation, int start, int end)
      throws Exception {
    for (String prefix : PREFIXES) {
      List<String> ids = listIds(prefix, start, end);
      for (String id : ids) {
        waitUntil(
            () -> federation.getAggregator(id).getStatus(),
            status -> status.getReady() && status.getVoterIdsList().equals(ids));
      }
    }
  }

  private static void awaitTwoVersions(InProcessFederation federation) throws Exception {
    long number = federation.getLatestVersion().getNumber();
    waitUntil(() -> federation.getLatestVersion().getNumber() >= number + 2);
  }

  /** The command publishes nothing while a group is not ready, as during an election. */
  static void publishRoster(Consortium consortium, Path file) throws Exception {
    CommandResult result =
        waitUntil(
            () ->
                runCommand(
                    "roster", "publish", consortium.getNode("operator"), file, "--timeout=120"),
            each -> !each.err().contains("cannot change yet"));
    assertThat(result.status()).as("%s", result).isZero();
    consortium.rosterFile = file;
  }

  /** The reader follows the rosters, and verifies each record with the newest one. */
  private static void readLatest(ModelReader reader) throws Exception {
    assertThat(reader.getLatestVersion().version().getNumber()).isPositive();
    assertThat(reader.getUnlinkedVersion(OptionalLong.of(1)).version().getNumber()).isOne();
  }

  @Test
  void groupsGrowAndShrinkWhileRoundsRun() throws Exception {
    var consortium = new Consortium(directory, SETTINGS);
    try (var federation = new InProcessFederation(consortium.directory);
        ModelReader earlyReader = Readers.openReader(federation, "north-replica-2")) {
      federation.startNodes();
      awaitTwoVersions(federation);
      readLatest(earlyReader);

      List<Path> requests =
          listIds(3, 5).stream()
              .map(
                  id ->
                      id.startsWith("national")
                          ? consortium.requestServer(id, "--role=national")
                          : consortium.requestServer(id, "--role=region", "--region=north"))
              .toList();
      Path grown = consortium.signRoster("--add", requests);
      consortium.installRoster(grown, requests);
      for (String id : listIds(3, 4)) {
        federation.startNode(id);
      }
      publishRoster(consortium, grown);
      awaitVoters(federation, 0, 4);

      // In mid-change, the groups refuse another, and each loses a replica for a while.
      Path shrunk = consortium.signRoster("--remove", listIds(0, 2));
      CommandResult early =
          runCommand("roster", "publish", consortium.getNode("operator"), shrunk, "--timeout=120");
      assertThat(early.err()).contains("cannot change yet", "Nothing is published");
      for (String id : listIds(0, 1)) {
        federation.stopNode(id);
      }
      awaitTwoVersions(federation);
      for (String id : listIds(4, 5)) {
        federation.startNode(id);
      }
      for (String id : listIds(0, 1)) {
        federation.startNode(id);
      }
      awaitVoters(federation, 0, 5);

      readLatest(earlyReader);
      publishRoster(consortium, shrunk);
      awaitVoters(federation, 2, 5);
      readLatest(earlyReader);
      // Only replicas that roster 1 did not list remain.
      for (String id : listIds(0, 3)) {
        federation.stopNode(id);
      }
      awaitTwoVersions(federation);

      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      ReplicaStatus status = federation.awaitLeaderStatus(ReplicaStatus::getPaused);
      assertThat(status.getRecentRoundsList()).noneMatch(result -> result.hasRefusal());
      for (long number = 1; number <= status.getLatestVersion(); number++) {
        assertThat(federation.getVersion(number).getRound()).isEqualTo(number);
        assertThat(federation.getVersion(number).getSiteCount())
            .isEqualTo(federation.releases.get(number).size());
      }
      try (ModelReader reader = Readers.openReader(federation, "national-4")) {
        assertThat(reader.getUnlinkedVersion(OptionalLong.of(1)).version())
            .isEqualTo(federation.getVersion(1));
      }
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("national-4"), "audit-state");
      assertThat(audit.status()).as("%s", audit).isZero();
    }
  }
}
