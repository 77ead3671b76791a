package org.nareva.aggregator;

import java.io.IOException;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.TrainerFailures;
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
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.ServerStep;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.Versions;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** Writes a version's files, and commits the version once a majority holds them all. */
final class VersionWriter {

  private final Replica replica;

  VersionWriter(Replica replica) {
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

  void saveInitial() throws IOException, InterruptedException {
    Version version = putInitial(Versions.FORMAT_VERSION);
    Initialize.Builder initialize =
        Initialize.newBuilder()
            .setVersion(version.toByteString())
            .setPaused(replica.getSchedule().startPaused());
    commitVersion(Commands.forRound(0).setInitialize(initialize).build(), version);
  }

  /** Applies the server step to the latest version of {@code state}, whose round is sealed. */
  void saveNext(GroupState state, ManifestUnmasking.Outcome outcome)
      throws IOException, InterruptedException {
    Round round = state.getRound();
    int siteCount = Rounds.countAcceptedSites(round);
    int[] aggregate = outcome.result().aggregate();
    Roster roster = replica.getRoster();
    BlobRef rosterFile = Rosters.getActive(state).getFile();
    if (!Hashes.compute(roster.toBytes()).equals(rosterFile.getHash())) {
      throw new IOException("roster " + roster.getVersion() + " is not the round's committed one");
    }
    ServerStep step =
        ServerStep.create(
            roster,
            replica.getSpec(round.getSpec()),
            aggregate,
            SiteHeader.parseAll(Rounds.getAcceptedHeaders(round)));
    Version version;
    try (var files = new VersionFiles(replica.getPayloads())) {
      files.startWrite(
          Version.Builder::setAggregate,
          output -> Safetensors.writeInts(output, "aggregate", aggregate));
      files.startWrite(
          Version.Builder::setKeySum,
          output -> Safetensors.writeInts(output, "key_sum", outcome.result().keySum()));
      files.startWrite(Version.Builder::setManifest, outcome.manifest()::writeTo);
      files.startWrite(Version.Builder::setApprovals, outcome.approvals()::writeTo);
      BlobRef previousState = Rounds.getLatestVersion(state).getOptimizerState();
      files.startModelWrites(
          step.apply(replica.getPayloads().getVerified(Blobs.toId(previousState)))
              .withDescription(ModelDescriptions.create(roster, Privacy.NOISED)));
      version =
          files
              .awaitWrites(createVersion())
              .setNumber(state.getVersionsCount())
              .setRound(round.getNumber())
              .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
              .setSiteCount(siteCount)
              .setRoster(rosterFile)
              .build();
    }
    Command.Builder save = Commands.forRound(round.getNumber()).setSave(version.toByteString());
    RoundSpec spec = replica.getSpec(round.getSpec());
    if (spec.hasFailureCoordinate()) {
      save.setFailureCount(
          TrainerFailures.readCount(
              aggregate, siteCount, spec.getCalibration(), roster.getSettings().budget()));
    }
    commitVersion(save.build(), version);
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
