package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.consensus.FailoverStatus.Role.ELIGIBLE;
import static org.nareva.replication.consensus.FailoverStatus.Role.LEADER;
import static org.nareva.replication.consensus.FailoverStatus.Role.STARTING;
import static org.nareva.replication.consensus.FailoverStatus.Role.VOTER;

import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class FailoverStatusTest {
  private static final FailoverStatus TIMED_OUT = createStatus(ELIGIBLE, true, 7, 0);

  private static FailoverStatus createStatus(
      FailoverStatus.Role role, boolean isLeaderLost, long lastIndex, int missingPayloadCount) {
    return new FailoverStatus(
        role,
        isLeaderLost,
        new LogPosition(2, TermIndex.valueOf(2, lastIndex)),
        false,
        missingPayloadCount);
  }

  private static List<String> findSuccessors(FailoverStatus a, FailoverStatus b) {
    Map<String, FailoverStatus> statuses = Map.of("a", a, "b", FailoverStatus.decode(b.encode()));
    return statuses.keySet().stream()
        .filter(id -> FailoverStatus.isSuccessor(id, statuses, 2))
        .toList();
  }

  @Test
  void selectsOneSuccessorByLogThenPayloadsThenId() {
    assertThat(findSuccessors(createStatus(ELIGIBLE, true, 8, 5), TIMED_OUT)).containsExactly("a");
    assertThat(findSuccessors(TIMED_OUT, createStatus(ELIGIBLE, true, 7, 5))).containsExactly("a");
    assertThat(findSuccessors(TIMED_OUT, TIMED_OUT)).containsExactly("b");
  }

  @Test
  void slowReplicaSucceedsOnlyWithTheLongerLog() {
    var slow = new FailoverStatus(ELIGIBLE, true, TIMED_OUT.position(), true, 0);
    assertThat(findSuccessors(createStatus(ELIGIBLE, true, 7, 5), slow)).containsExactly("a");
    assertThat(findSuccessors(createStatus(ELIGIBLE, true, 6, 0), slow)).containsExactly("b");
  }

  @Test
  void majorityMustHaveLostTheLeader() {
    FailoverStatus following = createStatus(ELIGIBLE, false, 7, 0);
    assertThat(findSuccessors(following, TIMED_OUT)).isEmpty();
    assertThat(findSuccessors(TIMED_OUT, following)).isEmpty();
  }

  @Test
  void successorNeedsVotesOfMajority() {
    assertThat(findSuccessors(TIMED_OUT, createStatus(VOTER, true, 7, 0))).containsExactly("a");
    assertThat(findSuccessors(TIMED_OUT, createStatus(VOTER, true, 8, 0))).isEmpty();
    assertThat(findSuccessors(TIMED_OUT, createStatus(STARTING, true, 7, 0))).isEmpty();
  }

  @Test
  void peerInALaterTermIsNotOpposed() {
    var later =
        new FailoverStatus(VOTER, true, new LogPosition(3, TermIndex.valueOf(2, 7)), false, 0);
    assertThat(findSuccessors(TIMED_OUT, later)).isEmpty();
  }

  @Test
  void answeringLeaderIsNotReplaced() {
    var statuses = Map.of("a", TIMED_OUT, "b", TIMED_OUT, "c", createStatus(LEADER, true, 7, 0));
    assertThat(FailoverStatus.isSuccessor("b", statuses, 2)).isFalse();
  }
}
