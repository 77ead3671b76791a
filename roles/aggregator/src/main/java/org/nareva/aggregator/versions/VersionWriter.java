package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.RecordValidator;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.state.TrainerFailures;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.config.InitialModel;
import org.nareva.config.Roster;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.derivation.SuppliedModel;
import org.nareva.derivation.VersionModels;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Versions;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;

/** Writes a version's files, and commits the version once a majority holds or can derive them. */
public final class VersionWriter {

  private final LocalReplica replica;
  private final Signed taskDefinition;

  public VersionWriter(LocalReplica replica) {
    this(replica, Signed.getDefaultInstance());
  }

  /** Creates a writer whose supplied and initial models are those of the given task. */
  VersionWriter(LocalReplica replica, Signed taskDefinition) {
    this.replica = replica;
    this.taskDefinition = taskDefinition;
  }

  Roster getTaskRoster() {
    return replica.getRoster().selectTask(taskDefinition);
  }

  /** Stores version 0 of the task. {@code model} is null if the definition names none. */
  Version.Builder putTaskInitial(@Nullable Path model) throws IOException, InterruptedException {
    return model == null
        ? putModel(getTaskRoster().getSettings().createBuiltInModel(), describeAsPublic())
        : putSupplied(model, ModelDescriptions.createInitial(getTaskRoster()), usesDeltas());
  }

  /** Stores the model files of version 0 again, as its record {@code initial} has them. */
  void restoreInitial(Version initial) throws IOException, InterruptedException {
    var _ =
        putInitial(
            /* isDescribed= */ initial.getFormatVersion() > 1,
            VersionModels.hasEmptyState(initial));
  }

  private Version.Builder putInitial(boolean isDescribed, boolean usesDeltas)
      throws IOException, InterruptedException {
    Optional<InitialModel> supplied = replica.config.readInitialModel();
    ModelDescription description = isDescribed ? describeAsPublic() : null;
    return supplied.isPresent()
        ? putSupplied(supplied.get().file(), description, usesDeltas)
        : putModel(replica.getRoster().getSettings().createBuiltInModel(), description);
  }

  public void saveInitial() throws IOException, InterruptedException {
    Version version = putInitial(/* isDescribed= */ true, usesDeltas()).build();
    Initialize.Builder initialize =
        Initialize.newBuilder()
            .setVersion(version.toByteString())
            .setPaused(replica.getSchedule().startPaused());
    commitVersion(Commands.forRound(0).setInitialize(initialize).build(), version);
  }

  /** Saves the version of the sealed round of {@code state}. Only its key sum is replicated. */
  public void saveNext(
      GroupState state, KeySum keySum, VersionDeriver.Unmasked unmasked, VersionDeriver deriver)
      throws IOException, InterruptedException {
    Round round = state.getRound();
    Roster roster = replica.getRoster();
    if (!Hashes.compute(roster.toBytes()).equals(Rosters.getActive(state).getFile().getHash())) {
      throw new IOException("roster " + roster.getVersion() + " is not the round's committed one");
    }
    RoundSpec spec = replica.getSpec(round.getSpec());
    Future<Version> derivation =
        VersionFiles.THREADS.submit(() -> deriver.deriveVersion(state, keySum, unmasked));
    // A committed record that no majority signs would block every later one.
    try {
      VersionDeriver.verifySummaries(Derivations.getAcceptedSummaries(round), spec, roster);
    } catch (RefusedException e) {
      replica.commit(Commands.forRound(round.getNumber()).setRefuse(e.getRefusal()).build());
      return;
    }
    Version version = TaskFailures.awaitResult(derivation);
    Command.Builder save =
        Commands.forRound(round.getNumber()).setSave(version.toByteString()).setKeySum(keySum);
    if (spec.hasFailureCoordinate()) {
      save.setFailureCount(
          TrainerFailures.readCount(
              unmasked.aggregate().values().getValue(spec.getCalibration().dimension()),
              version.getSiteCount(),
              spec.getCalibration(),
              spec.getRoster().getSettings().budget()));
    }
    replica.commit(save.build());
  }

  public static KeySum createKeySum(int[] values, Approvals approvals) throws IOException {
    ByteString.Output file = ByteString.newOutput();
    Safetensors.writeInts(file, "key_sum", values);
    return KeySum.newBuilder()
        .setFile(file.toByteString())
        .setApprovals(approvals.toByteString())
        .build();
  }

  /** Commits an operator's version after the latest version of {@code state}. */
  public void savePublished(GroupState state, Version.Builder model)
      throws IOException, InterruptedException {
    Version version = Tasks.getIndex(state).appendVersion(model).build();
    // A committed record that no majority signs would make the latest version unreadable.
    RecordValidator.create(replica).validateRecord(state, version);
    commitVersion(Commands.forRound(0).setPublishModel(version.toByteString()).build(), version);
  }

  /** Stores the weights and the optimizer state of a run that starts from {@code model}. */
  public Version.Builder putSupplied(Path model) throws IOException, InterruptedException {
    boolean isDescribed = ModelDescription.isAttached(TensorFile.readInfo(model));
    return putSupplied(model, isDescribed ? describeAsPublic() : null, usesDeltas());
  }

  private Version.Builder putSupplied(
      Path file, @Nullable ModelDescription description, boolean usesDeltas)
      throws IOException, InterruptedException {
    if (!usesDeltas) {
      return putModel(ServerOptimizer.createInitial(Safetensors.readFloats(file)), description);
    }
    try (TensorFile model = TensorFile.open(file)) {
      BlobId weights =
          replica.getPayloads().put(output -> ModelFile.writeCanonical(output, model, description));
      return createVersion()
          .setWeights(Blobs.toRef(weights))
          .setOptimizerState(Blobs.toRef(replica.getPayloads().put(SuppliedModel::writeEmptyState)))
          .setRiskCalibration(
              RiskCalibration.fromWeights(ServerOptimizer.inheritInfo(model)).getLabel());
    }
  }

  private boolean usesDeltas() {
    return SuppliedModel.usesDeltas(getTaskRoster().getSettings());
  }

  private ModelDescription describeAsPublic() {
    return ModelDescriptions.create(getTaskRoster(), Privacy.PUBLIC);
  }

  Version.Builder createVersion() {
    return Version.newBuilder()
        .setFormatVersion(Versions.FORMAT_VERSION)
        .setFederation(replica.getRoster().getFederation())
        .setRoster(Rosters.getActive(replica.getState()).getFile());
  }

  private Version.Builder putModel(Checkpoint checkpoint, @Nullable ModelDescription description)
      throws IOException, InterruptedException {
    Version.Builder version = createVersion();
    var files = new VersionFiles();
    files.addModel(
        description == null ? checkpoint : checkpoint.withDescription(description), version);
    for (Future<BlobId> write : files.startWrites(replica.getPayloads())) {
      var _ = TaskFailures.awaitResult(write);
    }
    var _ = files.awaitHashes(version);
    return version;
  }

  private void commitVersion(Command command, Version version) throws InterruptedException {
    replica.commit(
        command, Rounds.getArtifacts(version).stream().map(Blobs::toId).distinct().toList());
  }
}
