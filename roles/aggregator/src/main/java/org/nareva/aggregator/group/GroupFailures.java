package org.nareva.aggregator.group;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.NotLeaderException;

/** Turns failures of the group into refusals. */
public final class GroupFailures {
  private GroupFailures() {}

  /** Maps a failure of the group or its store to the refusal that tells a client to retry. */
  public static RefusedException convertToRefusal(Throwable failure) {
    return switch (failure) {
      case RefusedException refusal -> refusal;
      case NotLeaderException e -> new RefusedException(Reason.NOT_LEADER, "" + e.getMessage());
      case TimeoutException _ -> new RefusedException(Reason.BUSY, "the commit is still pending");
      default -> new RefusedException(Reason.STORAGE_FAILURE, failure.toString());
    };
  }

  public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future)
      throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw convertToRefusal(Objects.requireNonNullElse(e.getCause(), e));
    }
  }
}
