package org.nareva.replication.consensus;

import java.io.IOException;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer.Division;

/**
 * Two changes of role that Ratis 3.3.1 keeps private. Its public calls raise a term only by one,
 * and force an election only if the last entry is of the current term.
 */
final class RatisRoles {
  private RatisRoles() {}

  /** Makes {@code division} a follower in {@code term}, if that is above its own. */
  static boolean raiseTerm(Division division, long term) throws IOException {
    synchronized (division) {
      if (division.getInfo().getCurrentTerm() >= term) {
        return false;
      }
      Class<?>[] types = {long.class, boolean.class, Object.class};
      invoke(division, "changeToFollowerAndPersistMetadata", types, term, false, "a new epoch");
      return true;
    }
  }

  /** Starts an election without a pre-vote, if {@code division} is a follower in {@code term}. */
  static boolean startElection(Division division, long term) throws IOException {
    synchronized (division) {
      if (!division.getInfo().isFollower() || division.getInfo().getCurrentTerm() != term) {
        return false;
      }
      invoke(division, "changeToCandidate", new Class<?>[] {boolean.class}, true);
      return true;
    }
  }

  private static void invoke(Division division, String name, Class<?>[] types, Object... arguments)
      throws IOException {
    try {
      Method method = division.getClass().getDeclaredMethod(name, types);
      method.setAccessible(true);
      method.invoke(division, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IOException(name + " failed", e);
    }
  }
}
