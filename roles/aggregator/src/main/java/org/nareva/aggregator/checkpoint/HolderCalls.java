package org.nareva.aggregator.checkpoint;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.nareva.config.Member;
import org.nareva.documents.CheckpointHolder;
import org.nareva.protocol.RefusedException;

/** Makes one call at each key holder. */
public interface HolderCalls {
  /** The results and the refusals so far, by holder id. An unreachable holder refuses as BUSY. */
  record Replies<T>(Map<String, T> results, Map<String, RefusedException> refusals) {}

  /**
   * Returns once all of {@code holders} have answered or failed, or {@code linger} after the
   * results satisfy {@code isEnough}. The other calls then continue unobserved.
   */
  <T> Replies<T> callAll(
      List<Member> holders,
      BiFunction<Member, CheckpointHolder, T> call,
      Predicate<Collection<T>> isEnough,
      Duration linger)
      throws InterruptedException;
}
