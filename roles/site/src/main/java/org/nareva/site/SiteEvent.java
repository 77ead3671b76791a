package org.nareva.site;

import java.util.concurrent.TimeoutException;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.TrainingOutcome;

/**
 * What a site reports to its own operator. Events are delivered synchronously on the working
 * thread, so the round's work is blocked until the listener returns. Heartbeats continue. That
 * thread is interrupted when the round closes or the node stops.
 *
 * <p>{@link Trained}, {@link TrainingFailed}, {@link ValuesMasked} and {@link ReleaseDrawn} are
 * delivered while the site holds one of the process's cores, so a listener must not block on them
 * for long.
 */
public sealed interface SiteEvent {
  long round();

  /** Work on the round starts, or resumes after a restart. Nothing has been sent for it yet. */
  record RoundOpened(long round) implements SiteEvent {}

  /** The site sits the round out, and is about to tell its region. */
  record Declined(long round, Refusal refusal) implements SiteEvent {}

  /** The ledger was behind an aggregator's copy of the site's own signed {@code header}. */
  record TotalAdopted(long round, long totalSpent, Signed header) implements SiteEvent {}

  /** The site declines every round until its operator resolves {@code doubt}. */
  record SpendInDoubt(long round, SpendDoubt doubt) implements SiteEvent {}

  /** The model is on disk and its hash is verified. The spec is next. */
  record ModelDownloaded(long round) implements SiteEvent {}

  /** The trainer returned a finite update. */
  record Trained(long round) implements SiteEvent {}

  /** Training overran under the patient unit, so the region can see a late or missing release. */
  record TrainedLate(long round) implements SiteEvent {}

  /** Training failed, so the release is noise alone. {@code cause} must not leave the site. */
  record TrainingFailed(long round, Throwable cause) implements SiteEvent {
    public TrainingOutcome getOutcome() {
      return cause instanceof TimeoutException ? TrainingOutcome.OVERRAN : TrainingOutcome.FAILED;
    }
  }

  /**
   * The values from index {@code start} are masked. {@code values[0, count)} include the rounding
   * errors of modulus switching, so they are exactly the site's contribution to the aggregate. They
   * are secret, and are overwritten after the listener returns. Unlike other events, these are
   * delivered on several threads at once, in any order.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record ValuesMasked(long round, int start, int[] values, int count) implements SiteEvent {}

  /** A release is masked and not yet recorded. */
  record ReleaseDrawn(long round) implements SiteEvent {}

  /** The payload failed the site's own check. The process must exit, and the site sends nothing. */
  record ReleaseDamaged(long round, Throwable cause) implements SiteEvent {}

  /** The ledger has committed the spend and {@code header}. Nothing has been sent. */
  record Recorded(long round, Signed header) implements SiteEvent {}

  /** The region has accepted the release. */
  record Delivered(Receipt receipt) implements SiteEvent {
    @Override
    public long round() {
      return receipt.getRound();
    }
  }

  /** The region refused a call, or closed the round before the site held a receipt. */
  record Refused(long round, Refusal refusal) implements SiteEvent {}
}
