package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.storage.DurableFiles;

/** Follows docs/reference/enrolment.md on stopped nodes. */
@SuppressWarnings("NullAway.Init")
class RosterProceduresTest {
  private static final String NODE_ID = "national-0";
  private static final String SITE_ID = "north-site-8";

  @TempDir Path directory;
  private Consortium consortium;
  private Path node;

  @BeforeEach
  void enrolFederation() throws IOException {
    consortium = new Consortium(directory);
    node = consortium.getNode(NODE_ID);
  }

  @Test
  void newestKeysHaveTheHighestNumberAfterEachCleanup() throws IOException {
    for (int number = 2; number <= 4; number++) {
      renewKeys(number);
      DurableFiles.deleteRecursively(node.resolve("keys-" + (number - 1)));
    }

    assertThat(NodeConfig.load(node).getRoster().getVersion()).isEqualTo(4);
  }

  @Test
  void nodeStartsWithoutItsFormerPrivateKeys() throws IOException {
    for (int number = 2; number <= 8; number++) {
      renewKeys(number);
      Files.deleteIfExists(node.resolve("keys-" + (number - 1)).resolve("signing.key"));

      assertThat(NodeConfig.load(node).getRoster().getVersion()).isEqualTo(number);
    }
  }

  @Test
  void restartedNodeKeepsRefusingARotatedRootKey() throws IOException {
    Path newKey = consortium.createPath();
    runSuccessfully("roster", "keygen", newKey);
    // Format 4 stored the plain roster file.
    Files.copy(
        consortium.signRoster("--new-root-key", newKey),
        Files.createDirectories(node.resolve("data")).resolve("roster"));

    consortium.rosterFile = consortium.signRoster();
    Files.copy(
        consortium.signRoster(), node.resolve("roster"), StandardCopyOption.REPLACE_EXISTING);

    assertThat(NodeConfig.load(node).getRoster().getVersion()).isEqualTo(2);
  }

  @Test
  void descendantsOfADiscardedDraftCannotUndoARevocation() throws IOException {
    activateRoster(consortium.signRoster("--revoke", SITE_ID));
    consortium.rosterFile = consortium.signRoster();

    for (int version = 3; version <= 4; version++) {
      consortium.rosterFile = consortium.signRoster();
      assertRefused(
          runCommand("enrol", "install", node, consortium.rosterFile),
          "roster " + version + " was signed from another roster 2");
    }
  }

  @Test
  void nodeThatHasNeverRunReplacesADiscardedDraft() {
    runSuccessfully("enrol", "install", node, consortium.signRoster());
    consortium.rosterFile = consortium.signRoster("--revoke", SITE_ID);

    runSuccessfully("enrol", "install", node, consortium.rosterFile);

    assertThat(NodeConfig.load(node).getRoster().getHash())
        .isEqualTo(consortium.readRoster().getHash());
  }

  @Test
  void revokedKeysCannotBeListedAgain() {
    consortium.rosterFile = consortium.signRoster("--revoke", SITE_ID);
    Path oldRequest = consortium.getNode(SITE_ID).resolve(SITE_ID + ".request");

    assertRefused(
        consortium.trySign(consortium.createPath(), "--replace", oldRequest),
        "the keys of " + SITE_ID + " are revoked");
  }

  @Test
  void fiveKeyHoldersMustRemainToCertifyARoster() {
    assertRefused(
        consortium.trySign(
            consortium.createPath(), "--revoke", "keyholder-0", "keyholder-1", "keyholder-2"),
        "more than 2 key holders would be revoked");
  }

  @Test
  void revocationsDoNotAccumulateToAMajority() {
    consortium.rosterFile = consortium.signRoster("--revoke", "national-1");

    assertRefused(
        consortium.trySign(consortium.createPath(), "--revoke", "national-2"),
        "2 replicas of group national change");
  }

  @Test
  void onlyOperatorIsRevokedOnlyWithItsReplacement() throws IOException {
    assertRefused(
        consortium.trySign(consortium.createPath(), "--revoke", "operator"), "needs an operator");

    DurableFiles.deleteRecursively(consortium.getNode("operator"));
    Path request = consortium.createRequest("operator", "--role=operator");
    consortium.installRoster(
        consortium.signRoster("--revoke", "operator", "--replace", request), List.of(request));
  }

  /**
   * An operator replaces the next holder once this one is ready, and 3 empty ones stop training.
   */
  @Test
  void replacementOfAKeyHolderIsNotReadyWhileItIsEmpty() throws Exception {
    DurableFiles.deleteRecursively(consortium.getNode("keyholder-0"));
    Path request = consortium.requestServer("keyholder-0", "--role=keyholder");
    consortium.installRoster(consortium.signRoster("--replace", request), List.of(request));

    try (var federation = new InProcessFederation(consortium.directory)) {
      federation.startNode("keyholder-0");
      federation.startNode("keyholder-1");
      // Every holder is unready for the same time after its start.
      InProcessFederation.waitUntil(federation.getKeyHolder("keyholder-1")::isReady);

      assertThat(federation.getKeyHolder("keyholder-0").isReady()).isFalse();
    }
  }

  @Test
  void firstInstallOnANewVolumeWritesThePolicy() throws IOException {
    Path request = consortium.requestSite("new-site", "north");
    Files.createDirectories(consortium.getNode("new-site").resolve("data/lost+found"));

    consortium.installRoster(consortium.signRoster("--add", request), List.of(request));

    assertThat(consortium.getNode("new-site").resolve("policy.toml")).exists();
  }

  @Test
  void firstInstallWritesThePolicyDurablyBeforeTheRoster() throws IOException {
    Path request = consortium.requestSite("new-site", "north");
    List<String> durableNames = new ArrayList<>();

    NodeDirectory.open(consortium.getNode("new-site"))
        .installRoster(
            consortium.signRoster("--add", request),
            (file, _) -> durableNames.add(file.getFileName().toString()));

    assertThat(durableNames).containsExactly("policy.toml", "roster");
  }

  /** The occupied port ends the command after it has selected its nodes. */
  @Test
  void upSkipsARevokedSite() throws IOException {
    Files.copy(
        consortium.signRoster("--revoke", SITE_ID),
        consortium.getNode(SITE_ID).resolve("roster"),
        StandardCopyOption.REPLACE_EXISTING);
    try (var socket = new ServerSocket()) {
      socket.bind(NodeConfig.load(node).getApiListenAddress().toSocketAddress());

      assertThat(runCommand("up", consortium.directory.path()).err())
          .contains(SITE_ID + " is not started", NODE_ID + " cannot listen");
    }
  }

  @Test
  void statusNamesARevokedSite() throws IOException {
    Path operator = consortium.directory.loadOperator().getFile().getParent();
    runSuccessfully("enrol", "install", operator, consortium.signRoster("--revoke", SITE_ID));

    assertThat(runCommand("status", operator).out())
        .contains("revokes the keys of 1 node: " + SITE_ID)
        .containsPattern(SITE_ID + " +\\S+ +revoked");
  }

  private void activateRoster(Path file) throws IOException {
    NodeConfig config = NodeConfig.load(node);
    config
        .getRosters()
        .activateRoster(
            Consortium.certifyRoster(consortium.directory, config.readRoster(file)),
            DurableFiles::write);
  }

  private void renewKeys(int expectedNumber) {
    runSuccessfully("enrol", "rekey", node);
    Path request = node.resolve("keys-" + expectedNumber).resolve(NODE_ID + ".request");
    consortium.rosterFile = consortium.signRoster("--replace", request);
    runSuccessfully("enrol", "install", node, consortium.rosterFile);
  }

  private static void assertRefused(CommandResult result, String expectedMessage) {
    assertThat(result.err()).contains(expectedMessage);
    assertThat(result.status()).isEqualTo(2);
  }
}
