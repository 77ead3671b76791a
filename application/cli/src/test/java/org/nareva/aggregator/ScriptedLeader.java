package org.nareva.aggregator;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.aggregator.unmasking.ManifestUnmasking;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.versions.StoredAggregate;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.aggregator.versions.VersionWriter;
import org.nareva.client.Blobs;
import org.nareva.config.Identity;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Fingerprint;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;

/** Commits a test's commands through a running national leader, with that leader's keys. */
public final class ScriptedLeader {
  /** What the leader changes in a round's version. */
  public enum Forgery {
    NONE,
    WEIGHTS,
    OPTIMIZER_STATE,
    KEY_SUM,
    AGGREGATE,
    AGGREGATE_WITH_EQUAL_FINGERPRINT
  }

  private final LocalReplica replica;

  public ScriptedLeader(AggregatorNode node) throws ReflectiveOperationException {
    replica = getReplica(node);
  }

  public GroupState getState() {
    return replica.getState();
  }

  public void commitCommand(Command command) throws InterruptedException {
    replica.commit(command);
  }

  /** Unmasks the sealed round, and commits its version. */
  public Version saveRound(Forgery forgery) throws Exception {
    GroupState state = getState();
    Round round = state.getRound();
    RoundSpec spec = replica.getSpec(round.getSpec());
    var deriver = new VersionDeriver(replica);
    ManifestUnmasking.Outcome outcome;
    try (var holders = new KeyHolders(replica.config);
        var unmasking = new ManifestUnmasking(replica, holders, round)) {
      outcome = unmasking.unmask(candidate -> deriver.unmaskTotal(round, candidate));
    }
    int[] aggregate = outcome.aggregate().values().toArray();
    ByteString keySumFile = outcome.keySum().getFile();
    int[] keyValues = Safetensors.readInts(keySumFile.newInput(), keySumFile.size(), "key_sum");
    if (forgery == Forgery.AGGREGATE_WITH_EQUAL_FINGERPRINT) {
      aggregate =
          IntStream.of(addKernelVector(aggregate, spec)).map(spec.getModulus()::center).toArray();
    }
    if (forgery == Forgery.AGGREGATE) {
      aggregate[0]++;
    } else if (forgery == Forgery.KEY_SUM) {
      keyValues[0] = spec.getModulus().reduce(keyValues[0] + 1L);
    }
    KeySum keySum =
        VersionWriter.createKeySum(keyValues, Approvals.parseFrom(outcome.keySum().getApprovals()));
    IntSource values = IntSource.wrap(aggregate);
    BlobId packed =
        replica.getPayloads().put(output -> PackedAggregate.write(output, spec, values));
    var stored = new StoredAggregate(Blobs.toRef(packed), values);
    Version.Builder version =
        deriver
            .deriveVersion(state, keySum, new VersionDeriver.Unmasked(stored, _ -> {}))
            .toBuilder();
    Version initial = Rounds.parseVersion(Chains.getVersion(state, 0));
    if (forgery == Forgery.WEIGHTS) {
      version.setWeights(putChangedTensors(initial.getWeights()));
    } else if (forgery == Forgery.OPTIMIZER_STATE) {
      version.setOptimizerState(putChangedTensors(initial.getOptimizerState()));
    }
    replica.commit(
        Commands.forRound(round.getNumber())
            .setSave(version.build().toByteString())
            .setKeySum(keySum)
            .build());
    return version.build();
  }

  /** Accepts a changed summary of the round that {@code regionalNode} has sealed. */
  public void acceptForgedSummary(AggregatorNode regionalNode) throws Exception {
    LocalReplica region = getReplica(regionalNode);
    Round round = region.readLinearizable().getRound();
    RoundSpec spec = region.getSpec(round.getSpec());
    ShareBundle.Builder shares = ShareBundle.newBuilder();
    for (Child site : Rounds.getAcceptedChildren(round)) {
      shares.mergeFrom(region.getChildPayloads().readShares(site, spec));
    }
    int[] total = sumAcceptedPayloads(region, round);
    BlobRef original = putSummary(total, shares.build(), spec);
    BlobRef forged = putSummary(addKernelVector(total, spec), shares.build(), spec);
    Offer.Builder offer =
        Offer.newBuilder()
            .setRound(round.getNumber())
            .setPayload(forged)
            .addAllHeaders(Rounds.getAcceptedHeaders(round))
            .setSignature(
                SummarySignatures.signSummary(region.config.getIdentity(), original, spec));
    Command.Builder command = Commands.forChild(round.getNumber(), region.config.getSelf().group());
    replica.commit(command.setReserve(offer).build());
    replica.commit(command.setAccept(forged).build(), List.of(Blobs.toId(forged)));
  }

  /** Commits a valid republication of version 0. */
  public Version republishInitial(Identity operator) throws InterruptedException {
    GroupState state = getState();
    Version.Builder version =
        Rounds.parseVersion(Chains.getVersion(state, 0)).toBuilder()
            .setNumber(Chains.countVersions(state))
            .setPreviousHash(Hashes.compute(Chains.listVersions(state).getLast()))
            .setOrigin(Version.Origin.REPUBLISHED)
            .setOperatorId(operator.getId())
            .setRequestId(ByteString.copyFromUtf8("%016d".formatted(Chains.countVersions(state))));
    version.setOperatorApproval(OperatorApprovals.sign(operator, version));
    replica.commit(Commands.forRound(0).setPublishModel(version.build().toByteString()).build());
    return version.build();
  }

  /** Commits a supplied model whose files no other version has. */
  public void supplyModel(Identity operator) throws Exception {
    GroupState state = getState();
    float[] weights = new float[replica.getRoster().getSettings().dimension()];
    weights[1] = Chains.countVersions(state);
    Path file = replica.config.getDataDirectory().resolveSibling("supplied.safetensors");
    try (OutputStream output = Files.newOutputStream(file)) {
      ModelFile.write(output, weights);
    }
    var writer = new VersionWriter(replica);
    Version.Builder version =
        writer
            .putSupplied(file)
            .setPreviousHash(Hashes.compute(Chains.listVersions(state).getLast()))
            .setOrigin(Version.Origin.SUPPLIED)
            .setOperatorId(operator.getId())
            .setRequestId(ByteString.copyFromUtf8("%016d".formatted(Chains.countVersions(state))));
    writer.savePublished(
        state, version.setOperatorApproval(OperatorApprovals.sign(operator, version)));
  }

  private static int[] sumAcceptedPayloads(LocalReplica holder, Round round) throws IOException {
    RoundSpec spec = holder.getSpec(round.getSpec());
    int[] total = new int[spec.getPaddedLength()];
    for (Child child : Rounds.getAcceptedChildren(round)) {
      Offer offer = child.getOffer();
      PayloadFormat.addTo(
          total,
          holder.getPayloads().getFile(Blobs.toId(offer.getPayload())),
          spec,
          PayloadKind.fromSiteCount(offer.getHeadersCount()));
    }
    return total;
  }

  private BlobRef putSummary(int[] total, ShareBundle shares, RoundSpec spec) throws IOException {
    return Blobs.toRef(
        replica
            .getPayloads()
            .put(output -> PayloadFormat.write(output, spec, PayloadKind.SUMMARY, total, shares)));
  }

  private BlobRef putChangedTensors(BlobRef file) throws IOException {
    FloatTensors tensors = Safetensors.readFloats(replica.getPayloads().getFile(Blobs.toId(file)));
    tensors.values()[1] += 1;
    return Blobs.toRef(
        replica.getPayloads().put(output -> Safetensors.writeFloats(output, tensors)));
  }

  /** Adds a nonzero vector whose public fingerprint is zero, found by Gaussian elimination. */
  private static int[] addKernelVector(int[] values, RoundSpec spec) {
    Fingerprint fingerprint = spec.createFingerprint();
    List<int[]> basis = new ArrayList<>();
    for (int index = 0; index <= Fingerprint.LENGTH; index++) {
      basis.add(new int[values.length]);
      basis.getLast()[index] = 1;
    }
    for (int form : IntStream.range(0, Fingerprint.LENGTH).toArray()) {
      int[] pivot =
          basis.stream()
              .filter(vector -> fingerprint.compute(vector)[form] != 0)
              .findFirst()
              .orElseThrow();
      basis.remove(pivot);
      long pivotValue = fingerprint.compute(pivot)[form];
      basis.replaceAll(
          vector ->
              combineVectors(pivotValue, vector, -fingerprint.compute(vector)[form], pivot, spec));
    }
    return combineVectors(1, values, 1, basis.getFirst(), spec);
  }

  private static int[] combineVectors(
      long leftFactor, int[] left, long rightFactor, int[] right, RoundSpec spec) {
    return IntStream.range(0, left.length)
        .map(
            index ->
                spec.getModulus().reduce(leftFactor * left[index] + rightFactor * right[index]))
        .toArray();
  }

  public static LocalReplica getReplica(AggregatorNode node) throws ReflectiveOperationException {
    Field field = AggregatorNode.class.getDeclaredField("replica");
    field.setAccessible(true);
    return (LocalReplica) field.get(node);
  }
}
