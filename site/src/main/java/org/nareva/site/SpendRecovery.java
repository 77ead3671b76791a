package org.nareva.site;

import java.io.IOException;
import java.time.Instant;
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
    long lostRound = site.subscription().getView().getLastLostRound();
    if (ledger.isReconciled(lostRound)) {
      return;
    }
    SpendRecord record = site.upstream().getSpend();
    NodeConfig config = site.config();
    Budget budget = config.getPolicy().budget();
    SpendReconciler.Result result =
        new SpendReconciler(config.getSelf().id(), config.getRoster(), budget.getAllowance())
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
}
