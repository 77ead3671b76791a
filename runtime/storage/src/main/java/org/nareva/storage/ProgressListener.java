package org.nareva.storage;

/** Observes a long command. Implementations are thread-safe, and cheap to call often. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = (_, _, _) -> {};

  /** {@code step} is complete once {@code doneCount} reaches {@code totalCount}. */
  void reportProgress(String step, long doneCount, long totalCount);
}
