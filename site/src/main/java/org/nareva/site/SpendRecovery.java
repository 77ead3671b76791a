package org.nareva.site;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.nareva.privacy.Budget;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.SpendRecord;

/** A ledger cannot tell that it is old, so each start compares it with the aggregators' record. */
final class SpendRecovery {
  private SpendRecovery() {}

  /** Returns once the ledger is reconciled, which needs a leader in both tiers. Idempotent. */
  static void reconcileLedger(SiteContext site, long round)
      throws IOException, InterruptedException {
    Ledger ledger = site.ledger();
    if (ledger.isReconciled()) {
      return;
    }
    SpendRecord record = site.upstream().getSpend();
    NodeConfig config = site.config();
    Budget budget = config.getPolicy().budget();
    List<LedgerEntry> entries =
        new SpendReconciler(
                config.getSelf().id(), config.getRoster(), budget.getCap(), budget.getAllowance())
            .computeEntries(ledger.getState(), record, Instant.now().toString());
    PlatformTask.run(() -> ledger.recordReconciliation(entries));
    for (LedgerEntry entry : entries) {
      long total = entry.getHeader().getTotalSpent();
      site.listener()
          .accept(
              entry.origin() == LedgerEntry.Origin.ASSUMED
                  ? new SiteEvent.SpendAssumed(round, total, entry.getHeader().getCost())
                  : new SiteEvent.TotalAdopted(round, total, entry.signedHeader()));
    }
  }
}
