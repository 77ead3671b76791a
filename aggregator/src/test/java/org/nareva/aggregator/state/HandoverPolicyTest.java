package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.HandoverPolicy.isBetterLeader;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.protocol.v1.Reachability;

class HandoverPolicyTest {
  private static final int CHILD_COUNT = 12;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "cut off from upstream, false, 12, true, 0, true",
    "upstream is down, false, 12, false, 0, false",
    "cut off from children, true, 0, true, 12, true",
    "cut off from most children, true, 3, true, 9, true",
    "children are down, true, 0, true, 0, false",
    "most children are down, true, 0, true, 6, false",
    "overload, true, 4, true, 9, false",
    "cut off from children while upstream is down, false, 0, false, 12, true",
    "the peer lacks upstream instead, true, 0, false, 12, false"
  })
  void prefersPeerOnlyIfThatHelps(
      String description,
      boolean leaderReachesUpstream,
      int leaderChildCount,
      boolean peerReachesUpstream,
      int peerChildCount,
      boolean expected) {
    Reachability leader = createReachability(leaderReachesUpstream, leaderChildCount);
    Reachability peer = createReachability(peerReachesUpstream, peerChildCount);

    assertThat(isBetterLeader(peer, leader, CHILD_COUNT)).as(description).isEqualTo(expected);
    if (expected) {
      assertThat(isBetterLeader(/* peer= */ leader, /* leader= */ peer, CHILD_COUNT)).isFalse();
    }
  }

  private static Reachability createReachability(boolean reachesUpstream, int childCount) {
    return Reachability.newBuilder()
        .setReachesUpstream(reachesUpstream)
        .setHeardChildCount(childCount)
        .build();
  }
}
