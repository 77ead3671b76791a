package org.nareva.aggregator.recovery;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.ContinuityRule;
import org.nareva.config.Member;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ConfirmedTerm;
import org.nareva.protocol.v1.ConfirmedTermRequest;
import org.nareva.protocol.v1.ContinuityGrpc;
import org.nareva.transport.Callers;

/** Confirms each Raft term of a replica from its peers, and answers their probes. */
public final class ContinuityProbe extends ContinuityGrpc.ContinuityImplBase
    implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Keeps the connections open, so that a failover needs no handshake. */
  private static final Duration IDLE_PROBE_INTERVAL = Duration.ofMinutes(1);

  private final LocalReplica replica;
  private final TermConfirmation confirmation;
  private final List<ManagedChannel> peers;
  private final Thread thread;

  public ContinuityProbe(LocalReplica replica, TermConfirmation confirmation) {
    this.replica = replica;
    this.confirmation = confirmation;
    peers = List.copyOf(replica.openPeerChannels().values());
    thread = Thread.ofVirtual().name("continuity").start(this::runProbes);
  }

  @Override
  public void getConfirmedTerm(
      ConfirmedTermRequest request, StreamObserver<ConfirmedTerm> response) {
    Member self = replica.config.getSelf();
    Callers.require(caller -> caller.role() == self.role() && caller.group().equals(self.group()));
    response.onNext(
        ConfirmedTerm.newBuilder()
            .setTerm(confirmation.getConfirmedTerm())
            .setHasLostData(replica.dataLossMarker.isPresent())
            .build());
    response.onCompleted();
  }

  @Override
  public void close() {
    thread.interrupt();
    peers.forEach(ManagedChannel::shutdownNow);
  }

  private void runProbes() {
    try {
      while (true) {
        replica.applied.stateChanged.waitUntil(this::hasUnconfirmedTerm, IDLE_PROBE_INTERVAL);
        if (!hasUnconfirmedTerm()) {
          var _ = startCalls();
        } else if (!tryConfirmTerm(replica.group.getTerm())) {
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private boolean hasUnconfirmedTerm() {
    return replica.group.isReady() && replica.group.getTerm() > confirmation.getConfirmedTerm();
  }

  private boolean tryConfirmTerm(long term) throws InterruptedException {
    BlockingQueue<Optional<ConfirmedTerm>> replies = startCalls();
    int majorityCount = (peers.size() + 1) / 2 + 1;
    int lostCount = 0;
    int intactCount = 0;
    List<Long> confirmedTerms = new ArrayList<>(List.of(confirmation.getConfirmedTerm()));
    while (!ContinuityRule.confirmsTerm(term, peers.size() + 1, confirmedTerms)) {
      if (confirmedTerms.size() > peers.size()) {
        confirmation.recordFailedProbe(
            term, lostCount >= majorityCount, intactCount >= majorityCount);
        return false;
      }
      Optional<ConfirmedTerm> reply = replies.take();
      confirmedTerms.add(reply.map(ConfirmedTerm::getTerm).orElse(0L));
      if (reply.isPresent() && reply.get().getHasLostData()) {
        lostCount++;
      } else if (reply.isPresent()) {
        intactCount++;
      }
    }
    try {
      // A leader has applied every earlier commit.
      if (!replica.group.isLeader()) {
        replica.readLinearizable();
      }
    } catch (RefusedException _) {
      return false;
    }
    if (replica.group.getTerm() == term) {
      replica.dataLossMarker.deleteMarker();
      confirmation.confirmTerm(term);
    }
    return true;
  }

  /** Returns a queue that receives one result for each peer, which is empty if its call failed. */
  private BlockingQueue<Optional<ConfirmedTerm>> startCalls() {
    BlockingQueue<Optional<ConfirmedTerm>> replies = new LinkedBlockingQueue<>();
    peers.forEach(peer -> Thread.startVirtualThread(() -> replies.add(fetchConfirmedTerm(peer))));
    return replies;
  }

  private static Optional<ConfirmedTerm> fetchConfirmedTerm(ManagedChannel peer) {
    try {
      return Optional.of(
          ContinuityGrpc.newBlockingStub(peer)
              .withDeadlineAfter(CALL_TIMEOUT)
              .getConfirmedTerm(ConfirmedTermRequest.getDefaultInstance()));
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    }
  }
}
