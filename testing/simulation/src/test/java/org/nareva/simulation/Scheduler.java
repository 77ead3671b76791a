package org.nareva.simulation;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The virtual clock, event queue and only source of randomness of one schedule. Single-threaded.
 *
 * <p>No decision and no trace line may depend on a hash or a signature, because the federation's
 * identity keys differ between processes.
 */
final class Scheduler {
  record Violation(Rule rule, String detail) {}

  private record Event(long timeMillis, long sequence, Runnable action) {}

  final RandomGenerator random;
  final @Nullable Mutation mutation;

  /** How often each fault and outcome occurred. */
  final Map<String, Long> counters = new TreeMap<>();

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final Map<Fault, Double> faultProbabilities = new EnumMap<>(Fault.class);
  private final @Nullable List<String> trace;
  private @Nullable Violation violation;
  private long nowMillis;
  private long nextSequence;

  /** Appends to {@code trace} unless it is null. */
  Scheduler(
      long seed, boolean hasStandbys, @Nullable Mutation mutation, @Nullable List<String> trace) {
    this.random = new SplittableRandom(seed);
    this.mutation = mutation;
    this.trace = trace;
    for (Fault fault : Fault.values()) {
      if (random.nextInt(3) > 0) {
        faultProbabilities.put(fault, fault.probability * random.nextDouble(0.2, 2));
      }
    }
    // A site that has lost its ledger relies on its region to have recorded every release.
    if (random.nextInt(4) == 0 || hasStandbys) {
      faultProbabilities.remove(Fault.ROLL_BACK_LEDGER);
      faultProbabilities.remove(Fault.WIPE_LEDGER);
    } else {
      faultProbabilities.remove(Fault.SECOND_SPEC);
    }
    if (!hasStandbys) {
      faultProbabilities.remove(Fault.STOP_REGION);
      faultProbabilities.remove(Fault.DETACH_REGION);
    }
    traceEvent("seed=%d mutation=%s faults=%s", seed, mutation, faultProbabilities.keySet());
  }

  long getNowMillis() {
    return nowMillis;
  }

  void scheduleEvent(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, nextSequence++, action));
  }

  /** Runs events until {@code condition} holds, a rule is violated or {@code endMillis} passes. */
  void runUntil(long endMillis, BooleanSupplier condition) {
    while (violation == null && nowMillis < endMillis && !condition.getAsBoolean()) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      try {
        event.action().run();
      } catch (RuntimeException e) {
        reportException(e);
      }
    }
  }

  /** Returns whether {@code fault} strikes {@code target} at this opportunity. */
  boolean injectFault(Fault fault, String target) {
    Double probability = faultProbabilities.get(fault);
    if (probability == null || random.nextDouble() >= probability) {
      return false;
    }
    incrementCounter(fault.name());
    traceEvent("FAULT %s: %s", fault, target);
    return true;
  }

  void stopFaults() {
    faultProbabilities.clear();
    traceEvent("faults stop");
  }

  void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  @FormatMethod
  void traceEvent(String format, Object... arguments) {
    if (trace != null && violation == null) {
      trace.add("%6d ms  %s".formatted(nowMillis, String.format(format, arguments)));
    }
  }

  /** Ends the schedule with a violation of {@code rule} unless {@code condition} holds. */
  @FormatMethod
  void checkRule(Rule rule, boolean condition, String format, Object... arguments) {
    if (!condition && violation == null) {
      String detail = String.format(format, arguments);
      traceEvent("VIOLATION %s: %s", rule, detail);
      violation = new Violation(rule, detail);
    }
  }

  void reportException(Throwable failure) {
    checkRule(Rule.NO_EXCEPTION, false, "%s", Throwables.getStackTraceAsString(failure));
  }

  @Nullable Violation getViolation() {
    return violation;
  }
}
