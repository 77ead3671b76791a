package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.ResultCache;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.derivation.ServerStep;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.RoundManifest;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;

/** What determines a round's version, apart from the previous optimizer state. */
record RoundInputs(Roster roster, RoundManifest manifest, IntSource aggregate) {
  RoundInputs {
    roster = manifest.getSpec().getRoster(); // It has the settings of the round's task.
  }

  /** By hash. Verifying a roster takes longer than a step of a replay. */
  private static final ResultCache<BlobRef, Roster> OLDER_ROSTERS = new ResultCache<>(2);

  static RoundInputs readFiles(LocalReplica replica, Version version) throws IOException {
    Roster roster = readRoster(replica, version);
    // The key holders verified the headers' signatures, and RecordValidator checks their approvals.
    RoundManifest manifest =
        RoundManifest.verify(readBytes(replica, version.getManifest()), roster, _ -> true);
    Path aggregateFile =
        replica.getPayloads().getVerified(Blobs.toId(version.getPackedAggregate()));
    return new RoundInputs(
        roster, manifest, PackedAggregate.open(aggregateFile, manifest.getSpec()));
  }

  ServerStep createStep() {
    return ServerStep.create(roster, manifest.getSpec(), aggregate, manifest.getHeaders());
  }

  /** Overwrites the values of {@code previousState}. */
  Checkpoint applyStep(FloatTensors previousState) throws IOException {
    return createStep()
        .apply(previousState)
        .withDescription(ModelDescriptions.create(roster, Privacy.NOISED));
  }

  void writeAggregate(OutputStream output) throws IOException {
    Safetensors.writeInts(output, "aggregate", aggregate);
  }

  static Roster readRoster(LocalReplica replica, Version version) throws IOException {
    Roster current = replica.getRoster();
    return Hashes.compute(current.toBytes()).equals(version.getRoster().getHash())
        ? current
        : OLDER_ROSTERS.getOrCompute(
            version.getRoster(),
            () -> replica.config.verifyRoster(readBytes(replica, version.getRoster())));
  }

  static ByteString readBytes(LocalReplica replica, BlobRef file) throws IOException {
    return UnsafeByteOperations.unsafeWrap(
        Files.readAllBytes(replica.getPayloads().getVerified(Blobs.toId(file))));
  }
}
