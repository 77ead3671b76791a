package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;
import static org.nareva.documents.testing.TestFederation.assertRefused;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nareva.config.Roster;
import org.nareva.documents.testing.TestFederation;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundKey;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;

class RoundSpecTest {
  private static TestFederation federation;
  private static Roster roster;
  private static List<Signed> keys;
  private static RoundSpec spec;

  @BeforeAll
  static void createSpec(@TempDir Path directory) {
    federation = new TestFederation(directory, 3000, 12, List.of(12, 12));
    roster = federation.getRoster();
    keys = federation.createRoundKeys(2);
    spec = federation.createSpec(2, MODEL_HASH, keys);
  }

  @Test
  void ordersKeysByRosterIndex() {
    assertThat(RoundSpec.create(roster, 2, MODEL_HASH, 24, keys.reversed()))
        .isEqualTo(spec.getBytes());
    assertThat(spec.getHolderKeys())
        .extracting(HolderKey::point)
        .containsExactly(1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void onlyTheCurrentMechanismAddsABlockToADimensionThatFillsItsLast(@TempDir Path directory) {
    var full = new TestFederation(directory, 2048, 8, List.of(8));
    RoundSpec current = full.createSpec(2, MODEL_HASH, full.createRoundKeys(2));
    ByteString format1 =
        current.getMessage().toBuilder().clearMechanism().clearUploadBits().build().toByteString();

    assertThat(current.getPaddedLength()).isEqualTo(4096);
    assertThat(RoundSpec.verify(format1, full.getRoster()).getPaddedLength()).isEqualTo(2048);
    assertRefused(Reason.INVALID_SPEC, () -> verifyEdited(edited -> edited.setMechanism(8)));
  }

  @Test
  void understatedCheckInCountRaisesTheNoiseAndStopsAtMinSites() {
    RoundSpec understated =
        RoundSpec.verify(RoundSpec.create(roster, 2, MODEL_HASH, 0, keys), roster);

    assertThat(spec.getMessage().getFloor()).isEqualTo(16);
    assertThat(understated.getMessage().getFloor()).isEqualTo(12);
    assertThat(understated.getMessage().getSigma()).isGreaterThan(spec.getMessage().getSigma());
    assertThat(understated.getCost())
        .isLessThanOrEqualTo(roster.getSettings().budget().getAllowance());
  }

  static Stream<Named<UnaryOperator<Spec.Builder>>> listInvalidEdits() {
    UnknownFieldSet unknownField =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    return Stream.of(
        Named.of("too little noise", s -> s.setSigma(s.getSigma() - 1)),
        Named.of("lower floor", s -> s.setFloor(s.getFloor() - 1)),
        Named.of("lower floor with the higher floor's noise", s -> s.setCheckedIn(0).setFloor(12)),
        Named.of("other modulus", s -> s.setModulus(65537)),
        Named.of("larger step", s -> s.setQuantizationStep(s.getQuantizationStep() + 2)),
        Named.of("narrower upload", s -> s.setUploadBits(s.getUploadBits() - 1)),
        Named.of("no upload_bits", Spec.Builder::clearUploadBits),
        Named.of("format 1 with upload_bits", Spec.Builder::clearMechanism),
        Named.of("no step", Spec.Builder::clearQuantizationStep),
        Named.of("other dimension", s -> s.setDimension(3001)),
        Named.of("other federation", s -> s.setFederation("other")),
        Named.of("other roster", s -> s.setRosterHash(MODEL_HASH)),
        Named.of("other roster version", s -> s.setRosterVersion(2)),
        Named.of("more check-ins than sites", s -> s.setCheckedIn(25)),
        Named.of("negative check-ins", s -> s.setCheckedIn(-1)),
        Named.of("round 0", s -> s.setRound(0)),
        Named.of("no model", Spec.Builder::clearModelHash),
        Named.of("unknown field", s -> s.setUnknownFields(unknownField)),
        Named.of("repeated holder", s -> s.setRoundKeys(1, keys.get(0))),
        Named.of("keys out of order", s -> s.clearRoundKeys().addAllRoundKeys(keys.reversed())),
        Named.of("key of round 1", s -> s.setRoundKeys(0, federation.createRoundKey(0, 1))),
        Named.of("aggregator as holder", s -> s.setRoundKeys(0, signKey("national-0"))));
  }

  @ParameterizedTest
  @MethodSource("listInvalidEdits")
  void refusesEveryFigureThatTheRosterDoesNotImply(UnaryOperator<Spec.Builder> edit) {
    assertRefused(Reason.INVALID_SPEC, () -> verifyEdited(edit));
  }

  @Test
  void refusesSubstitutedRoundKey() throws Exception {
    RoundKey substitute =
        RoundKey.parseFrom(keys.get(0).getBody()).toBuilder()
            .setPublicKey(TestFederation.createKeyPair(99, 2).getPublicKey())
            .build();
    Signed withOldSignature = keys.get(0).toBuilder().setBody(substitute.toByteString()).build();
    Signed signedByAnotherHolder = federation.getHolder(1).sign("nareva.round-key.v1", substitute);

    for (Signed key : List.of(withOldSignature, signedByAnotherHolder)) {
      assertRefused(Reason.INVALID_SIGNATURE, () -> verifyEdited(s -> s.setRoundKeys(0, key)));
    }
  }

  @Test
  void reusesAVerificationOnlyUnderTheSameRoster(@TempDir Path directory) {
    Roster otherRoster = new TestFederation(directory, 3000, 8, List.of(8)).getRoster();
    RoundSpec verified = RoundSpec.verify(spec.getBytes(), roster);

    assertThat(RoundSpec.verify(spec.getMessage().toByteString(), roster)).isSameAs(verified);
    assertRefused(Reason.INVALID_SPEC, () -> RoundSpec.verify(spec.getBytes(), otherRoster));
  }

  @Test
  void refusesFourKeys() {
    assertRefused(
        Reason.TOO_FEW_KEY_HOLDERS,
        () -> verifyEdited(s -> s.clearRoundKeys().addAllRoundKeys(keys.subList(0, 4))));
  }

  @Test
  void refusesOversizedSpec() {
    ByteString oversized = ByteString.copyFrom(Collections.nCopies(6, spec.getBytes()));

    assertRefused(Reason.MALFORMED, () -> RoundSpec.verify(oversized, roster));
  }

  private static Signed signKey(String nodeId) {
    ByteString publicKey = TestFederation.createKeyPair(99, 2).getPublicKey();
    return RoundKeys.sign(federation.getIdentity(nodeId), roster, 2, publicKey);
  }

  private static void verifyEdited(UnaryOperator<Spec.Builder> edit) {
    RoundSpec.verify(edit.apply(spec.getMessage().toBuilder()).build().toByteString(), roster);
  }
}
