package org.nareva.aggregator.health;

import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;

/**
 * Decides when {@link StealTime} may move the leadership. A successor has to resume the uploads,
 * and add the accepted payloads again. That is worthwhile only if the uploads take long and none is
 * accepted yet. Pure; not thread-safe.
 */
final class StealTransferPolicy {
  /** One window of {@link StealTime}, which then describes the uploads' own load. */
  private static final long MIN_UPLOAD_NANOS = TimeUnit.SECONDS.toNanos(20);

  private long uploadRound;
  private long uploadStartNanos;

  boolean allowsTransfer(Round round, long nowNanos) {
    if (!hasReservedUpload(round)) {
      return true;
    }
    if (uploadRound != round.getNumber()) {
      uploadRound = round.getNumber();
      uploadStartNanos = nowNanos;
    }
    return nowNanos - uploadStartNanos >= MIN_UPLOAD_NANOS
        && round.getChildrenList().stream().noneMatch(Child::getAccepted);
  }

  static boolean hasReservedUpload(Round round) {
    return Rounds.isInProgress(round) && round.getChildrenList().stream().anyMatch(Child::hasOffer);
  }
}
