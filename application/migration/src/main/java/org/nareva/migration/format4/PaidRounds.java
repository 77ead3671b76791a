package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.Child;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Round;
import org.nareva.migration.format4.v1.Spec;

/** The rules that keep sites from paying for rounds that cannot produce a served version. */
final class PaidRounds {
  /** From this many paid rounds in a row without a served version, the openings slow down. */
  static final int UNSERVED_ROUND_LIMIT = 3;

  private PaidRounds() {}

  /** Returns {@code after} with its count of paid rounds that produced no served version. */
  static GroupState updateCount(GroupState before, GroupState after) {
    int count = after.getUnservedPaidRounds();
    Round round = after.getRound();
    if (after.getRecovery().getWitnessed().getCount()
        > before.getRecovery().getWitnessed().getCount()) {
      count = 0;
    } else if (after.getFormatVersion() >= 3
        && Rounds.isInProgress(before.getRound())
        && round.hasRefusal()
        && round.getRefusal().getReason() != Reason.INTEGRITY_FAILURE // These have their own limit.
        && !round.getSpec().isEmpty()
        && !isUnpaidProbation(after)) {
      count++;
    }
    return count == after.getUnservedPaidRounds()
        ? after
        : after.toBuilder().setUnservedPaidRounds(count).build();
  }

  /** Returns whether the spec counts on sites on {@link Probation}, and no header was recorded. */
  private static boolean isUnpaidProbation(GroupState state) {
    Round round = state.getRound();
    Spec spec = Rounds.parseSpec(round);
    int countedSiteCount = Rounds.sumChildren(round, Child::getCheckedInSiteCount);
    return countedSiteCount < Math.min(spec.getCheckedIn(), spec.getFloor())
        && state.getHighestHeadersMap().values().stream()
            .noneMatch(header -> Rounds.parseHeader(header).getRound() == round.getNumber());
  }
}
