package org.nareva.aggregator.rounds;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.transfers.Downloads;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.transfers.UploadChunkMarshaller;
import org.nareva.transport.Callers;

/**
 * Keeps one {@link Aggregation} for each region that this leader serves as a standby. A national
 * replica has none. Only the leader loop calls the package-private methods.
 */
public final class AdoptedRegions {
  private record Adoption(Aggregation aggregation, RegionalRounds rounds, MethodBinder binder) {}

  private final LocalReplica replica;
  private final TierRole role;
  private final UploadChunkMarshaller marshaller;
  private final Downloads downloads;
  private final Map<String, Adoption> adoptions = new ConcurrentHashMap<>();

  public AdoptedRegions(
      LocalReplica replica, TierRole role, UploadChunkMarshaller marshaller, Downloads downloads) {
    this.replica = replica;
    this.role = role;
    this.marshaller = marshaller;
    this.downloads = downloads;
  }

  /** Returns the handlers of the adopted region to which the current call belongs. */
  public Optional<MethodBinder> findBinder() {
    return adoptions.isEmpty()
        ? Optional.empty()
        : OtherHosts.findSite(replica, Callers.getCaller())
            .map(site -> adoptions.get(site.group()))
            .map(Adoption::binder);
  }

  /** Returns the monitor of each adopted region's sites, by region id. */
  public Map<String, ChildMonitor> getMonitors() {
    return Map.copyOf(Maps.transformValues(adoptions, adoption -> adoption.aggregation().children));
  }

  void evaluatePolicies(long term, long activeSinceNanos, PolicyClock clock) {
    if (!(role instanceof RegionalRole home)) {
      return;
    }
    Set<String> requiredIds = new HashSet<>(Assignments.getActiveIds(replica.getState()));
    requiredIds.addAll(home.getSubscription().getNotice().getAdoptedRegionIdsList());
    requiredIds.removeIf(
        id ->
            id.equals(replica.getRegionId())
                || !replica.getRoster().isHost(replica.config.getSelf(), id));
    requiredIds.forEach(id -> adoptions.computeIfAbsent(id, _ -> startAdoption(id, home)));
    // The last evaluation sends the sites their new assignment.
    adoptions
        .values()
        .forEach(
            adoption ->
                adoption.aggregation().evaluatePolicy(term, activeSinceNanos, clock, Set.of()));
    Set.copyOf(Sets.difference(adoptions.keySet(), requiredIds)).forEach(this::endAdoption);
  }

  void endTerm() {
    Set.copyOf(adoptions.keySet()).forEach(this::endAdoption);
  }

  private Adoption startAdoption(String regionId, RegionalRole home) {
    LocalReplica view = replica.createAdoptedView(regionId);
    var children = new ChildMonitor(view);
    var sum = new RunningSum(view);
    var rounds = new RegionalRounds(view, sum, children, home.modelLock);
    var aggregation = new Aggregation(view, rounds, sum, children);
    aggregation.startTerm();
    return new Adoption(aggregation, rounds, aggregation.bindMethods(marshaller, downloads));
  }

  private void endAdoption(String regionId) {
    Adoption adoption = Objects.requireNonNull(adoptions.remove(regionId));
    adoption.aggregation().endTerm();
    adoption.rounds().close();
  }
}
