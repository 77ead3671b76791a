package org.nareva.aggregator.state;

import java.util.OptionalLong;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryState;

/** Which of a group's versions are served. */
public final class ServedVersions {
  private ServedVersions() {}

  /** Returns the number of versions that a replica of {@code tier} knows to be served. */
  public static long getCount(Tier tier, GroupState state) {
    return tier == Tier.NATIONAL
        ? state.getRecovery().getServed().getCount()
        : state.getCopies().getServedCount();
  }

  public static boolean isServed(GroupState state, long number) {
    return number < state.getRecovery().getServed().getCount();
  }

  /**
   * Returns whether the group may work on another version. It need not wait for the latest one to
   * be served, but sites must not keep paying for versions that cannot be.
   */
  public static boolean mayExtendChain(GroupState state) {
    return isServed(state, Chains.countVersions(state) - 2L);
  }

  /** Returns the newest served version, unless a recovery has added a later one. */
  public static OptionalLong findLatest(GroupState state) {
    RecoveryState recovery = state.getRecovery();
    long count = recovery.getServed().getCount();
    return count > 0 && count >= recovery.getAdoptedCount() && !recovery.getInProgress()
        ? OptionalLong.of(count - 1)
        : OptionalLong.empty();
  }
}
