package org.nareva.aggregator.unmasking;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ShareVerdict;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ShareBatch;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;

/** Passes sealed shares to the key holders, and commits the verdict on those they cannot open. */
public final class ShareRelay {
  private final LocalReplica replica;
  private final KeyHolders keyHolders;

  public ShareRelay(LocalReplica replica, KeyHolders keyHolders) {
    this.replica = replica;
    this.keyHolders = keyHolders;
  }

  /** Shares that cannot be opened are reported again, and acted on, with the summary. */
  public void relayBatch(String regionId, ShareBatch batch) throws InterruptedException {
    Round round = replica.getRound();
    Rounds.requireCollecting(round, batch.getRound());
    RoundSpec spec = replica.getSpec(round.getSpec());
    List<Header> headers =
        SiteHeader.verifyAll(batch.getHeadersList(), spec, replica.getRoster(), this::isRecorded);
    SiteHeader.requireRegion(regionId, headers, replica.getRoster());
    requireAdmitted(headers);
    PayloadFormat.verifyShares(batch.getShares(), spec, headers);
    keyHolders.relayShares(spec, batch.getHeadersList(), batch.getShares());
  }

  public List<Header> verifyHeaders(String regionId, List<Signed> documents, RoundSpec spec) {
    List<Header> headers =
        SiteHeader.verifyRegion(regionId, documents, spec, replica.getRoster(), this::isRecorded);
    requireAdmitted(headers);
    return headers;
  }

  /** A recorded header's signature was verified before its commit. */
  private boolean isRecorded(Signed document) {
    String siteId = SiteHeader.parse(document).getSiteId();
    return document.equals(replica.getState().getHighestHeaders().getBySiteMap().get(siteId));
  }

  private void requireAdmitted(List<Header> headers) {
    for (Header header : headers) {
      Optional<Refusal> exclusion = Rounds.findExclusion(replica.getRound(), header.getSiteId());
      if (exclusion.isPresent()) {
        throw new RefusedException(exclusion.get());
      }
    }
  }

  public void checkShares(Offer offer, ShareBundle shares, RoundSpec spec)
      throws InterruptedException {
    Set<String> excludedSites =
        commitVerdict(
            spec.getRound(),
            keyHolders.relayShares(spec, offer.getHeadersList(), shares),
            offer.getHeadersCount());
    if (!excludedSites.isEmpty()) {
      throw new RefusedException(
          Reason.INVALID_SHARES, "key holders cannot open the shares of " + excludedSites);
    }
  }

  /** Bars or suspends sites as the holders' {@code reports} require, and returns those sites. */
  Set<String> commitVerdict(long round, Map<String, Set<String>> reports, int siteCount)
      throws InterruptedException {
    reports.forEach(
        (holderId, siteIds) -> {
          if (!siteIds.isEmpty()) {
            replica.listener.accept(new AggregatorEvent.SharesUnopenable(round, holderId, siteIds));
          }
        });
    ShareVerdict verdict = ShareVerdict.decide(reports, siteCount);
    for (String siteId : verdict.barredSites()) {
      replica.commit(Commands.forRound(round).setBarSite(siteId).build());
    }
    for (String siteId : verdict.suspendedSites()) {
      replica.commit(Commands.forRound(round).setSuspendSite(siteId).build());
    }
    return verdict.getExcludedSites();
  }
}
