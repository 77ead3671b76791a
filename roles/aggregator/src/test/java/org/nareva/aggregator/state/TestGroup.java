package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/** Drives the state machine with unsigned documents, which it does not verify. */
final class TestGroup {
  static final long COST = 100;

  final Tier tier;
  GroupState state = GroupTransitions.INITIAL_STATE;

  TestGroup(Tier tier) {
    this.tier = tier;
    if (tier == Tier.NATIONAL) {
      ByteString version = Version.newBuilder().setFormatVersion(2).build().toByteString();
      apply(Commands.forRound(0).setInitialize(Initialize.newBuilder().setVersion(version)));
      serveVersions();
    }
  }

  void serveVersions() {
    var prefix = ServedPrefix.newBuilder().setCount(Chains.countVersions(state));
    apply(Commands.createRecovery(RecoveryCommand.newBuilder().setSetServed(prefix)).toBuilder());
  }

  Round getRound() {
    return state.getRound();
  }

  void apply(Command.Builder command) {
    GroupState next = GroupTransitions.apply(tier, state, command.build());
    state = tier == Tier.NATIONAL ? RoundHistory.update(state, next, command.build()) : next;
  }

  void assertRefused(Command.Builder command, Reason reason) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> apply(command))
        .extracting(RefusedException::getReason)
        .isEqualTo(reason);
  }

  /** Children are named "c0", "c1" and so on. Each region has 10 sites. */
  Command.Builder createOpen(long round, int childCount, String... barredSites) {
    Open.Builder open = Open.newBuilder().addAllBarredSites(List.of(barredSites));
    if (tier == Tier.REGIONAL) {
      open.setRosterVersion(1);
    }
    for (int index = 0; index < childCount; index++) {
      open.addChildren(
          Child.newBuilder().setId("c" + index).setRosterSiteCount(tier == Tier.NATIONAL ? 10 : 1));
    }
    return Commands.forRound(round).setOpen(open);
  }

  void openWithSpec(long round, int childCount, int floor) {
    apply(createOpen(round, childCount));
    apply(Commands.createSpec(round, createSpec(floor)).toBuilder());
  }

  void recordAnswer(int childIndex, ChildAnswer.Builder request) {
    apply(Commands.forChild(getRound().getNumber(), "c" + childIndex).setAnswer(request));
  }

  void deliver(int childIndex, int siteCount) {
    long round = getRound().getNumber();
    Offer offer = createOffer(round, "c" + childIndex, siteCount, round * COST);
    apply(Commands.forChild(round, "c" + childIndex).setReserve(offer));
    apply(Commands.forChild(round, "c" + childIndex).setAccept(offer.getPayload()));
  }

  static ByteString createSpec(int floor) {
    return Spec.newBuilder().setFloor(floor).build().toByteString();
  }

  static Offer createOffer(long round, String content, int siteCount, long totalSpent) {
    Header header = Header.newBuilder().setCost(COST).setTotalSpent(totalSpent).build();
    Offer.Builder offer =
        Offer.newBuilder()
            .setRound(round)
            .setPayload(BlobRef.newBuilder().setHash(ByteString.copyFromUtf8(content)));
    for (int index = 0; index < siteCount; index++) {
      offer.addHeaders(Signed.newBuilder().setBody(header.toByteString()));
    }
    return offer.build();
  }
}
