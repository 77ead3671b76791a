package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.SiteHeaders;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;

/**
 * Both tiers are in round 2, and have the headers of c0 and c1 for it. Site c2 asks for its spend.
 */
class LostReceiptsTest {
  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final TestGroup region = new TestGroup(Tier.REGIONAL);

  @BeforeEach
  void recordSecondRound() {
    for (TestGroup group : List.of(national, region)) {
      group.openWithSpec(2, 3, 8);
      recordHeaders(group, 2);
    }
  }

  @Test
  void receiptsThatBothTiersLackPutTheirRoundsInDoubt() {
    reportReceipts(5, 5);

    assertThat(listReusedRounds("c2")).containsExactly("3-5");
    assertThat(listReusedRounds("enrolled-later")).isEmpty();
  }

  @Test
  void interruptedRoundIsInDoubtOnlyAfterAnUnknownReceipt() {
    national.state = SpendTransitions.recordInterruption(national.state);
    reportReceipts(2, 2);
    assertThat(listReusedRounds("c2")).isEmpty();

    reportReceipts(3, 2);
    assertThat(listReusedRounds("c2")).containsExactly("2-3");
  }

  @Test
  void lossOfTheRegionAloneIsNoDoubt() {
    recordHeaders(national, 5);

    reportReceipts(5, 5);

    assertThat(region.state.getLostRoundsList()).isEmpty();
  }

  @Test
  void lossThatTheNationalTierKnowsReusesNoRound() {
    national.state = SpendTransitions.recordForgottenRounds(national.state, 3, 5);

    reportReceipts(5, 5);

    assertThat(region.state.getLostRoundsList()).isEmpty();
  }

  @Test
  void oneSiteCannotPutFutureRoundsInDoubt() {
    reportReceipts(Long.MAX_VALUE, 2);

    assertThat(listReusedRounds("c2")).containsExactly("3-3");
  }

  private static void recordHeaders(TestGroup group, long round) {
    Signed header =
        Signed.newBuilder()
            .setBody(Header.newBuilder().setRound(round).build().toByteString())
            .build();
    group.state =
        group.state.toBuilder()
            .mergeHighestHeaders(SiteHeaders.newBuilder().putBySite("c0", header).build())
            .mergeHighestHeaders(SiteHeaders.newBuilder().putBySite("c1", header).build())
            .build();
  }

  private void reportReceipts(long... rounds) {
    Map<String, ChildReport> reports = new HashMap<>();
    for (int index = 0; index < rounds.length; index++) {
      reports.put("c" + index, ChildReport.newBuilder().setDeliveredRound(rounds[index]).build());
    }
    for (Action action :
        LostReceipts.decideActions(region.state, new Liveness(reports, Set.of(), Set.of()))) {
      var check = (Action.CheckReceipts) action;
      LostReceipts.createCommand(
              region.state,
              check.round(),
              Maps.toMap(check.siteIds(), this::createNationalRecord),
              List.of("c0", "c1", "c2"))
          .ifPresent(command -> region.apply(command.toBuilder()));
    }
  }

  private SpendRecord createNationalRecord(String siteId) {
    return SpendRecords.createNational(national.state, siteId, _ -> TestGroup.COST);
  }

  private List<String> listReusedRounds(String siteId) {
    return SpendRecords.mergeRegional(region.state, siteId, createNationalRecord(siteId))
        .getUnrecordedList()
        .stream()
        .filter(rounds -> rounds.getMayBeReused() && !rounds.getIsInterrupted())
        .map(rounds -> rounds.getFirstRound() + "-" + rounds.getLastRound())
        .toList();
  }
}
