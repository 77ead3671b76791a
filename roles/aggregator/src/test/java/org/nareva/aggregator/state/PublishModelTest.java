package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

class PublishModelTest {
  private static final BlobRef WEIGHTS =
      BlobRef.newBuilder().setHash(ByteString.copyFromUtf8("supplied")).build();

  private final TestGroup group = new TestGroup(Tier.NATIONAL);

  @Test
  void waitsForTheRoundInProgress() {
    group.apply(group.createOpen(1, 1));
    group.assertRefused(createPublication("a"), Reason.ROUND_NOT_READY);
    group.apply(Commands.createRefusal(1, Reason.BELOW_FLOOR, "").toBuilder());
    group.apply(createPublication("a"));
    assertThat(Chains.countVersions(group.state)).isEqualTo(2);
  }

  @Test
  void savesOneVersionForEachRequest() {
    Command.Builder first = createPublication("a");
    Command.Builder concurrent = createPublication("b");
    group.apply(first);
    group.apply(first);
    group.apply(createPublication("a"));
    group.assertRefused(concurrent, Reason.ROUND_NOT_READY);
    assertThat(Chains.countVersions(group.state)).isEqualTo(2);
  }

  @Test
  void refusesAnOpeningThatWasProposedBeforeThePublication() {
    Command.Builder opening = group.createOpen(1, 1);
    group.apply(createPublication("a"));
    group.assertRefused(opening, Reason.ROUND_NOT_READY);
    opening.getOpenBuilder().setModel(WEIGHTS);
    group.apply(opening);
    assertThat(group.getRound().getModel()).isEqualTo(WEIGHTS);
  }

  @Test
  void refusesAFormat1Record() {
    Command.Builder publication = createPublication("a", Version.newBuilder().setFormatVersion(1));

    group.assertRefused(publication, Reason.ROUND_NOT_READY);
  }

  @Test
  void refusesARecordThatNamesAnotherRoster() {
    BlobRef roster = BlobRef.newBuilder().setHash(ByteString.copyFromUtf8("roster")).build();
    group.apply(
        Commands.forRound(0)
            .setAddRoster(CommittedRoster.newBuilder().setVersion(2).setFile(roster)));

    group.assertRefused(
        createPublication("a", Version.newBuilder().setRoster(WEIGHTS)), Reason.ROUND_NOT_READY);
    group.apply(createPublication("a", Version.newBuilder().setRoster(roster)));
    assertThat(Chains.countVersions(group.state)).isEqualTo(2);
  }

  private Command.Builder createPublication(String requestId) {
    return createPublication(requestId, Version.newBuilder());
  }

  private Command.Builder createPublication(String requestId, Version.Builder record) {
    Version version =
        record
            .setNumber(Chains.countVersions(group.state))
            .setPreviousHash(Hashes.compute(Chains.listVersions(group.state).getLast()))
            .setWeights(WEIGHTS)
            .setRequestId(ByteString.copyFromUtf8(requestId))
            .build();
    return Commands.forRound(0).setPublishModel(version.toByteString());
  }
}
