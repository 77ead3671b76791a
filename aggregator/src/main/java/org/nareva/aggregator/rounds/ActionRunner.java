package org.nareva.aggregator.rounds;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.state.Action;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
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

  private final Performer performer;
  private final Consumer<AggregatorEvent> listener;
  private final Map<Action, Thread> threads = new HashMap<>();

  ActionRunner(Performer performer, Consumer<AggregatorEvent> listener) {
    this.performer = performer;
    this.listener = listener;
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
          if (!(e instanceof RefusedException refusal
              && refusal.getReason() == Reason.NOT_LEADER)) {
            listener.accept(new AggregatorEvent.StepFailed(getName(action), e));
          }
        }
      }
    } catch (InterruptedException e) {
      // Cancelled: the policy no longer requires the action.
    }
  }

  private static String getName(Action action) {
    return action instanceof Action.Propose propose
        ? "Propose " + propose.command().getKindCase()
        : action.getClass().getSimpleName();
  }
}
