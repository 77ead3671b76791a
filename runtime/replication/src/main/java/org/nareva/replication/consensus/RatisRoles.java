package org.nareva.replication.consensus;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.util.LifeCycle;

/**
 * Operations that Ratis 3.3.1 keeps private. Its public calls raise a term only by one, force an
 * election only if the last entry is of the current term, and change the voters in any term.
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

  /** Starts a change to the voters {@code ids}, in {@code term} or not at all. */
  @SuppressWarnings("unchecked")
  static Future<RaftClientReply> startConfigurationChange(
      Division division, long term, Set<String> ids) throws IOException {
    var request =
        new SetConfigurationRequest(
            ClientId.randomId(),
            division.getId(),
            division.getMemberId().getGroupId(),
            CallId.getAndIncrement(),
            RaftSettings.createPeers(ids));
    synchronized (division) {
      if (division.getInfo().getCurrentTerm() != term) {
        throw new IOException("term " + term + " has ended");
      }
      Class<?>[] types = {SetConfigurationRequest.class};
      return (Future<RaftClientReply>) invoke(division, "setConfigurationAsync", types, request);
    }
  }

  /**
   * Enters {@code term} with a vote for {@code candidateId}, if {@code isLogCurrent} then holds.
   */
  static boolean voteInNewTerm(
      Division division, long term, RaftPeerId candidateId, BooleanSupplier isLogCurrent)
      throws IOException {
    synchronized (division) {
      if (!raiseTerm(division, term) || !isLogCurrent.getAsBoolean()) {
        return false;
      }
      Object state = invoke(division, "getState", new Class<?>[0]);
      invoke(state, "grantVote", new Class<?>[] {RaftPeerId.class}, candidateId);
      invoke(state, "persistMetadata", new Class<?>[0]);
      return true;
    }
  }

  /** Ratis refuses to vote after a start outside its configuration, although a peer may need it. */
  static void startAsFollower(Division division) throws IOException {
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
      invoke(division, "startAsPeer", new Class<?>[] {RaftPeerRole.class}, RaftPeerRole.FOLLOWER);
    }
  }

  /** Restarts the election timer. Ratis shuts down a candidate outside its configuration. */
  static void postponeElection(Division division) throws IOException {
    try {
      Class<?> type = Class.forName("org.apache.ratis.server.impl.FollowerState$UpdateType");
      Object vote =
          Stream.of(type.getEnumConstants())
              .filter(constant -> constant.toString().equals("REQUEST_VOTE"))
              .findAny()
              .orElseThrow();
      invoke(division, "updateLastRpcTime", new Class<?>[] {type}, vote);
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  private static Object invoke(Object target, String name, Class<?>[] types, Object... arguments)
      throws IOException {
    try {
      Method method = target.getClass().getDeclaredMethod(name, types);
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IOException(name + " failed: " + Objects.requireNonNullElse(e.getCause(), e), e);
    }
  }
}
