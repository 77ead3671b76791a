package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class FenceTest {
  private static final Fence FENCE = Fence.CLOSED.withMark(createPosition(5, 4, 10));

  @Test
  void allowsNothingWithoutMark() {
    assertThat(Fence.CLOSED.allowsLeader(99)).isFalse();
    assertThat(Fence.CLOSED.allowsVote(createVote(false, 99, 99, 99))).isFalse();
    assertThat(Fence.CLOSED.allowsVote(createVote(true, 99, 99, 99))).isFalse();
    assertThat(Fence.CLOSED.isAtOrAfterMark(TermIndex.valueOf(99, 99))).isFalse();
  }

  @Test
  void rejectsLeadersBelowMarkTerm() {
    assertThat(FENCE.allowsLeader(4)).isFalse();
    assertThat(FENCE.allowsLeader(5)).isTrue();
  }

  @Test
  void rejectsVotesButNotPreVotesUpToMarkTerm() {
    assertThat(FENCE.allowsVote(createVote(false, 5, 4, 10))).isFalse();
    assertThat(FENCE.allowsVote(createVote(false, 6, 4, 10))).isTrue();
    assertThat(FENCE.allowsVote(createVote(true, 5, 4, 10))).isTrue();
  }

  @Test
  void rejectsCandidatesBehindMarkEntry() {
    assertThat(FENCE.allowsVote(createVote(false, 6, 4, 9))).isFalse();
    assertThat(FENCE.allowsVote(createVote(true, 6, 4, 9))).isFalse();
    assertThat(FENCE.allowsVote(createVote(false, 6, 3, 11))).isFalse();
    assertThat(FENCE.allowsVote(createVote(false, 6, 5, 2))).isTrue();
  }

  @Test
  void newMarkNeverRaisesEntryOrLowersTerm() {
    assertThat(FENCE.withMark(createPosition(6, 6, 20)).mark()).isEqualTo(createPosition(6, 4, 10));
    assertThat(FENCE.withMark(createPosition(3, 3, 7)).mark()).isEqualTo(createPosition(5, 3, 7));
  }

  @Test
  void probeNeedsEveryPeerInTwoPasses() {
    FenceProbe probe = new FenceProbe(List.of("a", "b"));
    probe.recordAnswer("a", createAnswer(1, createPosition(7, 2, 3)));
    assertThat(probe.isPassComplete()).isFalse();
    assertThat(probe.getUnansweredPeers()).containsExactly("b");
    probe.recordAnswer("b", createAnswer(2, createPosition(3, 3, 1)));
    assertThat(probe.finishPass()).isEmpty();
    assertThat(runPass(probe, 1, 2)).contains(createPosition(7, 3, 1));
  }

  @Test
  void probeRepeatsWhilePeersRestart() {
    FenceProbe probe = new FenceProbe(List.of("a", "b"));
    assertThat(runPass(probe, 1, 2)).isEmpty();
    assertThat(runPass(probe, 1, 3)).isEmpty();
    assertThat(runPass(probe, 4, 3)).isEmpty();
    assertThat(runPass(probe, 4, 3)).isPresent();
  }

  @Test
  void probeRepeatsAfterElectionBetweenTwoAnswers() {
    FenceProbe probe = new FenceProbe(List.of("candidate", "voter"));
    for (long voterTerm = 1; voterTerm <= 2; voterTerm++) {
      probe.recordAnswer("candidate", createAnswer(1, createPosition(1, 1, 9)));
      probe.recordAnswer("voter", createAnswer(2, createPosition(voterTerm, 1, 9)));
      assertThat(probe.finishPass()).isEmpty();
    }
  }

  private static Optional<LogPosition> runPass(FenceProbe probe, long firstId, long secondId) {
    probe.recordAnswer("a", createAnswer(firstId, LogPosition.EMPTY));
    probe.recordAnswer("b", createAnswer(secondId, LogPosition.EMPTY));
    return probe.finishPass().map(reports -> new HistoryCheck(reports, 2).computeMark("self"));
  }

  private static FenceProbe.ChildAnswer createAnswer(long startId, LogPosition position) {
    return new FenceProbe.ChildAnswer(
        startId, new HistoryCheck.Report(position, null, new LogHistory()));
  }

  private static LogPosition createPosition(long term, long entryTerm, long entryIndex) {
    return new LogPosition(term, TermIndex.valueOf(entryTerm, entryIndex));
  }

  private static RequestVoteRequestProto createVote(
      boolean preVote, long term, long entryTerm, long entryIndex) {
    return RequestVoteRequestProto.newBuilder()
        .setPreVote(preVote)
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndex.valueOf(entryTerm, entryIndex).toProto())
        .build();
  }
}
