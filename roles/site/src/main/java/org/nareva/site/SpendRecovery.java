package org.nareva.site;

import java.io.IOException;
import java.time.Instant;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerOwner;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.SpendReconciler;
import org.nareva.site.storage.PlatformTask;

/** A ledger cannot tell that it is old, so each start compares it with the aggregators' record. */
final class SpendRecovery {
  private SpendRecovery() {}

  /** Returns once the ledger is reconciled, which needs a leader in both tiers. Idempotent. */
  static void reconcileLedger(SiteContext site, long round)
      throws IOException, InterruptedException {
    Ledger ledger = site.ledger();
    long lostRound = site.subscription().getView().getLastLostRound();
    if (ledger.isReconciled(lostRound)) {
      return;
    }
    SpendRecord record = site.upstream().getSpend();
    NodeConfig config = site.config();
    Roster roster = config.getRoster();
    requireCurrentRoster(config, roster, ledger.getState(), record);
    Budget budget = config.getPolicy().budget();
    SpendReconciler.Result result =
        new SpendReconciler(config.getSelf().id(), roster, budget.getAllowance())
            .reconcileLedger(
                ledger.getState(), ledger.hasLostEntries(), record, Instant.now().toString());
    PlatformTask.run(() -> ledger.recordReconciliation(result, lostRound));
    for (LedgerEntry entry : result.adoptedEntries()) {
      long total = entry.getHeader().getTotalSpent();
      site.listener().accept(new SiteEvent.TotalAdopted(round, total, entry.signedHeader()));
    }
    SpendDoubt doubt = ledger.getState().getOpenDoubt();
    if (doubt != null) {
      site.listener().accept(new SiteEvent.SpendInDoubt(round, doubt));
    }
  }

  /**
   * Refuses if the site has signed a release with renewed keys that {@code roster} does not list
   * yet, as after a restore. That header would raise a doubt, which no later roster resolves.
   */
  private static void requireCurrentRoster(
      NodeConfig config, Roster roster, LedgerState ledger, SpendRecord record) {
    if (roster.wasSiteRemoved(config.getSelf().id())) {
      return; // No roster lists its keys from before the removal.
    }
    for (Signed header : record.getHeadersList()) {
      if (ledger.isBehind(SiteHeader.parse(header))
          && !LedgerOwner.hasKnownSignature(header, roster)
          && config.listIdentities().stream()
              .anyMatch(keys -> SiteHeader.isSignedBy(header, keys))) {
        throw new RefusedException(
            Reason.INVALID_HEADER,
            ("roster %d lacks the keys of the site's last release, so the site waits for a newer one;"
                    + " if those keys have since been replaced, delete their private keys")
                .formatted(roster.getVersion()));
      }
    }
  }
}
