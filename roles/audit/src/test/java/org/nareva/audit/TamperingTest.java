package org.nareva.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.audit.TestHistory.Round;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.config.Member;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.testing.TestFederation;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Spec;

/** Version 2 is forged with consistent hashes and approvals, and version 3 honestly follows it. */
class TamperingTest extends AuditFixture {
  private static final ByteString OTHER_HASH = TestFederation.MODEL_HASH;

  static Arguments createCase(Rule rule, String detail, Consumer<Round> edit) {
    return Arguments.of(rule, detail, edit);
  }

  static Stream<Arguments> createRecordCases() {
    return Stream.of(
        createCase(
            Rule.HASH_CHAIN,
            "previous_hash",
            r -> r.editRecord = v -> v.setPreviousHash(OTHER_HASH)),
        createCase(Rule.SIGNATURE, "federation", r -> r.editRecord = v -> v.setFederation("other")),
        createCase(
            Rule.MODEL, "server step", r -> r.editRecord = v -> v.setRiskCalibration("expected")),
        createCase(Rule.RECORD, "with 27 sites", r -> r.editRecord = v -> v.setSiteCount(27)),
        createCase(
            Rule.RECORD, "approved_version", r -> r.editRecord = v -> v.setApprovedVersion(1)),
        createCase(Rule.RECORD, "states round 9", r -> r.editRecord = v -> v.setRound(9)),
        createCase(Rule.RECORD, "no approvals", r -> r.editRecord = v -> v.clearApprovals()),
        createCase(Rule.RECORD, "but no manifest", r -> r.editRecord = v -> v.clearManifest()),
        createCase(Rule.RECORD, "does not follow round 1", r -> r.number = 1),
        createCase(
            Rule.RECORD,
            "size of at most",
            r -> r.editRecord = v -> v.getAggregateBuilder().setSize(1L << 40)));
  }

  static Stream<Arguments> createManifestCases() {
    return Stream.of(
        createCase(
            Rule.MANIFEST,
            "signature of region-0-site-0",
            r -> r.editManifest = TamperingTest::replaceSignature),
        createCase(
            Rule.MANIFEST,
            "DUPLICATE_SITE",
            r ->
                r.editManifest =
                    m -> m.getRegionsBuilder(0).addHeaders(m.getRegions(0).getHeaders(0))),
        createCase(
            Rule.MANIFEST,
            "REGION_TOO_SMALL",
            r -> r.isListed = site -> !site.id().equals("region-1-site-0")),
        createCase(
            Rule.MANIFEST,
            "BELOW_FLOOR",
            r -> r.isListed = site -> !site.group().equals("region-0")),
        createCase(Rule.MANIFEST, "sigma is 8", r -> r.editManifest = TamperingTest::lowerSigma),
        createCase(Rule.MANIFEST, "round is 1", r -> r.editFirstHeader = h -> h.setRound(1)),
        createCase(Rule.MANIFEST, "cost is 1;", r -> r.editFirstHeader = h -> h.setCost(1)),
        createCase(
            Rule.APPROVALS,
            "4 distinct",
            r -> r.editApprovals = a -> a.setApprovals(0, a.getApprovals(1))),
        createCase(
            Rule.APPROVALS,
            "INVALID_SIGNATURE",
            r ->
                r.editApprovals =
                    a -> a.getApprovalsBuilder(0).setSignature(a.getApprovals(1).getSignature())),
        createCase(
            Rule.APPROVALS,
            "another manifest",
            r ->
                r.editApprovals =
                    a ->
                        a.setApprovals(
                            0, ManifestApprovals.sign(federation.getHolder(0), OTHER_HASH))),
        createCase(
            Rule.SPEND,
            "below its earlier total",
            r -> r.editFirstHeader = h -> h.setTotalSpent(2 * h.getCost() - 1)),
        createCase(
            Rule.SPEND,
            "region-0-site-0 exceeds the cap",
            r ->
                r.editFirstHeader =
                    h -> h.setTotalSpent(r.roster.getSettings().budget().getCap() + 1)));
  }

  static Stream<Arguments> createModelCases() {
    return Stream.of(
        createCase(Rule.AGGREGATE, "fingerprints", r -> r.editAggregate = values -> values[7]++),
        createCase(
            Rule.AGGREGATE, "fingerprints", r -> r.editAggregate = values -> values[DIMENSION]++),
        createCase(Rule.AGGREGATE, "fingerprints", r -> r.editKeySum = key -> key[0] = key[1]),
        createCase(Rule.AGGREGATE, "outside [0, q)", r -> r.editKeySum = key -> key[0] = -1),
        createCase(
            Rule.AGGREGATE,
            "norm",
            r -> r.editTotalBeforeSigning = values -> Arrays.fill(values, 100_000)),
        createCase(
            Rule.AGGREGATE,
            "half the modulus",
            r -> r.editAggregate = values -> values[7] += getModulus()),
        createCase(
            Rule.AGGREGATE,
            "half the modulus",
            r -> r.editAggregate = values -> values[7] -= getModulus()),
        createCase(Rule.MODEL, "trained from", r -> r.modelHash = OTHER_HASH),
        createCase(Rule.MODEL, "server step", r -> r.editWeights = TamperingTest::flipBit),
        createCase(Rule.MODEL, "server step", r -> r.editOptimizerState = TamperingTest::flipBit));
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource({"createRecordCases", "createManifestCases", "createModelCases"})
  void forgedVersionFailsWithItsCause(Rule rule, String detail, Consumer<Round> edit)
      throws IOException {
    history.publishRound(edit);
    history.publishRound(_ -> {});
    assertViolation(2, rule, detail);
    // A repeated audit starts at the forged version, from the saved state.
    assertViolation(2, rule, detail);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record",
        "weights",
        "optimizer_state",
        "aggregate",
        "key_sum",
        "manifest",
        "approvals"
      })
  void alteredOrMissingFileFails(String name) throws IOException {
    history.publishRound(_ -> {});
    Path file = history.getFile("1." + name);
    byte[] content = Files.readAllBytes(file);
    flipBit(content);
    Files.write(file, content);
    assertViolation(1, Rule.FILE, name);
    Files.delete(file);
    assertViolation(1, Rule.FILE, name + " does not exist");
  }

  @Test
  void jsonThatListsAnotherSiteFails() throws IOException {
    Path file = history.getFile("1");
    List<Member> sites = federation.getRoster().getSites();
    Files.writeString(file, Files.readString(file).replace(sites.getLast().id(), "invented"));
    assertViolation(1, Rule.RECORD, "JSON contributions");
  }

  static void flipBit(byte[] content) {
    content[content.length - Float.BYTES] ^= 1;
  }

  private static int getModulus() {
    return federation
        .createSpec(2, OTHER_HASH, federation.createRoundKeys(2))
        .getModulus()
        .getValue();
  }

  private static void replaceSignature(Manifest.Builder manifest) {
    ByteString signature = manifest.getRegions(0).getHeaders(1).getSignature();
    manifest.getRegionsBuilder(0).getHeadersBuilder(0).setSignature(signature);
  }

  private static void lowerSigma(Manifest.Builder manifest) {
    try {
      manifest.setSpec(
          Spec.parseFrom(manifest.getSpec()).toBuilder().setSigma(8).build().toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
