package org.nareva.audit;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nareva.config.Member;
import org.nareva.config.NodePlan;
import org.nareva.config.Roster;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.derivation.ServerStep;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.documents.testing.TestFederation;
import org.nareva.masking.Fingerprint;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the files that {@link MockReadApi} serves. Signatures are real. No single release is
 * drawn: a random total's fingerprint is split among the sites, which an auditor cannot tell apart.
 */
final class TestHistory {
  /** The choices of one round. Everything after an edit is derived from the edited value. */
  static final class Round {
    Roster roster;
    long number;
    ByteString modelHash;
    Predicate<Member> isListed = _ -> true;
    Consumer<Header.Builder> editEachHeader = _ -> {};
    Consumer<Header.Builder> editFirstHeader = _ -> {};
    Consumer<Manifest.Builder> editManifest = _ -> {};
    Consumer<Approvals.Builder> editApprovals = _ -> {};
    Consumer<int[]> editTotalBeforeSigning = _ -> {};
    Consumer<int[]> editAggregate = _ -> {};
    Consumer<int[]> editKeySum = _ -> {};
    Consumer<byte[]> editWeights = _ -> {};
    Consumer<byte[]> editOptimizerState = _ -> {};
    Consumer<Version.Builder> editRecord = _ -> {};

    Round(Roster roster, long number, ByteString modelHash) {
      this.roster = roster;
      this.number = number;
      this.modelHash = modelHash;
    }
  }

  final List<Version> versions = new ArrayList<>();

  boolean packsAggregates;
  int formatVersion = Versions.FORMAT_VERSION;

  private final TestFederation federation;
  private final Path directory;
  private final Random random = new Random(1);
  private long lastRound;

  TestHistory(TestFederation federation, Path directory) throws IOException {
    this.federation = federation;
    this.directory = Files.createDirectories(directory);
  }

  void publishInitial() throws IOException {
    Checkpoint initial = federation.getRoster().getSettings().createBuiltInModel();
    publishModel(
        encodeTensors(initial.weights()), encodeTensors(initial.optimizerState()), _ -> {});
  }

  static byte[] encodeTensors(FloatTensors tensors) throws IOException {
    var output = new ByteArrayOutputStream();
    Safetensors.writeFloats(output, tensors);
    return output.toByteArray();
  }

  /** Publishes a version that has no round. */
  void publishModel(byte[] weights, byte[] state, Consumer<Version.Builder> edit)
      throws IOException {
    Version.Builder record =
        createRecord(weights, state)
            .setRoster(putFile("roster", federation.getRoster().toBytes().toByteArray()));
    record.setOperatorId(NodePlan.OPERATOR_ID);
    FloatTensors model = Safetensors.readFloats(new ByteArrayInputStream(weights), weights.length);
    record.setRiskCalibration(RiskCalibration.fromWeights(model).getLabel());
    edit.accept(record);
    if (record.getFormatVersion() > 1 && !record.hasOperatorApproval()) {
      record.setOperatorApproval(
          OperatorApprovals.sign(federation.getIdentity(NodePlan.OPERATOR_ID), record));
    }
    publishRecord(record.build(), List.of());
  }

  void publishRound(Consumer<Round> edit) throws IOException {
    Round round =
        new Round(
            federation.getRoster(),
            lastRound + 1,
            (versions.getLast().hasDelta()
                    ? versions.getLast().getDelta()
                    : versions.getLast().getWeights())
                .getHash());
    edit.accept(round);
    lastRound = round.number;
    Roster roster = round.roster;
    List<Signed> keys = federation.createRoundKeys(round.number);
    RoundSpec spec =
        RoundSpec.verify(
            RoundSpec.create(roster, round.number, round.modelHash, roster.getSites().size(), keys),
            roster);
    List<Member> sites = roster.getSites().stream().filter(round.isListed).toList();
    int limit = (int) (1.5 * spec.getCalibration().getStandardDeviation(sites.size()));
    int[] aggregate = random.ints(spec.getPaddedLength(), -limit, limit).toArray();
    round.editTotalBeforeSigning.accept(aggregate);
    int[] keySum = spec.createMask().sampleKey(TestFederation.createRandom("" + round.number));
    List<Signed> headers = createHeaders(round, spec, sites, aggregate, keySum);
    round.editAggregate.accept(aggregate);
    round.editKeySum.accept(keySum);

    Manifest.Builder manifest =
        Manifest.parseFrom(TestFederation.createManifest(spec.getBytes(), headers)).toBuilder();
    round.editManifest.accept(manifest);
    BlobRef manifestFile = putFile("manifest", manifest.build().toByteArray());
    Approvals.Builder approvals = Approvals.newBuilder();
    for (int index = 0; index < Roster.KEY_THRESHOLD; index++) {
      approvals.addApprovals(
          ManifestApprovals.sign(federation.getHolder(index), manifestFile.getHash()));
    }
    round.editApprovals.accept(approvals);
    putFile("roster", roster.toBytes().toByteArray());
    Version.Builder record =
        applyStep(
                round,
                ServerStep.create(
                    roster, spec, IntSource.wrap(aggregate), SiteHeader.parseAll(headers)))
            .setRound(round.number)
            .setSiteCount(sites.size())
            .setAggregate(putInts("aggregate", aggregate))
            .setKeySum(putInts("key_sum", keySum))
            .setManifest(manifestFile)
            .setApprovals(putFile("approvals", approvals.build().toByteArray()));
    if (packsAggregates) {
      var packed = new ByteArrayOutputStream();
      PackedAggregate.write(packed, spec, IntSource.wrap(aggregate));
      record.setPackedAggregate(putFile("packed_aggregate", packed.toByteArray()));
    }
    round.editRecord.accept(record);
    publishRecord(record.build(), headers);
  }

  Path getFile(String name) {
    return directory.resolve(name);
  }

  private List<Signed> createHeaders(
      Round round, RoundSpec spec, List<Member> sites, int[] aggregate, int[] keySum) {
    int[] masked = aggregate.clone();
    spec.createMask().apply(masked, keySum);
    int[] remainder = spec.createFingerprint().compute(masked);
    int modulus = spec.getModulus().getValue();
    List<Header.Builder> headers = new ArrayList<>();
    for (Member site : sites) {
      Header.Builder header =
          Header.newBuilder()
              .setFederation(round.roster.getFederation())
              .setSpecHash(spec.getHash())
              .setSiteId(site.id())
              .setRound(round.number)
              .setPayload(
                  BlobRef.newBuilder().setHash(spec.getHash()).setSize(spec.getMaxPayloadSize(1)))
              .addAllShareHashes(Collections.nCopies(Roster.KEY_HOLDER_COUNT, spec.getHash()))
              .setCost(spec.getCost())
              .setTotalSpent(round.number * spec.getCost());
      for (int form = 0; form < Fingerprint.LENGTH; form++) {
        int value = site.equals(sites.getLast()) ? remainder[form] : random.nextInt(modulus);
        remainder[form] = Math.floorMod(remainder[form] - value, modulus);
        header.addFingerprint(value);
      }
      headers.add(header);
    }
    headers.forEach(round.editEachHeader);
    round.editFirstHeader.accept(headers.getFirst());
    return IntStream.range(0, headers.size())
        .parallel()
        .mapToObj(index -> federation.signHeader(headers.get(index).build()))
        .toList();
  }

  private Version.Builder applyStep(Round round, ServerStep step) throws IOException {
    Path previousState = getFile((versions.size() - 1) + ".optimizer_state");
    if (step.producesDelta(TensorFile.readInfo(previousState))) {
      var paths = new ModelPaths(getFile("weights"), getFile("optimizer_state"));
      Version derived =
          step.applyDelta(
              versions.getLast(),
              new ModelPaths(getFile((versions.size() - 1) + ".weights"), previousState),
              ModelDescriptions.create(round.roster, Privacy.NOISED),
              paths,
              getFile("delta"));
      return createEditedRecord(
              round,
              Files.readAllBytes(paths.weights()),
              Files.readAllBytes(paths.optimizerState()))
          .setDelta(derived.getDelta())
          .setRiskCalibration(derived.getRiskCalibration());
    }
    Checkpoint next = step.apply(previousState);
    return createEditedRecord(
            round, encodeTensors(next.weights()), encodeTensors(next.optimizerState()))
        .setRiskCalibration(RiskCalibration.fromWeights(next.weights()).getLabel());
  }

  private Version.Builder createEditedRecord(Round round, byte[] weights, byte[] state)
      throws IOException {
    round.editWeights.accept(weights);
    round.editOptimizerState.accept(state);
    return createRecord(weights, state);
  }

  private Version.Builder createRecord(byte[] weights, byte[] state) throws IOException {
    return Version.newBuilder()
        .setFormatVersion(formatVersion)
        .setFederation(federation.getRoster().getFederation())
        .setNumber(versions.size())
        .setPreviousHash(
            versions.isEmpty()
                ? ByteString.EMPTY
                : Hashes.compute(versions.getLast().toByteString()))
        .setWeights(putFile("weights", weights))
        .setOptimizerState(putFile("optimizer_state", state));
  }

  private void publishRecord(Version record, List<Signed> headers) throws IOException {
    ObjectNode description =
        JsonMapper.shared()
            .createObjectNode()
            .put("version", versions.size())
            .put("hash", Hashes.toHex(putFile("record", record.toByteArray()).getHash()));
    description.put("risk_calibration", record.getRiskCalibration());
    ArrayNode contributions = description.putArray("contributions");
    for (Signed signed : headers) {
      Header header = SiteHeader.parse(signed);
      contributions
          .addObject()
          .put("site", header.getSiteId())
          .put("cost", header.getCost())
          .put("total_spent", header.getTotalSpent());
    }
    Files.writeString(getFile(Integer.toString(versions.size())), description.toString());

    byte[] signed =
        SignedVersion.newBuilder()
            .setRecord(record.toByteString())
            .addSignatures(
                VersionSignatures.sign(federation.getIdentity("national-0"), record.toByteString()))
            .build()
            .toByteArray();
    putFile("signed_record", signed);
    Files.write(getFile("latest.signed_record"), signed);
    versions.add(record);
  }

  private BlobRef putInts(String name, int[] values) throws IOException {
    var output = new ByteArrayOutputStream();
    Safetensors.writeInts(output, name, values);
    return putFile(name, output.toByteArray());
  }

  private BlobRef putFile(String name, byte[] content) throws IOException {
    Files.write(getFile(versions.size() + "." + name), content);
    return BlobRef.newBuilder().setHash(Hashes.compute(content)).setSize(content.length).build();
  }
}
