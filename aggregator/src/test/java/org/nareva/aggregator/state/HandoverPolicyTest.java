package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.protocol.v1.Reachability;

class HandoverPolicyTest {
  @ParameterizedTest
  @CsvSource({
    // The peer's upstream, witnesses and blocked children; the leader's upstream and witnesses.
    "true, true, false, true, true, false",
    "false, false, false, false, false, false",
    "true, false, false, true, false, false",
    "true, false, false, false, true, true",
    "false, true, true, true, false, false",
    "true, true, false, true, false, true",
    "true, false, true, true, true, false",
    "false, true, true, false, true, true",
    "true, true, true, true, true, true"
  })
  void comparesUpstreamThenWitnessesThenChildren(
      boolean peerUpstream,
      boolean peerWitnesses,
      boolean blockedChildren,
      boolean leaderUpstream,
      boolean leaderWitnesses,
      boolean expected) {
    Reachability peer =
        createReachability(peerUpstream, peerWitnesses)
            .setHasBlockedChildren(blockedChildren)
            .build();
    Reachability leader = createReachability(leaderUpstream, leaderWitnesses).build();

    assertThat(HandoverPolicy.isBetterLeader(peer, leader)).isEqualTo(expected);
    if (expected) {
      assertThat(HandoverPolicy.isBetterLeader(/* peer= */ leader, /* leader= */ peer)).isFalse();
    }
  }

  private static Reachability.Builder createReachability(boolean upstream, boolean witnesses) {
    return Reachability.newBuilder().setReachesUpstream(upstream).setReachesWitnesses(witnesses);
  }
}
