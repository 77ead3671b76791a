package org.nareva.aggregator.rounds;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Action;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.ExponentialBackoff;

/** Keeps one virtual thread for each action that a policy requires. Used by one thread. */
final class ActionRunner {
  /** Performs an action. It must end promptly when interrupted. */
  @FunctionalInterface
  interface Performer {
    void perform(Action action) throws Exception;
  }

  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  /** The delays between this many attempts add up to over a second. */
  private static final int FAILURE_LIMIT = 6;

  private final Performer performer;
  private final WorkMonitor work;
  private final BooleanSupplier isLeader;
  private final Consumer<AggregatorEvent> listener;
  private final Map<Action, Thread> threads = new HashMap<>();

  ActionRunner(Performer performer, LocalReplica replica) {
    this.performer = performer;
    listener = replica.listener;
    work = replica.work;
    isLeader = replica.group::isLeader;
  }

  /** Starts the new actions and cancels the obsolete ones. A completed action does not rerun. */
  void reconcile(Set<Action> required) {
    threads.forEach(
        (action, thread) -> {
          if (!required.contains(action)) {
            thread.interrupt();
          }
        });
    threads.keySet().retainAll(required);
    for (Action action : required) {
      threads.computeIfAbsent(
          action, _ -> Thread.ofVirtual().name(getName(action)).start(() -> runWithRetry(action)));
    }
  }

  private void runWithRetry(Action action) {
    var backoff = new ExponentialBackoff(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
    int failureCount = 0;
    try {
      while (true) {
        try {
          performer.perform(action);
          return;
        } catch (InterruptedException e) {
          throw e;
        } catch (Exception e) {
          // Reported after the delay, so that a failure caused by a state change is cancelled.
          backoff.sleep();
          if (isOwnFailure(action, e) && ++failureCount >= FAILURE_LIMIT) {
            work.recordFailure(getName(action));
          }
          if (!(e instanceof RefusedException refusal
              && refusal.getReason() == Reason.NOT_LEADER)) {
            listener.accept(new AggregatorEvent.StepFailed(getName(action), e));
          }
        }
      }
    } catch (InterruptedException e) {
      // Cancelled: the policy no longer requires the action.
    } finally {
      // A former leader keeps its failure, so that its successor does not return the leadership.
      if (isLeader.getAsBoolean()) {
        work.clearFailure(getName(action));
      }
    }
  }

  /** Returns whether {@code failure} arose on this replica, so that another leader may succeed. */
  private static boolean isOwnFailure(Action action, Exception failure) {
    boolean dependsOnOtherGroup =
        action instanceof Action.CopyVersionFiles
            || action instanceof Action.UpdateRegion
            || action instanceof Action.CopyNewVersions
            || action instanceof Action.ScanArchive
            || action instanceof Action.Certify;
    return !dependsOnOtherGroup
        && switch (failure) {
          case RefusedException refusal -> refusal.getReason() == Reason.STORAGE_FAILURE;
          case UnavailableException _, StatusRuntimeException _, NotLeaderException _ -> false;
          default -> true;
        };
  }

  private static String getName(Action action) {
    return action instanceof Action.Propose propose
        ? "Propose " + propose.command().getKindCase()
        : action.getClass().getSimpleName();
  }
}
