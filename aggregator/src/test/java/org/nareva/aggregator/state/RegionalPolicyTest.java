package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.TestRoster.assertProposesRefusal;
import static org.nareva.aggregator.state.TestRoster.getProposals;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Schedule;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;

class RegionalPolicyTest {
  private static final ByteString SPEC = TestGroup.createSpec(8);
  private static Roster roster;

  private final TestGroup region = new TestGroup(Tier.REGIONAL);

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @Test
  void idleRegionWaitsForANationalRound() {
    assertThat(decideActions(RoundView.newBuilder())).isEmpty();
  }

  @Test
  void laterNationalRoundReplacesAllOtherWork() {
    region.openWithSpec(1, 9, 8);
    RoundView.Builder view = createView(Phase.PHASE_OPEN).setRound(3).addBarredSites("barred");

    assertThat(decideActions(view))
        .singleElement()
        .isInstanceOfSatisfying(
            Action.FetchModelAndOpen.class,
            fetch -> {
              assertThat(fetch.open().getRound()).isEqualTo(3);
              assertThat(fetch.open().getOpen().getBarredSitesList()).containsExactly("barred");
              assertThat(fetch.open().getOpen().getChildrenList())
                  .hasSize(10)
                  .allMatch(site -> site.getId().startsWith("region-0-site-"));
            });
  }

  @Test
  void viewOfAnEarlierRoundDoesNotEndTheCurrentOne() {
    region.openWithSpec(2, 9, 8);

    assertThat(decideActions(createView(Phase.PHASE_ENDED)))
        .containsExactly(new Action.Accumulate(2));
  }

  @Test
  void reportIsFinalOnceEverySiteHasAnsweredOrIsSilent() {
    openAndCheckIn(10, 8);
    region.checkIn(8, createDecline(Reason.BUDGET_EXHAUSTED));
    CheckInRequest.Builder expected =
        CheckInRequest.newBuilder().setRound(1).setSiteCount(8).setExhaustedSiteCount(1);

    assertThat(decideActions(createView(Phase.PHASE_OPEN)))
        .containsExactly(new Action.Report(expected.build()));
    assertThat(decideActions(createView(Phase.PHASE_OPEN), "c9"))
        .containsExactly(new Action.Report(expected.setAllAnswered(true).build()));
  }

  @Test
  void specIsWithheldUntilEightSitesHaveCheckedIn() {
    openAndCheckIn(9, 7);
    assertThat(decideActions(createView(Phase.PHASE_COLLECTING))).isEmpty();

    region.checkIn(7, CheckInRequest.newBuilder());

    assertThat(getProposals(decideActions(createView(Phase.PHASE_COLLECTING))))
        .containsExactly(Commands.createSpec(1, SPEC));
  }

  @Test
  void specIsNotOfferedAfterTheDeadline() {
    openAndCheckIn(9, 9);

    assertProposesRefusal(
        decideActions(createView(Phase.PHASE_DEADLINE_PASSED)), Reason.DEADLINE_MISSED);
  }

  @Test
  void roundIsRefusedOnceFewerThanEightSitesCanDeliver() {
    region.openWithSpec(1, 9, 8);
    region.checkIn(0, createDecline(Reason.PAYLOAD_LOST));
    RoundView.Builder view = createView(Phase.PHASE_COLLECTING);

    assertThat(getProposals(decideActions(view))).isEmpty();
    assertProposesRefusal(decideActions(view, "c1"), Reason.REGION_TOO_SMALL);
  }

  @Test
  void sealWaitsForAPendingSiteUntilItIsSilentOrTheDeadlinePasses() {
    deliverEightOfNine();
    RoundView.Builder collecting = createView(Phase.PHASE_COLLECTING);

    assertThat(decideActions(collecting))
        .containsExactly(new Action.Accumulate(1), new Action.ForwardShares(1));
    assertThat(getProposals(decideActions(collecting, "c8")))
        .containsExactly(Commands.createSeal(1));
    assertThat(getProposals(decideActions(createView(Phase.PHASE_DEADLINE_PASSED))))
        .containsExactly(Commands.createSeal(1));
  }

  @Test
  void acceptedSiteStillCountsWhenSilent() {
    deliverEightOfNine();

    assertThat(getProposals(decideActions(createView(Phase.PHASE_COLLECTING), "c0", "c1", "c8")))
        .containsExactly(Commands.createSeal(1));
  }

  @Test
  void unsealedRoundEndsWithTheNationalRound() {
    deliverEightOfNine();
    Refusal refusal = RefusedException.createRefusal(Reason.BELOW_FLOOR, "");

    assertProposesRefusal(decideActions(createView(Phase.PHASE_SEALED)), Reason.DEADLINE_MISSED);
    assertProposesRefusal(
        decideActions(createView(Phase.PHASE_ENDED).setRefusal(refusal)), Reason.BELOW_FLOOR);
  }

  @Test
  void sealedRoundIsDeliveredUntilConfirmedEvenAfterTheNationalSeal() {
    deliverEightOfNine();
    region.apply(Commands.createSeal(1).toBuilder());
    RoundView.Builder view = createView(Phase.PHASE_SEALED);
    assertThat(decideActions(view))
        .containsExactlyInAnyOrder(new Action.Accumulate(1), new Action.DeliverSummary(1));

    region.apply(Commands.forRound(1).setConfirmDelivery(Commands.MARKER));

    assertThat(decideActions(view)).isEmpty();
  }

  @Test
  void refusalIsReportedUntilTheNationalSeal() {
    region.openWithSpec(1, 9, 8);
    region.apply(Commands.createRefusal(1, Reason.REGION_TOO_SMALL, "").toBuilder());
    CheckInRequest expected =
        createDecline(Reason.REGION_TOO_SMALL).setRound(1).setAllAnswered(true).build();

    assertThat(decideActions(createView(Phase.PHASE_DEADLINE_PASSED)))
        .containsExactly(new Action.Report(expected));
    assertThat(decideActions(createView(Phase.PHASE_SEALED))).isEmpty();
  }

  private void openAndCheckIn(int siteCount, int checkedInCount) {
    region.apply(region.createOpen(1, siteCount));
    for (int index = 0; index < checkedInCount; index++) {
      region.checkIn(index, CheckInRequest.newBuilder());
    }
  }

  private void deliverEightOfNine() {
    region.openWithSpec(1, 9, 8);
    for (int index = 0; index < 8; index++) {
      region.deliver(index, 1);
    }
  }

  private Set<Action> decideActions(RoundView.Builder nationalView, String... silentSites) {
    return RegionalPolicy.decide(
        region.getRound(),
        new RegionalPolicy.Inputs(
            roster, "region-0", nationalView.build(), Liveness.fromAbsent(Set.of(silentSites))));
  }

  private static RoundView.Builder createView(Phase phase) {
    return RoundView.newBuilder().setRound(1).setPhase(phase).setSpec(SPEC);
  }

  private static CheckInRequest.Builder createDecline(Reason reason) {
    return CheckInRequest.newBuilder().setRefusal(RefusedException.createRefusal(reason, ""));
  }
}
