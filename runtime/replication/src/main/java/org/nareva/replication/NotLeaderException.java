package org.nareva.replication;

import org.jspecify.annotations.Nullable;

/**
 * This replica could not get a quorum's confirmation. A proposal that fails this way may still
 * commit, so commands must be idempotent.
 */
public final class NotLeaderException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public NotLeaderException(String message) {
    super(message);
  }

  public NotLeaderException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
