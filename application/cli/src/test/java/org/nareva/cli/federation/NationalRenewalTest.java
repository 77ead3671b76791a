package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.client.RosterWatcher;
import org.nareva.config.NodeConfig;
import org.nareva.storage.DurableFiles;

/** Each test starts in a paid round whose uploads are blocked. */
@SuppressWarnings("NullAway.Init")
@Timeout(200)
class NationalRenewalTest {
  private static final String NATIONAL_ID = "national-0";

  @TempDir Path path;
  private InProcessFederation federation;
  private Path node;

  @BeforeEach
  void startPaidRound() throws Exception {
    federation = new InProcessFederation(path, List.of(8), 1, 1);
    node = federation.directory.getNodeFile(NATIONAL_ID).resolveSibling("");
    federation.isMethodBlocked = "Upload"::equals;
    federation.startNodes();
    federation.resumeTraining();
    federation.awaitPayments(1, 8);
  }

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  /** The deadline and grace of the backup's round together exceed the test's timeout. */
  @Test
  void openRoundOfABackupDoesNotDeferTheRegionsRoster() throws Exception {
    Path backup = path.resolve("backup");
    runSuccessfully("backup", node, backup);
    federation.isMethodBlocked = _ -> false;
    federation.awaitResult(1);
    publishRenewal(federation.getStartedConfig(NATIONAL_ID));
    waitUntil(
        () -> federation.getStartedConfig("region-0-replica-0").getRoster().getVersion() == 2);

    federation.stopNode(NATIONAL_ID);
    DurableFiles.deleteRecursively(federation.getStartedConfig(NATIONAL_ID).getDataDirectory());
    runSuccessfully("restore", node, backup);
    federation.startNode(NATIONAL_ID);

    NodeConfig config = federation.getStartedConfig(NATIONAL_ID);
    try (var _ = RosterWatcher.start(config)) {
      waitUntil(() -> federation.getAggregator(NATIONAL_ID).getStatus().getLatestVersion() == 1);
    }
    assertThat(config.getRoster().getVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void approvalFollowsARenewalThatTakesEffectWhileItWaits(boolean renewsOperator) {
    publishRenewal(
        renewsOperator
            ? federation.directory.loadOperator()
            : federation.getStartedConfig(NATIONAL_ID));
    var isWaiting = new AtomicBoolean();
    federation.isMethodBlocked =
        method -> {
          isWaiting.compareAndSet(false, method.equals("PublishModel"));
          return method.equals("Upload") && !isWaiting.get();
        };

    assertThat(runSuccessfully("model", "approve", federation.directory.path(), 1, "--timeout=60"))
        .contains("Version 1 is approved");
  }

  private void publishRenewal(NodeConfig config) {
    Path request = config.getFile().resolveSibling("keys-2/" + config.getSelf().id() + ".request");
    Path roster = path.resolve("roster-2");
    runSuccessfully("enrol", "rekey", config.getFile());
    runSuccessfully(
        "roster",
        "sign",
        "--root-key=" + federation.directory.getRootKeyFile(),
        "--from=" + federation.directory.getRosterFile(),
        "--replace=" + request,
        "--output=" + roster);
    runSuccessfully("roster", "publish", federation.directory.path(), roster, "--timeout=120");
  }
}
