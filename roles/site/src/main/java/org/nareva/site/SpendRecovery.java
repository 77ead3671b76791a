package org.nareva.site;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import org.nareva.config.Identity;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.documents.HolderAnswers;
import org.nareva.documents.SiteHeader;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.SpendReconciler;
import org.nareva.site.storage.PlatformTask;

/**
 * A ledger cannot tell that it is old, so each start compares it with the records of both tiers and
 * of the key holders.
 */
final class SpendRecovery {
  private static final int NONCE_SIZE = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private SpendRecovery() {}

  /**
   * Returns once the ledger is reconciled, which needs a leader in both tiers and 5 key holders.
   * Idempotent.
   */
  static void reconcileLedger(SiteContext site, long round)
      throws IOException, InterruptedException {
    Ledger ledger = site.ledger();
    long lostRound = site.subscription().getView().getLastLostRound();
    if (ledger.isReconciled(lostRound)) {
      return;
    }
    NodeConfig config = site.config();
    SpendRequest request =
        SpendRequest.newBuilder().setSiteId(config.getSelf().id()).setNonce(createNonce()).build();
    SpendRecord relayed = site.upstream().getSpend(request.getNonce());
    Roster roster = config.getRoster();
    SpendRecord record = addHolderHeader(relayed, request, config, roster);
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

  private static ByteString createNonce() {
    byte[] nonce = new byte[NONCE_SIZE];
    RANDOM.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  /** The holders never see a refused round, so their header only adds to those of the tiers. */
  private static SpendRecord addHolderHeader(
      SpendRecord record, SpendRequest request, NodeConfig config, Roster roster) {
    return HolderAnswers.findHighestHeader(
            record.getHolderAnswersList(),
            request,
            roster,
            header ->
                SiteHeader.hasKnownSignature(header, roster)
                    || isSignedByAny(header, config.listIdentities()))
        .map(header -> record.toBuilder().addHeaders(header).build())
        .orElse(record);
  }

  /**
   * Refuses if the site has signed a release with renewed keys that {@code roster} does not list
   * yet, as after a restore. That header would raise a doubt, which no later roster resolves.
   */
  private static void requireCurrentRoster(
      NodeConfig config, Roster roster, LedgerState ledger, SpendRecord record) {
    for (Signed header : record.getHeadersList()) {
      if (ledger.isBehind(SiteHeader.parse(header))
          && !SiteHeader.hasKnownSignature(header, roster)
          && isSignedByAny(header, listNewerIdentities(config))) {
        throw new RefusedException(
            Reason.INVALID_HEADER,
            ("roster %d lacks the keys of the site's last release, so the site waits for a newer one;"
                    + " if those keys have since been replaced, delete their private keys")
                .formatted(roster.getVersion()));
      }
    }
  }

  /** No later roster will list the keys that the site generated before its current ones. */
  private static List<Identity> listNewerIdentities(NodeConfig config) {
    return config.listIdentities().stream()
        .dropWhile(identity -> !config.getSelf().hasKeysOf(identity))
        .skip(1)
        .toList();
  }

  private static boolean isSignedByAny(Signed header, List<Identity> identities) {
    return identities.stream().anyMatch(identity -> SiteHeader.isSignedBy(header, identity));
  }
}
