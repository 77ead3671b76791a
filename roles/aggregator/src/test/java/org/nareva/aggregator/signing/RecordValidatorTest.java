package org.nareva.aggregator.signing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.Versions;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.Version.Origin;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.Safetensors;

/** Shows a national replica the records that a dishonest leader could commit after version 0. */
@SuppressWarnings("NullAway.Init")
class RecordValidatorTest {
  private static final int DIMENSION = 2048;
  private static FederationDirectory nodes;
  private static NodeConfig operator;

  private final GroupState.Builder state = GroupState.newBuilder();
  @TempDir Path directory;
  private Version initial;

  @BeforeAll
  static void createFederation(@TempDir Path path) {
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    nodes = Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    operator = nodes.loadOperator();
  }

  @BeforeEach
  void saveInitialVersion() throws IOException {
    state
        .addRostersBuilder()
        .setVersion(1)
        .setFile(putFile(operator.getRoster().toBytes()::writeTo));
    initial = createRecord(operator.getRoster().getSettings().createBuiltInModel()).build();
    assertValidAndSave(initial.toBuilder());
  }

  @Test
  void version0MustBeTheInitialModel() throws IOException {
    assertInvalid(initial.toBuilder().setWeights(createSupplied().getWeights()), "not derived");
  }

  @Test
  void roundNeedsFiveApprovalsOfItsOwnManifest() throws IOException {
    assertInvalid(createRound(1, 0, 1, 2, 3, 3), "too few key holders");
    Version round = createRound(1, 0, 1, 2, 3, 4).build();
    assertInvalid(round.toBuilder().clearApprovals(), "no approved manifest");
    assertInvalid(createRound(2).setApprovals(round.getApprovals()), "another manifest");
    assertInvalid(round.toBuilder().setSiteCount(1400), "site_count");
    assertValidAndSave(round.toBuilder());
    assertInvalid(round.toBuilder().setNumber(2), "trained from the previous version");
  }

  @Test
  void suppliedModelNeedsTheOperatorsApprovalOfItsWeightsAndPosition() throws IOException {
    assertInvalid(createSupplied(), "signature of operator is invalid");
    assertInvalid(addApproval(createSupplied().setOperatorId("nobody")), "'nobody' is not");
    Version approved = addApproval(createSupplied()).build();
    assertInvalid(approved.toBuilder().setWeights(initial.getWeights()), "another version");
    assertInvalid(approved.toBuilder().setTrainingCopy(initial.getWeights()), "not derived");
    assertInvalid(
        approved.toBuilder().setOptimizerState(initial.getOptimizerState()), "not derived");
    assertValidAndSave(approved.toBuilder());
    assertInvalid(
        createSupplied().setOperatorApproval(approved.getOperatorApproval()), "another version");
  }

  @Test
  void earlierModelReturnsOnlyWithAnApprovalOrAfterALoss() throws IOException {
    Version.Builder supplied = addApproval(createSupplied());
    assertValidAndSave(supplied);
    Version.Builder copy = createRecord(operator.getRoster().getSettings().createBuiltInModel());
    assertInvalid(copy.setOrigin(Origin.RESTORED), "not lost");
    assertInvalid(copy.setOrigin(Origin.REPUBLISHED).setOperatorId("operator"), "signature");
    addApproval(copy);
    assertInvalid(copy.clone().setOptimizerState(supplied.getOptimizerState()), "not those of");
    assertValidAndSave(copy);
  }

  @Test
  void invalidCommittedRecordAuthorizesNoLaterOne() throws IOException {
    Version.Builder round = createRound(2, 0, 1, 2, 3, 4);
    assertValidAndSave(round);
    state.addRecentVersions(createRound(1).build().toByteString());
    assertInvalid(round.setNumber(3), "trained from the previous version");

    state.addRecentVersions(createSupplied().build().toByteString());
    assertInvalid(
        createSupplied().setOrigin(Origin.RESTORED).setRepublishedVersion(3),
        "signature of operator is invalid");
  }

  @Test
  void oldRosterCannotReturnUnderAHigherVersion() throws IOException {
    state.addRosters(state.getRosters(0).toBuilder().setVersion(3));

    assertInvalid(addApproval(createSupplied()), "another roster version");
  }

  private Version.Builder createRound(long round, int... holderIndexes) throws IOException {
    Spec spec =
        Spec.newBuilder()
            .setRound(round)
            .setRosterHash(operator.getRoster().getHash())
            .setModelHash(initial.getWeights().getHash())
            .build();
    BlobRef manifest = putFile(Manifest.newBuilder().setSpec(spec.toByteString()).build()::writeTo);
    Approvals.Builder approvals = Approvals.newBuilder();
    for (int index : holderIndexes) {
      approvals.addApprovals(
          ManifestApprovals.sign(
              nodes.loadNode("keyholder-" + index).getIdentity(), manifest.getHash()));
    }
    return createRecord(operator.getRoster().getSettings().createBuiltInModel())
        .setRound(round)
        .setManifest(manifest)
        .setApprovals(putFile(approvals.build()::writeTo));
  }

  private Version.Builder createSupplied() throws IOException {
    var weights = Safetensors.readFloats(getFile(initial.getWeights()));
    weights.values()[0] = 1;
    return createRecord(ServerOptimizer.createInitial(weights))
        .setOrigin(Origin.SUPPLIED)
        .setOperatorId("operator");
  }

  private static Version.Builder addApproval(Version.Builder record) {
    return record.setOperatorApproval(OperatorApprovals.sign(operator.getIdentity(), record));
  }

  private Version.Builder createRecord(Checkpoint model) throws IOException {
    List<ByteString> earlier = Chains.listVersions(state);
    return Version.newBuilder()
        .setFormatVersion(Versions.FORMAT_VERSION)
        .setNumber(earlier.size())
        .setRiskCalibration(RiskCalibration.fromWeights(model.weights()).getLabel())
        .setPreviousHash(earlier.isEmpty() ? ByteString.EMPTY : Hashes.compute(earlier.getLast()))
        .setRoster(state.getRosters(0).getFile())
        .setWeights(putFile(output -> Safetensors.writeFloats(output, model.weights())))
        .setOptimizerState(
            putFile(output -> Safetensors.writeFloats(output, model.optimizerState())));
  }

  private BlobRef putFile(DurableFiles.Writer writer) throws IOException {
    Path file = directory.resolve("new");
    DurableFiles.write(file, writer);
    byte[] content = Files.readAllBytes(file);
    BlobRef blob =
        BlobRef.newBuilder().setHash(Hashes.compute(content)).setSize(content.length).build();
    Files.write(getFile(blob), content);
    return blob;
  }

  private Path getFile(BlobRef blob) {
    return directory.resolve(Hashes.toHex(blob.getHash()));
  }

  private void validateRecord(Version.Builder record) throws IOException {
    new RecordValidator(this::getFile, operator::verifyRoster)
        .validateRecord(state.build(), record.build());
  }

  private void assertValidAndSave(Version.Builder record) {
    assertThatCode(() -> validateRecord(record)).doesNotThrowAnyException();
    state.addRecentVersions(record.build().toByteString());
  }

  private void assertInvalid(Version.Builder record, String message) {
    assertThatThrownBy(() -> validateRecord(record))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(message);
  }
}
