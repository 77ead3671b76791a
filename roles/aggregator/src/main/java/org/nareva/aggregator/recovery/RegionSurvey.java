package org.nareva.aggregator.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;

/** Repeats one call at each region of the current roster until it succeeds. Used by one thread. */
public final class RegionSurvey<T> implements AutoCloseable {
  @FunctionalInterface
  public interface Call<T> {
    T callRegion(String regionId) throws IOException, InterruptedException;
  }

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final String name;
  private final Call<T> call;
  private final Map<String, Thread> threads = new HashMap<>();
  private final Map<String, T> replies = new ConcurrentHashMap<>();

  public RegionSurvey(LocalReplica replica, String name, Call<T> call) {
    this.replica = replica;
    this.name = name;
    this.call = call;
  }

  /** Returns whether the replies, by region, satisfy {@code condition} within {@code timeout}. */
  public boolean waitUntil(Predicate<Map<String, T>> condition, Duration timeout)
      throws InterruptedException {
    return replica.applied.stateChanged.waitUntil(
        () -> {
          for (String regionId : getUnansweredIds()) {
            threads.computeIfAbsent(
                regionId, _ -> Thread.ofVirtual().name(name).start(() -> repeatCall(regionId)));
          }
          return condition.test(getReplies());
        },
        timeout);
  }

  /** Repeats the call once for each reply that is not final. Only a final reply replaces it. */
  void refreshReplies(Predicate<T> isFinal) {
    threads.replaceAll(
        (regionId, thread) ->
            thread.isAlive()
                    || !replies.containsKey(regionId)
                    || isFinal.test(replies.get(regionId))
                ? thread
                : Thread.ofVirtual().name(name).start(() -> refreshReply(regionId, isFinal)));
  }

  Map<String, T> getReplies() {
    return Map.copyOf(replies);
  }

  List<String> getUnansweredIds() {
    return replica.getRoster().getRegionIds().stream()
        .filter(regionId -> !replies.containsKey(regionId))
        .toList();
  }

  @Override
  public void close() {
    threads.values().forEach(Thread::interrupt);
  }

  private void refreshReply(String regionId, Predicate<T> isFinal) {
    try {
      T reply = call.callRegion(regionId);
      if (isFinal.test(reply)) {
        replies.put(regionId, reply);
        replica.applied.stateChanged.raise();
      }
    } catch (IOException | RuntimeException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed(name, e));
    } catch (InterruptedException _) {
      // The survey is closed.
    }
  }

  private void repeatCall(String regionId) {
    try {
      while (!replies.containsKey(regionId)) {
        try {
          replies.put(regionId, call.callRegion(regionId));
          replica.applied.stateChanged.raise();
        } catch (IOException | RuntimeException e) {
          Thread.sleep(RETRY_DELAY);
          replica.listener.accept(new AggregatorEvent.StepFailed(name, e));
        }
      }
    } catch (InterruptedException _) {
      // The survey is closed.
    }
  }
}
