package org.nareva.aggregator.versions;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.RecordValidator;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.TrainerFailures;
import org.nareva.aggregator.unmasking.ManifestUnmasking;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.model.Checkpoint;
import org.nareva.model.FloatTensors;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.Safetensors;
import org.nareva.model.ServerOptimizer;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.ModelDescriptions;
import org.nareva.protocol.PayloadFormat;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.Versions;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;

/** Writes a version's files, and commits the version once a majority holds or can derive them. */
public final class VersionWriter {

  private final LocalReplica replica;

  public VersionWriter(LocalReplica replica) {
    this.replica = replica;
  }

  /** Stores the model files of version 0 again, as a record of {@code formatVersion} has them. */
  Version putInitial(int formatVersion) throws IOException, InterruptedException {
    Settings settings = replica.getRoster().getSettings();
    Checkpoint initial =
        replica
            .config
            .readInitialModel()
            .map(ServerOptimizer::createInitial)
            .orElseGet(settings::createBuiltInModel);
    return putModel(formatVersion == 1 ? initial : describeAsPublic(initial)).build();
  }

  public void saveInitial() throws IOException, InterruptedException {
    Version version = putInitial(Versions.FORMAT_VERSION);
    Initialize.Builder initialize =
        Initialize.newBuilder()
            .setVersion(version.toByteString())
            .setPaused(replica.getSchedule().startPaused());
    commitVersion(Commands.forRound(0).setInitialize(initialize).build(), version);
  }

  /** Saves the version of the sealed round of {@code state}. Only its inputs are replicated. */
  public void saveNext(GroupState state, ManifestUnmasking.Outcome outcome, VersionDeriver deriver)
      throws IOException, InterruptedException {
    Round round = state.getRound();
    Roster roster = replica.getRoster();
    if (!Hashes.compute(roster.toBytes()).equals(Rosters.getActive(state).getFile().getHash())) {
      throw new IOException("roster " + roster.getVersion() + " is not the round's committed one");
    }
    RoundSpec spec = replica.getSpec(round.getSpec());
    Version inputs = putInputs(state, spec, outcome);
    var derivation = new FutureTask<>(() -> deriver.deriveVersion(state, inputs));
    Thread.ofPlatform().daemon().name("leader-derivation").start(derivation);
    List<BlobId> inputFiles = Derivations.getInputFiles(inputs).stream().map(Blobs::toId).toList();
    replica.commit(
        Commands.forRound(round.getNumber()).setSetVersionInputs(inputs).build(), inputFiles);
    Version version;
    try {
      version = derivation.get();
    } catch (ExecutionException e) {
      throw TaskFailures.unwrapCause(e);
    }
    // A committed record that no majority signs would block every later one.
    try {
      deriver.verifyVersion(state, version, Derivations.getAcceptedSummaries(round));
    } catch (RefusedException e) {
      replica.commit(Commands.forRound(round.getNumber()).setRefuse(e.getRefusal()).build());
      return;
    }
    Command.Builder save = Commands.forRound(round.getNumber()).setSave(version.toByteString());
    if (spec.hasFailureCoordinate()) {
      save.setFailureCount(
          TrainerFailures.readCount(
              outcome.result().aggregate(),
              version.getSiteCount(),
              spec.getCalibration(),
              roster.getSettings().budget()));
    }
    replica.commit(save.build(), inputFiles);
  }

  /** Stores the input files of the sealed round's version, and returns its incomplete record. */
  public Version putInputs(GroupState state, RoundSpec spec, ManifestUnmasking.Outcome outcome)
      throws IOException, InterruptedException {
    try (var files = new VersionFiles(replica.getPayloads())) {
      files.startWrite(
          Version.Builder::setPackedAggregate,
          output -> PayloadFormat.writeAggregate(output, spec, outcome.result().aggregate()));
      files.startWrite(
          Version.Builder::setKeySum,
          output -> Safetensors.writeInts(output, "key_sum", outcome.result().keySum()));
      files.startWrite(Version.Builder::setManifest, outcome.manifest()::writeTo);
      files.startWrite(Version.Builder::setApprovals, outcome.approvals()::writeTo);
      return files
          .awaitWrites(createVersion())
          .setNumber(state.getVersionsCount())
          .setRound(spec.getRound())
          .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
          .build();
    }
  }

  /** Commits an operator's version after the latest version of {@code state}. */
  void savePublished(GroupState state, Version.Builder model)
      throws IOException, InterruptedException {
    Version version =
        model
            .setNumber(state.getVersionsCount())
            .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
            .build();
    // A committed record that no majority signs would make the latest version unreadable.
    RecordValidator.create(replica).validateRecord(state, version);
    commitVersion(Commands.forRound(0).setPublishModel(version.toByteString()).build(), version);
  }

  /** Stores the weights and the optimizer state of a run that starts from {@code model}. */
  Version.Builder putSupplied(FloatTensors model) throws IOException, InterruptedException {
    Checkpoint initial = ServerOptimizer.createInitial(model);
    return putModel(ModelDescription.isAttached(model) ? describeAsPublic(initial) : initial);
  }

  private Checkpoint describeAsPublic(Checkpoint initial) {
    return initial.withDescription(ModelDescriptions.create(replica.getRoster(), Privacy.PUBLIC));
  }

  Version.Builder createVersion() {
    return Version.newBuilder()
        .setFormatVersion(Versions.FORMAT_VERSION)
        .setFederation(replica.getRoster().getFederation())
        .setRoster(Rosters.getActive(replica.getState()).getFile());
  }

  private Version.Builder putModel(Checkpoint checkpoint) throws IOException, InterruptedException {
    try (var files = new VersionFiles(replica.getPayloads())) {
      files.startModelWrites(checkpoint);
      return files.awaitWrites(createVersion());
    }
  }

  private void commitVersion(Command command, Version version) throws InterruptedException {
    replica.commit(
        command, Rounds.getArtifacts(version).stream().map(Blobs::toId).distinct().toList());
  }
}
