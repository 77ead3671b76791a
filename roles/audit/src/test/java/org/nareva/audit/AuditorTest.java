package org.nareva.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nareva.audit.AuditState.VersionEntry;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.UnavailableException;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Roster;
import org.nareva.config.TestRootKey;
import org.nareva.documents.testing.TestFederation;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.Version.Origin;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorLayout.Tensor;

class AuditorTest extends AuditFixture {
  @Test
  void continuesFromTheLastVerifiedVersion() throws Exception {
    assertThat(runAudit().newVersionCount()).isEqualTo(2);
    assertThat(runAudit().newVersionCount()).isZero();
    history.publishRound(round -> round.isListed = site -> !site.id().equals("region-0-site-3"));
    history.publishRound(round -> round.number = 5);
    api.requestedFiles.clear();

    Auditor.Result result = runAudit();

    assertThat(result.newVersionCount()).isEqualTo(2);
    assertThat(api.requestedFiles).contains("2.manifest").doesNotContain("0", "1.manifest");
    assertThat(result.state().getVersions())
        .map(VersionEntry::round)
        .containsExactly(0L, 1L, 2L, 5L);
    assertThat(result.state().getSites())
        .hasSize(26)
        .hasEntrySatisfying(
            "region-0-site-3", site -> assertThat(site.versions()).hasToString("{1, 3}"));
  }

  @Test
  void deletesDownloadsAndAppliesTheCapOverride() throws Exception {
    for (int round = 2; round <= 12; round++) {
      history.publishRound(_ -> {});
    }
    assertViolation(6, Rule.SPEND, "exceeds the cap");

    capOverride = OptionalLong.of(Long.MAX_VALUE);
    assertThat(runAudit().newVersionCount()).isEqualTo(7);
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.endsWith("4.aggregate")))
          .containsExactly(history.getFile("4.aggregate"));
    }
  }

  @Test
  void resumedAuditAppliesItsCapToEarlierVersions() throws Exception {
    for (int round = 2; round <= 7; round++) {
      history.publishRound(_ -> {});
    }
    capOverride = OptionalLong.of(Long.MAX_VALUE);
    assertThat(runAudit().newVersionCount()).isEqualTo(8);

    capOverride = OptionalLong.of(1);
    assertViolation(1, Rule.SPEND, "exceeds the cap");
    capOverride = OptionalLong.empty();
    assertViolation(6, Rule.SPEND, "exceeds the cap");
  }

  @Test
  void loweredEpsilonKeepsTheHighestEarlierCapAcrossAudits() throws Exception {
    Roster first = federation.getRoster();
    double epsilon = first.getSettings().budget().epsilon();
    Roster raised = TestRootKey.signWithEpsilon(federationDirectory, first, 2, 2 * epsilon);
    Roster lowered = TestRootKey.signWithEpsilon(federationDirectory, first, 3, epsilon / 2);
    history.publishRound(round -> round.roster = raised);
    runAudit();

    publishRound(lowered, raised.getHighestCap());
    assertThat(runAudit().newVersionCount()).isEqualTo(1);

    publishRound(lowered, raised.getHighestCap() + lowered.getHighestCap());
    assertViolation(4, Rule.SPEND, "exceeds the cap " + raised.getHighestCap());
  }

  private void publishRound(Roster roster, long totalSpent) throws IOException {
    history.publishRound(
        round -> {
          round.roster = roster;
          round.editEachHeader = header -> header.setTotalSpent(totalSpent);
        });
  }

  @Test
  void unavailableServerIsNoViolationAndKeepsProgress() throws Exception {
    history.publishRound(_ -> {});
    api.unavailableFiles.add("2.aggregate");
    assertThatThrownBy(this::runAudit).isInstanceOf(UnavailableException.class);
    api.unavailableFiles.clear();
    assertThat(runAudit().newVersionCount()).isEqualTo(1);
  }

  @Test
  void rollbackFails() throws Exception {
    runAudit();
    Files.copy(
        history.getFile("0.signed_record"),
        history.getFile("latest.signed_record"),
        StandardCopyOption.REPLACE_EXISTING);
    assertViolation(0, Rule.HISTORY, "2 versions were verified earlier");
  }

  @Test
  void validReplacementOfAVerifiedVersionFails() throws Exception {
    runAudit();
    history.versions.removeLast();
    history.publishRound(_ -> {});
    history.publishRound(_ -> {});
    assertViolation(1, Rule.HISTORY, "is now served with hash");

    Files.delete(getStateFile());
    assertThat(runAudit().newVersionCount()).isEqualTo(3);
  }

  @Test
  void acceptsANewerRosterButNoReturnToAnOlderOne() throws Exception {
    Roster next = TestRootKey.signVersion(federationDirectory, federation.getRoster(), 2);
    history.publishRound(round -> round.roster = next);
    assertThat(runAudit().state().getVersions().getLast().rosterVersion()).isEqualTo(2);
    history.publishRound(_ -> {});
    assertViolation(3, Rule.ROSTER, "roster version 1");
  }

  @Test
  void rosterOfAnotherRootOrHashFails() throws Exception {
    Path otherPath = directory.resolve("other");
    var other = new TestFederation(otherPath, DIMENSION, 8, List.of(8));
    assertThat(other.getRoster().getFederation()).isEqualTo(federation.getRoster().getFederation());
    Roster forged =
        TestRootKey.signVersion(new FederationDirectory(otherPath), federation.getRoster(), 2);
    history.publishRound(round -> round.roster = forged);
    assertViolation(2, Rule.ROSTER, "not signed by root_public_key");

    Files.write(history.getFile("2.roster"), federation.getRoster().toBytes().toByteArray());
    assertViolation(2, Rule.ROSTER, "not the one that the spec names");
  }

  @Test
  void acceptsARepublishedModelOnlyIfItEqualsTheOriginal() throws Exception {
    Consumer<Version.Builder> republish =
        version -> version.setOrigin(Origin.REPUBLISHED).setRepublishedVersion(1);
    history.publishRound(_ -> {});
    history.publishModel(readFile("1.weights"), readFile("1.optimizer_state"), republish);
    history.publishRound(_ -> {});
    assertThat(runAudit().state().getVersions())
        .map(VersionEntry::copyOf)
        .containsExactly(null, null, null, 1, null);

    history.publishModel(readFile("1.weights"), readFile("2.optimizer_state"), republish);
    assertViolation(5, Rule.MODEL, "earlier version 1");
    history.versions.removeLast();
    history.publishModel(readFile("2.weights"), readFile("1.optimizer_state"), republish);
    assertViolation(5, Rule.MODEL, "earlier version 1");
    history.versions.removeLast();
    history.publishModel(readFile("1.weights"), readFile("1.optimizer_state"), _ -> {});
    assertViolation(5, Rule.RECORD, "either a manifest or");
  }

  @Test
  void acceptsASuppliedModelOnlyWithItsInitialState() throws Exception {
    Consumer<Version.Builder> supply = version -> version.setOrigin(Origin.SUPPLIED);
    Checkpoint initial =
        ServerOptimizer.createInitial(Safetensors.readFloats(history.getFile("1.weights")));
    byte[] weights = TestHistory.encodeTensors(initial.weights());
    history.publishModel(weights, readFile("1.optimizer_state"), supply);
    assertViolation(2, Rule.MODEL, "initial state");

    history.versions.removeLast();
    history.publishModel(weights, TestHistory.encodeTensors(initial.optimizerState()), supply);
    history.publishRound(_ -> {});
    assertThat(runAudit().state().getVersions())
        .map(VersionEntry::isSupplied)
        .containsExactly(false, false, true, false);

    Files.delete(getStateFile());
    history.versions.clear();
    history.publishModel(weights, TestHistory.encodeTensors(initial.optimizerState()), _ -> {});
    assertViolation(0, Rule.MODEL, "initial model that the roster specifies");
  }

  @Test
  void rejectsAVersionThatChangesAFrozenTensor() throws Exception {
    float[] values = ModelFile.read(history.getFile("1.weights"));
    values[values.length - 1] = 1e-5f;
    var layout =
        new TensorLayout(
            List.of(
                new Tensor("head", List.of(values.length - 1)),
                new Tensor("running_var", List.of(1))));
    Checkpoint initial =
        ServerOptimizer.createInitial(
            new FloatTensors(layout, values, Map.of("frozen_tensors", "[\"running_var\"]")));
    history.publishModel(
        TestHistory.encodeTensors(initial.weights()),
        TestHistory.encodeTensors(initial.optimizerState()),
        version -> version.setOrigin(Origin.SUPPLIED));
    history.publishRound(_ -> {});
    assertThat(runAudit().state().getVersions()).hasSize(4);
    assertThat(ModelFile.read(history.getFile("3.weights"))).endsWith(1e-5f).isNotEqualTo(values);

    Consumer<byte[]> flipLowestBit = file -> file[file.length - Float.BYTES] ^= 1;
    history.publishRound(
        round -> {
          round.editWeights = flipLowestBit;
          round.editOptimizerState = flipLowestBit;
        });
    assertViolation(4, Rule.MODEL, "not the server step");
  }

  @Test
  void rejectsATrainingCopyOfOtherWeights() throws Exception {
    history.publishRound(
        round -> round.editRecord = record -> record.setTrainingCopy(record.getOptimizerState()));
    assertViolation(2, Rule.MODEL, "training copy");
  }

  @Test
  void unusableStateFileIsRefusedAndKept() throws Exception {
    runAudit();
    String valid = Files.readString(getStateFile());
    for (String content :
        List.of(
            "",
            "{\"format_version\":1}",
            valid.substring(0, valid.length() / 2),
            valid.replace("\"format_version\":4", "\"format_version\":5"),
            valid.replace("\"root_public_key\":\"", "\"root_public_key\":\"00"))) {
      Files.writeString(getStateFile(), content);
      assertThatIllegalArgumentException()
          .isThrownBy(this::runAudit)
          .withMessageContaining("state.json");
      assertThat(getStateFile()).hasContent(content);
    }
  }

  private byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(history.getFile(name));
  }
}
