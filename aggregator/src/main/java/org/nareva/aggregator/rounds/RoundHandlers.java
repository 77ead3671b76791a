package org.nareva.aggregator.rounds;

import java.time.Duration;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.CheckInReply;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.PollRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;

/** Answers the calls by which a child follows and joins rounds. */
public final class RoundHandlers {
  private static final int MAX_POLL_MILLIS = 1000;

  /** Bounds what a child can write to the log and to operators' screens. */
  private static final int MAX_CHECK_IN_SIZE = 4096;

  private final LocalReplica replica;
  private final Authorizer authorizer;
  private final TierRole role;

  public RoundHandlers(LocalReplica replica, Authorizer authorizer, TierRole role) {
    this.role = role;
    this.replica = replica;
    this.authorizer = authorizer;
  }

  public void bindMethods(MethodBinder binder) {
    binder.bindUnary(AggregatorGrpc.getPollMethod(), this::poll);
    binder.bindUnary(AggregatorGrpc.getCheckInMethod(), this::checkIn);
  }

  private RoundView poll(PollRequest request) throws InterruptedException {
    authorizer.requireChildAtLeader();
    Signal.Subscription change = replica.applied.viewChanged.subscribe();
    if (isKnown(replica.getRound(), request)) {
      change.await(Duration.ofMillis(Math.clamp(request.getWaitMillis(), 0, MAX_POLL_MILLIS)));
      replica.requireLeader();
    }
    Round round = replica.getRound();
    RoundView.Builder view = Rounds.createView(round).toBuilder();
    if (isKnown(round, request)) {
      return view.clearSpec().clearBaseVersion().build();
    }
    return (role.mayOfferSpec(round) ? view : view.clearSpec()).build();
  }

  private CheckInReply checkIn(CheckInRequest request) throws InterruptedException {
    String childId = authorizer.requireChildAtLeader();
    if (request.getSerializedSize() > MAX_CHECK_IN_SIZE) {
      throw new RefusedException(
          Reason.MALFORMED, "check-in exceeds " + MAX_CHECK_IN_SIZE + " bytes");
    }
    // Committing even a repeated check-in makes the read of the highest header linearizable.
    replica.commit(Commands.forChild(request.getRound(), childId).setCheckIn(request).build());
    Signed highest = replica.getState().getHighestHeadersMap().get(childId);
    return highest == null
        ? CheckInReply.getDefaultInstance()
        : CheckInReply.newBuilder().setHighestHeader(highest).build();
  }

  private boolean isKnown(Round round, PollRequest request) {
    return round.getNumber() == request.getKnownRound()
        && (round.getPhase() == request.getKnownPhase()
            || (round.getPhase() == Phase.PHASE_COLLECTING
                && request.getKnownPhase() == Phase.PHASE_OPEN
                && !role.mayOfferSpec(round)));
  }
}
