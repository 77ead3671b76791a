package org.nareva.site;

import org.nareva.documents.RoundSpec;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskSplit;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.LedgerEntry;

/** The next step of a site's round, as {@link SiteStateMachine} decides it. */
public sealed interface SiteAction {

  /** Commit the site's own earlier {@code header} to the ledger. */
  record Adopt(Signed header) implements SiteAction {}

  /**
   * Fetch {@code model}, then continue with {@link RoundProgress#withModel}.
   *
   * @param version the signed one whose training model is {@code model}. An own trainer gets its
   *     exact weights, since a training copy is rounded.
   */
  record Download(BlobRef model, Version version) implements SiteAction {}

  /** Wait for a later view. */
  record AwaitSpec() implements SiteAction {}

  /**
   * Train from {@code model}, draw a release whether or not that succeeds, and commit its header
   * with {@code totalSpent} to the ledger under a valid grant.
   */
  record Draw(RoundSpec spec, BlobRef model, long totalSpent, long taskSpent, TaskSplit otherTasks)
      implements SiteAction {}

  /**
   * Offer the recorded release, again if a new assignee needs it, and commit the receipt. Without
   * its payload, this succeeds only if the region has already accepted it; otherwise the site
   * declines.
   */
  record Deliver(LedgerEntry entry) implements SiteAction {}

  /** Tell the region not to wait for this site. Ends the round. */
  record Decline(Refusal refusal) implements SiteAction {}

  /** The site holds a receipt, or the round has closed. */
  record Finish() implements SiteAction {}
}
