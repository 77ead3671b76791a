package org.nareva.replication.consensus;

import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The start-up fence's rules. Pure and immutable.
 *
 * <p>A replica cannot tell whether its disk is current, so it assumes that it has forgotten votes
 * and acknowledgements. The mark is an upper bound on both: it acts as if it had voted in every
 * term up to the mark's, and acknowledged every entry up to the mark's last entry.
 *
 * @param mark null until {@link FenceProber} has obtained one; until then, nothing is allowed
 */
record Fence(@Nullable LogPosition mark) {
  static final Fence CLOSED = new Fence(null);

  /**
   * Adds a new mark. Either mark is safe, so the lower entry is kept: the higher one may be
   * uncommitted and lost, or on a peer that never returns. The term never decreases.
   */
  Fence withMark(LogPosition next) {
    TermIndex entry =
        isAtOrAfterMark(next.lastEntry()) && mark != null ? mark.lastEntry() : next.lastEntry();
    return new Fence(new LogPosition(Math.max(getTerm(), next.term()), entry));
  }

  long getTerm() {
    return mark == null ? 0 : mark.term();
  }

  /** Returns whether a leader's heartbeat, entries or snapshot may be acknowledged. */
  boolean allowsLeader(long leaderTerm) {
    return mark != null && leaderTerm >= mark.term();
  }

  /** Returns whether this replica may vote for a candidate, which may be itself. */
  boolean allowsVote(RequestVoteRequestProto request) {
    if (mark == null) {
      return false;
    }
    // A pre-vote carries the candidate's current term, not the term that it will stand in.
    boolean isNewTerm = request.getPreVote() || request.getCandidateTerm() > mark.term();
    return isNewTerm && isAtOrAfterMark(TermIndex.valueOf(request.getCandidateLastEntry()));
  }

  /** Compares by term first, so a later leader's entry passes a mark whose entry was lost. */
  boolean isAtOrAfterMark(TermIndex entry) {
    return mark != null && entry.compareTo(mark.lastEntry()) >= 0;
  }
}
