package org.nareva.aggregator.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;

class StealTransferPolicyTest {
  private static final Child WAITING = Child.getDefaultInstance();
  private static final Child UPLOADING =
      Child.newBuilder().setOffer(Offer.getDefaultInstance()).build();
  private static final Child ACCEPTED = UPLOADING.toBuilder().setAccepted(true).build();

  private final StealTransferPolicy policy = new StealTransferPolicy();

  @Test
  void allowsATransferBeforeTheUploadsAndDuringLongOnes() {
    assertThat(allowsTransfer(1, WAITING, 0)).isTrue();
    assertThat(allowsTransfer(1, UPLOADING, 100)).isFalse();
    assertThat(allowsTransfer(1, UPLOADING, 119)).isFalse();
    assertThat(allowsTransfer(1, UPLOADING, 120)).isTrue();
  }

  @Test
  void keepsALeaderThatHasAcceptedAPayload() {
    assertThat(allowsTransfer(1, UPLOADING, 0)).isFalse();
    assertThat(allowsTransfer(1, ACCEPTED, 100)).isFalse();
  }

  @Test
  void timesEachRoundsUploadsSeparately() {
    assertThat(allowsTransfer(1, UPLOADING, 0)).isFalse();
    assertThat(allowsTransfer(2, UPLOADING, 100)).isFalse();
    assertThat(allowsTransfer(2, UPLOADING, 120)).isTrue();
  }

  private boolean allowsTransfer(long number, Child child, long seconds) {
    Round round =
        Round.newBuilder()
            .setNumber(number)
            .setPhase(Phase.PHASE_COLLECTING)
            .addChildren(WAITING)
            .addChildren(child)
            .build();
    return policy.allowsTransfer(round, SECONDS.toNanos(seconds));
  }
}
