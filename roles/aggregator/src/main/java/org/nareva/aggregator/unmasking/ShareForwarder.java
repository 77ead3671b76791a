package org.nareva.aggregator.unmasking;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.GroupClient;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.ShareBatch;

/**
 * Sends the key holders a region's sealed shares while its slowest sites still upload, so that the
 * acceptance of its summary need not wait for them. See journal/performance/unmasking-latency.md.
 */
public final class ShareForwarder {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_BATCH_SIZE = 64;

  private final LocalReplica replica;
  private final GroupClient national;
  private final long roundNumber;

  public ShareForwarder(LocalReplica replica, GroupClient national, long roundNumber) {
    this.replica = replica;
    this.national = national;
    this.roundNumber = roundNumber;
  }

  /** Runs until the region's round ends, or the national tier refuses a batch. */
  public void run() throws IOException, InterruptedException {
    Set<String> forwardedIds = new HashSet<>();
    try {
      while (true) {
        Signal.Subscription stateChange = replica.applied.stateChanged.subscribe();
        Signal.Subscription phaseChange = replica.applied.viewChanged.subscribe();
        Round round = replica.getRound();
        Rounds.requirePhase(round, roundNumber, Phase.PHASE_COLLECTING, Phase.PHASE_SEALED);
        List<Child> sites = selectSites(Rounds.getAcceptedChildren(round), forwardedIds);
        if (sites.isEmpty()) {
          stateChange.await(replica.getSchedule().deadline());
          continue;
        }
        national.forwardShares(createBatch(sites, replica.getSpec(round.getSpec())));
        sites.forEach(site -> forwardedIds.add(site.getId()));
        if (sites.size() < MAX_BATCH_SIZE) {
          phaseChange.await(INTERVAL);
        }
      }
    } catch (RefusedException _) {
      // The summary gets the same checks, and its refusal is the one that counts.
    }
  }

  /** Returns the next batch, which is empty until the region has its 8 sites. */
  static List<Child> selectSites(List<Child> acceptedSites, Set<String> forwardedIds) {
    return acceptedSites.stream()
        .filter(site -> !forwardedIds.contains(site.getId()))
        .limit(acceptedSites.size() < Roster.MIN_REGION_SITES ? 0 : MAX_BATCH_SIZE)
        .toList();
  }

  private ShareBatch createBatch(List<Child> sites, RoundSpec spec) throws IOException {
    ShareBatch.Builder batch = ShareBatch.newBuilder().setRound(roundNumber);
    for (Child site : sites) {
      batch.addAllHeaders(site.getOffer().getHeadersList());
      batch.mergeShares(replica.getChildPayloads().readShares(site, spec));
    }
    return batch.build();
  }
}
