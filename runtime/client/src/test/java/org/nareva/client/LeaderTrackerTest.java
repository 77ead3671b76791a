package org.nareva.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderTrackerTest {
  private final List<String> probedIds = new ArrayList<>();
  private final List<Replica> replicas = Stream.of("a", "b", "c").map(this::createReplica).toList();
  private final LeaderTracker tracker =
      new LeaderTracker(() -> replicas, /* usesRelays= */ true, (_, _) -> {});

  @Test
  void waitingCallProbesOnlyTheOtherReplicas() throws InterruptedException {
    probeForSuccessor(replicas.getFirst());

    assertThat(probedIds).containsExactly("b", "c");
  }

  @Test
  void relayedCallAlsoProbesTheDirectRoute() throws InterruptedException {
    probeForSuccessor(replicas.getFirst().createRouteThrough(replicas.getLast()));

    assertThat(probedIds).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @CsvSource({
    "30, 30, 240",
    "600, 600, 2000",
    "3000, 30, 2000",
    "30, 3000, 240",
    "1100, 3000, 8000"
  })
  void onlyTwoSlowAnswersInARowPauseProbesForLong(
      long latencyMillis, long previousMillis, long expectedMillis) {
    assertThat(
            LeaderTracker.computePauseNanos(latencyMillis * 1_000_000, previousMillis * 1_000_000))
        .isEqualTo(expectedMillis * 1_000_000);
  }

  private void probeForSuccessor(Replica monitoredRoute) throws InterruptedException {
    Thread.sleep(Duration.ofMillis(250)); // The minimum interval since the tracker's creation.
    tracker.probeForSuccessor(Duration.ZERO, monitoredRoute);
  }

  private Replica createReplica(String id) {
    return new Replica(
        id,
        new Channel() {
          @Override
          public <Q, R> ClientCall<Q, R> newCall(
              MethodDescriptor<Q, R> method, CallOptions options) {
            probedIds.add(id);
            return new UnansweredCall<>();
          }

          @Override
          public String authority() {
            return id;
          }
        });
  }

  private static final class UnansweredCall<Q, R> extends ClientCall<Q, R> {
    @Override
    public void start(Listener<R> listener, Metadata headers) {}

    @Override
    public void request(int count) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
  }
}
