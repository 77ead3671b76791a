package org.nareva.aggregator.health;

import com.google.common.base.Stopwatch;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.SlowLeaderPolicy;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.NodeProber;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.v1.LatencyGrpc;
import org.nareva.protocol.v1.LatencyRequest;
import org.nareva.protocol.v1.ReplicaLatency;
import org.nareva.transport.Callers;

/** Measures the latencies for {@link SlowLeaderPolicy}, and makes a slow leader step down. */
public final class SlowLeaderMonitor extends LatencyGrpc.LatencyImplBase implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(30);

  private final LocalReplica replica;
  private final Map<String, ManagedChannel> peers;
  private final Thread thread;
  private volatile long cooldownEndNanos = System.nanoTime();

  public SlowLeaderMonitor(LocalReplica replica) {
    this.replica = replica;
    peers = replica.openPeerChannels();
    thread = Thread.ofVirtual().name("slow-leader-monitor").start(this::run);
  }

  @Override
  public void measureLatency(LatencyRequest request, StreamObserver<ReplicaLatency> response) {
    Member self = replica.config.getSelf();
    Callers.require(caller -> caller.role() == self.role() && caller.group().equals(self.group()));
    MethodBinder.sendReply(response, this::createLatencyReply);
  }

  @Override
  public void close() {
    thread.interrupt();
    peers.values().forEach(ManagedChannel::shutdownNow);
  }

  private ReplicaLatency createLatencyReply() throws IOException {
    ReplicaLatency.Builder reply = ReplicaLatency.newBuilder();
    if (replica.group.isReady() && System.nanoTime() - cooldownEndNanos >= 0) {
      reply.setMicros(replica.group.measureLatency().toNanos() / 1000);
    }
    return reply.build();
  }

  private void run() {
    try {
      while (!peers.isEmpty()) {
        Thread.sleep(TICK);
        monitorTerm(replica.group.getTerm());
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void monitorTerm(long term) throws InterruptedException {
    var policy = new SlowLeaderPolicy(peers.size() + 1);
    Stopwatch termTime = Stopwatch.createStarted();
    while (replica.group.isLeader() && replica.group.getTerm() == term) {
      Round round = replica.getRound();
      try {
        if (policy.isCheckDue(termTime.elapsed(), round.getNumber())) {
          Duration latency = replica.group.measureLatency();
          Collection<ReplicaLatency> replies =
              SlowLeaderPolicy.isSlow(latency) ? fetchPeerLatencies() : List.of();
          policy.recordCheck(
              termTime.elapsed(), round.getNumber(), Rounds.isInProgress(round), latency, replies);
          if (policy.shouldStepDown()) {
            cooldownEndNanos = System.nanoTime() + SlowLeaderPolicy.COOLDOWN.toNanos();
            replica.listener.accept(new AggregatorEvent.SlowLeaderSteppingDown(latency.toMillis()));
            replica.group.stepDown();
            return;
          }
        }
      } catch (IOException | RuntimeException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        policy.recordInconclusiveCheck(termTime.elapsed());
        replica.listener.accept(new AggregatorEvent.StepFailed("MeasureLatency", e));
      }
      Thread.sleep(TICK);
    }
  }

  private Collection<ReplicaLatency> fetchPeerLatencies() throws InterruptedException {
    Map<String, Future<ReplicaLatency>> calls = new HashMap<>();
    peers.forEach(
        (id, channel) ->
            calls.put(
                id,
                LatencyGrpc.newFutureStub(channel)
                    .withDeadlineAfter(PEER_TIMEOUT)
                    .measureLatency(LatencyRequest.getDefaultInstance())));
    return NodeProber.collectReplies(calls).values();
  }
}
