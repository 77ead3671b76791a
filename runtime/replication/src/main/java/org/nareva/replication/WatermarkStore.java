package org.nareva.replication;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A durable, linearizable register outside the group, which no rollback of its disks affects. */
@FunctionalInterface
public interface WatermarkStore {
  /** A committed log entry. {@code leaderId} tells apart two histories that reuse {@code term}. */
  record Watermark(long term, long index, long leaderId) {}

  /**
   * The register's value, or a request to change it.
   *
   * @param term the store refuses every lower term, and this one from any other owner
   * @param ownerId random for each process
   * @param watermark the last entry that may have had an effect outside the group; null if unknown
   */
  record Register(long term, long ownerId, @Nullable Watermark watermark) {
    /** Changes nothing, so its reply is a read. */
    public static final Register EMPTY = new Register(0, 0, null);

    public boolean hasOwnerOf(Register request) {
      return term == request.term && ownerId == request.ownerId;
    }
  }

  /**
   * Takes the term and owner of {@code request}, and the later of the two watermarks, unless it
   * refuses that term. Returns the resulting value. The call must have a timeout.
   */
  Register update(Register request) throws IOException, InterruptedException;

  /**
   * Reports that no replica has the watermark's entry, before this leader replaces that watermark.
   * {@code epoch} is above that of every entry that had an effect.
   */
  default void handleLoss(long epoch) throws IOException, InterruptedException {}
}
