package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.state.GrantPolicy.Decision;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundDirective;

/** A region of exactly 8 sites, in which c0 asks for a grant. */
class GrantPolicyTest {
  private final TestGroup region = new TestGroup(Tier.REGIONAL);
  private final Map<String, ChildReport> reports = new HashMap<>();
  private final Map<String, Duration> contactAges = new HashMap<>();
  private Duration lease = GrantPolicy.MAX_EVIDENCE_AGE;
  private Duration otherGrantAge = Duration.ofDays(1);
  private Duration commitAge = Duration.ZERO;
  private boolean hasBlockedDisk;

  @BeforeEach
  void openRound() {
    region.openWithSpec(region.getRound().getNumber() + 1, 8, 8);
    for (Child site : region.getRound().getChildrenList()) {
      reports.put(site.getId(), ChildReport.getDefaultInstance());
      contactAges.put(site.getId(), Duration.ZERO);
    }
  }

  @Test
  void leaseExpiresWithTheLeadersLastConfirmationByAMajority() {
    RoundDirective directive = RoundDirective.newBuilder().setLeaseMillis(1500).build();

    assertThat(GrantPolicy.limitLease(directive, Duration.ofMillis(200))).isEqualTo(directive);
    assertThat(GrantPolicy.limitLease(directive, Duration.ofSeconds(1)).getLeaseMillis())
        .isEqualTo(800);
    RoundDirective expired = GrantPolicy.limitLease(directive, Duration.ofMillis(1800));
    assertThat(expired.getLeaseMillis()).isZero();
    assertThat(expired.getDenial()).contains("peers");
  }

  @Test
  void grantEndsWithTheLeaseOrTheEighthSitesEvidence() {
    lease = Duration.ofMillis(900);
    assertThat(obtainGrant()).isEqualTo(lease);

    contactAges.put("c7", Duration.ofMillis(1500));
    assertThat(obtainGrant()).isEqualTo(Duration.ofMillis(300));

    contactAges.put("c7", GrantPolicy.MAX_EVIDENCE_AGE);
    assertDenied();
  }

  @Test
  void firstGrantNeedsItsOwnCommitAndARenewalAnyRecentOne() {
    Command command = Commands.createGrant(region.getRound().getChildren(0), createRequest(1));
    assertThat(decideGrant()).isEqualTo(new Decision.Uncommitted(command, /* isRenewal= */ false));

    region.apply(command.toBuilder());
    commitAge = Duration.ofMillis(1500);
    assertThat(decideGrant()).isEqualTo(new Decision.Granted(Duration.ofMillis(300)));

    commitAge = GrantPolicy.MAX_EVIDENCE_AGE;
    assertThat(decideGrant())
        .isInstanceOfSatisfying(
            Decision.Uncommitted.class, decision -> assertThat(decision.isRenewal()).isTrue());
  }

  @Test
  void renewalNeverShortensAGrantButARefusalEndsIt() {
    Grant first = Grant.newBuilder().setRound(1).setValidityMillis(1500).build();
    Grant.Builder renewal = Grant.newBuilder().setRound(1).setReportSentAtNanos(250_000_000);

    assertThat(GrantPolicy.keepLongerGrant(first, renewal.setValidityMillis(1249).build()))
        .isEqualTo(first);
    assertThat(GrantPolicy.keepLongerGrant(first, renewal.setValidityMillis(1251).build()))
        .isEqualTo(renewal.build());
    renewal.clearValidityMillis().getRefusalBuilder().setReason(Reason.ROUND_NOT_READY);
    assertThat(GrantPolicy.keepLongerGrant(first, renewal.build())).isEqualTo(renewal.build());
  }

  @Test
  void acceptedSiteCountsWithoutContact() {
    region.deliver(7, 1);
    reports.remove("c7");
    contactAges.remove("c7");

    assertThat(obtainGrant()).isPositive();
  }

  @Test
  void declineCountsBeforeItIsCommitted() {
    reports.put("c7", ChildReport.newBuilder().setFinishedRound(1).build());

    assertDenied();
  }

  @Test
  void expiredLeaseGivesNoGrant() {
    lease = Duration.ZERO;

    assertDenied();
  }

  @Test
  void blockedDiskGivesNoGrant() {
    hasBlockedDisk = true;

    assertDenied();
  }

  @Test
  void closedListGivesNoGrant() {
    region.apply(Commands.createSeal(1).toBuilder());

    assertRefused(Reason.ROUND_CLOSED);
  }

  @Test
  void onlyOneOfTwoConcurrentProcessesBecomesTheGrantee() {
    Child site = region.getRound().getChildren(0);
    region.apply(Commands.createGrant(site, createRequest(1)).toBuilder());

    region.assertRefused(
        Commands.createGrant(site, createRequest(2)).toBuilder(), Reason.ROUND_NOT_READY);
  }

  @Test
  void restartedProcessGetsAnUnusedGrantOnceItHasLongExpired() {
    otherGrantAge = GrantPolicy.MAX_EVIDENCE_AGE;
    assertDenied();

    otherGrantAge = Duration.ofSeconds(4);
    assertThat(obtainGrant()).isPositive();

    region.deliver(0, 1);
    assertRefused(Reason.CONFLICTING_HEADER);
  }

  @Test
  void afterAWastedRoundEightSitesMustHaveTheirPayloads() {
    wasteRound();
    openRound();
    reports.replaceAll(
        (id, report) -> report.toBuilder().setBuiltRound(id.equals("c7") ? 1 : 2).build());
    assertDenied();

    reports.put("c7", ChildReport.newBuilder().setBuiltRound(2).build());

    assertThat(obtainGrant()).isPositive();
  }

  @Test
  void secondWastedRoundAndEachLaterOneRequireATrial() {
    wasteRound();
    assertThat(RegionalPolicy.findDueTrial(region.getRound(), 0)).isEmpty();
    openRound();
    wasteRound();
    assertThat(RegionalPolicy.findDueTrial(region.getRound(), 0)).isPresent();
    assertThat(RegionalPolicy.findDueTrial(region.getRound(), 2)).isEmpty();

    openRound();
    wasteRound();

    assertThat(RegionalPolicy.findDueTrial(region.getRound(), 2)).isPresent();
  }

  @Test
  void unpaidRoundKeepsTheCountAndADeliveredOneClearsIt() {
    wasteRound();
    openRound();
    region.apply(Commands.createSeal(2).toBuilder());
    openRound();
    assertThat(region.getRound().getWastedRounds().getCount()).isOne();

    IntStream.range(0, 8).forEach(index -> region.deliver(index, 1));
    region.apply(Commands.createSeal(3).toBuilder());
    region.apply(Commands.forRound(3).setConfirmDelivery(Commands.MARKER));

    assertThat(PaidRounds.getWastedRounds(region.getRound()).getCount()).isZero();
  }

  private void wasteRound() {
    region.apply(
        Commands.createGrant(region.getRound().getChildren(0), createRequest(1)).toBuilder());
    region.apply(Commands.createSeal(region.getRound().getNumber()).toBuilder());
  }

  private GrantRequest createRequest(long processId) {
    return GrantRequest.newBuilder()
        .setRound(region.getRound().getNumber())
        .setProcessId(processId)
        .build();
  }

  private void assertRefused(Reason expected) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(this::decideGrant)
        .extracting(RefusedException::getReason)
        .isEqualTo(expected);
  }

  private void assertDenied() {
    assertThat(decideGrant()).isInstanceOf(Decision.Denied.class);
  }

  /** Commits the grant if that is missing, and returns its validity. */
  private Duration obtainGrant() {
    if (decideGrant() instanceof Decision.Uncommitted uncommitted) {
      region.apply(uncommitted.command().toBuilder());
    }
    return ((Decision.Granted) decideGrant()).validity();
  }

  private Decision decideGrant() {
    var liveness = new Liveness(reports, Set.of(), Set.of());
    var inputs =
        new GrantPolicy.Inputs(lease, "", hasBlockedDisk, liveness, contactAges, commitAge);
    return new GrantPolicy(region.getRound(), inputs)
        .decideGrant("c0", createRequest(1), otherGrantAge);
  }
}
