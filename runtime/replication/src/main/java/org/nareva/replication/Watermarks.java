package org.nareva.replication;

import java.io.IOException;

/**
 * A group's recovery watermark. A majority restarts without its other replicas only from a log that
 * contains it, so the application stores it before each effect that must survive a rolled-back
 * disk. The leader also stores it a second after any other commit.
 */
public interface Watermarks {
  /** An epoch is a range of terms. No replica has voted or acknowledged in a newly claimed one. */
  long TERMS_PER_EPOCH = 100_000_000;

  /** Until this call, a starting replica needs all its peers or a leader. */
  void setStore(WatermarkStore store);

  /**
   * Returns once the store's watermark covers the applied entries. Concurrent calls share one
   * request.
   *
   * @throws NotLeaderException if this replica does not lead, or the store refuses its term
   */
  void awaitStored() throws IOException, InterruptedException;

  /** The same through {@code carrier}, which adds the request to a message of the caller's own. */
  void storeWith(WatermarkStore carrier) throws IOException, InterruptedException;

  /** Returns the first term of the epoch of {@code term}. No election has that term. */
  static long getEpochStart(long term) {
    return term - term % TERMS_PER_EPOCH;
  }
}
