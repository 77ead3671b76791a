package org.nareva.aggregator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.model.FloatTensors;
import org.nareva.model.Safetensors;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingCopy;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.ModelWriter;
import org.nareva.protocol.ServerStep;
import org.nareva.protocol.Versions;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

/** Writes a version's files, and commits the version once a majority holds them all. */
final class VersionWriter {

  private final Replica replica;

  VersionWriter(Replica replica) {
    this.replica = replica;
  }

  void saveInitial() throws IOException, InterruptedException {
    Settings settings = replica.getRoster().getSettings();
    Optional<FloatTensors> supplied = replica.config.readInitialModel();
    Version version =
        (supplied.isPresent()
                ? putSupplied(supplied.get())
                : putModel(
                    (weights, state) ->
                        ServerOptimizer.writeInitial(settings.dimension(), weights, state)))
            .build();
    Initialize.Builder initialize =
        Initialize.newBuilder()
            .setVersion(version.toByteString())
            .setPaused(settings.schedule().startPaused());
    commitVersion(Commands.forRound(0).setInitialize(initialize).build(), version);
  }

  /** Applies the server step to the latest version of {@code state}, whose round is sealed. */
  void saveNext(GroupState state, ManifestUnmasking.Outcome outcome)
      throws IOException, InterruptedException {
    Round round = state.getRound();
    Calibration calibration = replica.getSpec(round.getSpec()).getCalibration();
    int siteCount = Rounds.countAcceptedSites(round);
    int[] aggregate = outcome.result().aggregate();
    Roster roster = replica.getRoster();
    BlobRef rosterFile = Rosters.getActive(state).getFile();
    if (!Hashes.compute(roster.toBytes()).equals(rosterFile.getHash())) {
      throw new IOException("roster " + roster.getVersion() + " is not the round's committed one");
    }
    ServerStep step = new ServerStep(roster, calibration, aggregate, siteCount);
    Path previousState =
        replica
            .getPayloads()
            .getVerified(Blobs.toId(Rounds.getLatestVersion(state).getOptimizerState()));
    Version version =
        putModel((weights, nextState) -> step.apply(previousState, weights, nextState))
            .setNumber(state.getVersionsCount())
            .setRound(round.getNumber())
            .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
            .setSiteCount(siteCount)
            .setRoster(rosterFile)
            .setAggregate(putFile(output -> Safetensors.writeInts(output, "aggregate", aggregate)))
            .setKeySum(
                putFile(
                    output -> Safetensors.writeInts(output, "key_sum", outcome.result().keySum())))
            .setManifest(putFile(outcome.manifest()::writeTo))
            .setApprovals(putFile(outcome.approvals()::writeTo))
            .build();
    commitVersion(
        Commands.forRound(round.getNumber()).setSave(version.toByteString()).build(), version);
  }

  /** Commits an operator's version after the latest version of {@code state}. */
  void savePublished(GroupState state, Version.Builder model) throws InterruptedException {
    Version version =
        model
            .setNumber(state.getVersionsCount())
            .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
            .build();
    commitVersion(Commands.forRound(0).setPublishModel(version.toByteString()).build(), version);
  }

  /** Stores the weights and the optimizer state of a run that starts from {@code model}. */
  Version.Builder putSupplied(FloatTensors model) throws IOException {
    return putModel((weights, state) -> ServerOptimizer.writeInitial(model, weights, state));
  }

  Version.Builder createVersion() {
    return Version.newBuilder()
        .setFormatVersion(Versions.FORMAT_VERSION)
        .setFederation(replica.getRoster().getFederation());
  }

  private Version.Builder putModel(ModelWriter writer) throws IOException {
    Version.Builder version = createVersion();
    BlobRef weightsFile =
        putFile(
            weights -> version.setOptimizerState(putFile(state -> writer.writeTo(weights, state))));
    Optional<byte[]> trainingCopy =
        TrainingCopy.encode(
            Safetensors.readFloats(replica.getPayloads().getVerified(Blobs.toId(weightsFile))));
    if (trainingCopy.isPresent()) {
      version.setTrainingCopy(putFile(output -> output.write(trainingCopy.get())));
    }
    return version.setWeights(weightsFile);
  }

  private BlobRef putFile(DurableFiles.Writer writer) throws IOException {
    return Blobs.toRef(replica.getPayloads().put(writer));
  }

  private void commitVersion(Command command, Version version) throws InterruptedException {
    replica.commit(
        command, Rounds.getArtifacts(version).stream().map(Blobs::toId).distinct().toList());
  }
}
