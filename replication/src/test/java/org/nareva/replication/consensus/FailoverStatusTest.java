package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.consensus.FailoverStatus.Role.ELIGIBLE;
import static org.nareva.replication.consensus.FailoverStatus.Role.LEADER;
import static org.nareva.replication.consensus.FailoverStatus.Role.STARTING;
import static org.nareva.replication.consensus.FailoverStatus.Role.VOTER;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class FailoverStatusTest {
  private static final FailoverStatus TIMED_OUT = createStatus(ELIGIBLE, 1000, 7, 0);

  private static FailoverStatus createStatus(
      FailoverStatus.Role role, long silenceMillis, long lastIndex, int missingPayloadCount) {
    return new FailoverStatus(
        role,
        Duration.ofMillis(silenceMillis),
        new LogPosition(2, TermIndex.valueOf(2, lastIndex)),
        missingPayloadCount);
  }

  private static List<String> findSuccessors(
      FailoverStatus a, FailoverStatus b, boolean leaderGone) {
    Map<String, FailoverStatus> statuses = Map.of("a", a, "b", FailoverStatus.decode(b.encode()));
    return statuses.keySet().stream()
        .filter(id -> FailoverStatus.isSuccessor(id, statuses, leaderGone, 2))
        .toList();
  }

  @Test
  void selectsOneSuccessorByLogThenPayloadsThenId() {
    assertThat(findSuccessors(createStatus(ELIGIBLE, 1000, 8, 5), TIMED_OUT, false))
        .containsExactly("a");
    assertThat(findSuccessors(TIMED_OUT, createStatus(ELIGIBLE, 1000, 7, 5), false))
        .containsExactly("a");
    assertThat(findSuccessors(TIMED_OUT, TIMED_OUT, false)).containsExactly("b");
  }

  @Test
  void missedHeartbeatSufficesOnlyIfLeaderIsGoneAndMajorityMissedIt() {
    FailoverStatus missed = createStatus(ELIGIBLE, 400, 7, 0);
    assertThat(findSuccessors(missed, missed, true)).containsExactly("b");
    assertThat(findSuccessors(missed, TIMED_OUT, false)).isEmpty();
    assertThat(findSuccessors(createStatus(ELIGIBLE, 200, 7, 0), TIMED_OUT, true)).isEmpty();
  }

  @Test
  void successorNeedsVotesOfMajority() {
    assertThat(findSuccessors(TIMED_OUT, createStatus(VOTER, 1000, 7, 0), true))
        .containsExactly("a");
    assertThat(findSuccessors(TIMED_OUT, createStatus(VOTER, 1000, 8, 0), true)).isEmpty();
    assertThat(findSuccessors(TIMED_OUT, createStatus(STARTING, 1000, 7, 0), true)).isEmpty();
  }

  @Test
  void answeringLeaderIsNotReplaced() {
    var statuses = Map.of("a", TIMED_OUT, "b", TIMED_OUT, "c", createStatus(LEADER, 9000, 7, 0));
    assertThat(FailoverStatus.isSuccessor("b", statuses, true, 2)).isFalse();
  }
}
