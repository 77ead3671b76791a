package org.nareva.bench.host;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.Measurements.Traffic;
import org.nareva.bench.network.Link;
import org.nareva.bench.network.LinkProxy;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;
import org.nareva.protocol.config.Address;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;

/**
 * The proxies of the nodes that dial from this host: a shaped, counted link for each site, and a
 * link for each directed pair of servers that has a delay or may be cut. Everything else, readers
 * included, dials directly. Thread-safe.
 */
final class Network implements AutoCloseable {
  /** Stands for all sites at once, as the dialing end of a link. */
  private static final String ALL_SITES = "";

  private static final int MAX_BIND_ATTEMPTS = 100;

  /** The address at which a node reaches the {@code "api"} or {@code "raft"} port of a target. */
  record Dial(String protocol, String targetId, Address address) {}

  private record Ends(String dialerId, String targetId) {}

  private final LinkProxy proxy = new LinkProxy();
  private final Workload workload;
  private final Set<Target> isolatedTargets;
  private final Map<String, Double> slowdownsBySite = new HashMap<>();
  private final Map<String, Link> siteLinks = new HashMap<>();
  private final Map<Ends, Link> serverLinks = new HashMap<>();
  private final Map<String, Address> siteEntryAddresses = new HashMap<>();
  private final TreeMap<Long, Map<String, Traffic>> countersAtOpening = new TreeMap<>();

  Network(Workload workload) {
    this.workload = workload;
    isolatedTargets =
        workload.faults().stream()
            .filter(fault -> fault.action() == Fault.Action.ISOLATE)
            .map(Fault::target)
            .collect(Collectors.toSet());
    var plan = new SitePlan(workload);
    workload.listSites().forEach(s -> slowdownsBySite.put(s.formatId(), plan.getSlowdown(s)));
  }

  /** Opens the routes that {@code dialer} needs. */
  synchronized List<Dial> openRoutes(Member dialer, Roster roster) throws IOException {
    List<Dial> dials = new ArrayList<>();
    if (dialer.role() == Role.SITE) {
      double slowdown = Objects.requireNonNull(slowdownsBySite.get(dialer.id()));
      Link link =
          proxy.createLink(workload.linkMegabitsPerSecond() / slowdown, workload.linkRoundTrip());
      siteLinks.put(dialer.id(), link);
      for (Member target : roster.getReplicas(dialer.group())) {
        dials.add(new Dial("api", target.id(), openRoute(getSiteEntryAddress(target), link)));
      }
    } else if (dialer.role().isAggregator()) {
      List<Member> targets = new ArrayList<>(roster.getReplicas(dialer.group()));
      targets.remove(dialer);
      targets.addAll(
          dialer.role() == Role.REGION
              ? roster.getReplicas(Roster.NATIONAL_GROUP)
              : roster.getKeyHolders());
      for (Member target : targets) {
        boolean isNational = dialer.role() == Role.NATIONAL || target.role() == Role.NATIONAL;
        Duration roundTrip = isNational ? workload.nationalRoundTrip() : Duration.ZERO;
        if (mayBeIsolated(dialer) || mayBeIsolated(target) || roundTrip.isPositive()) {
          Link link = createServerLink(dialer.id(), target.id(), roundTrip);
          dials.add(new Dial("api", target.id(), openRoute(target.apiAddress(), link)));
          if (dialer.group().equals(target.group())) {
            dials.add(new Dial("raft", target.id(), openRoute(target.raftAddress(), link)));
          }
        }
      }
    }
    return dials;
  }

  /** Cuts the links of {@code nodeIds} and heals all others. */
  synchronized void setIsolated(Set<String> nodeIds) {
    siteLinks.forEach((siteId, link) -> setCut(link, nodeIds.contains(siteId)));
    serverLinks.forEach(
        (ends, link) ->
            setCut(link, nodeIds.contains(ends.dialerId()) || nodeIds.contains(ends.targetId())));
  }

  /** Traffic counts for the highest round that any node on this host has reported. */
  synchronized void recordRound(long round) {
    if (round > 0 && countersAtOpening.ceilingKey(round) == null) {
      countersAtOpening.put(round, readCounters());
    }
  }

  /** Returns the bytes on each site's link, by round and site id. */
  synchronized Map<Long, Map<String, Traffic>> measureSiteTraffic() {
    Map<Long, Map<String, Traffic>> traffic = new HashMap<>();
    Map<String, Traffic> later = readCounters();
    for (var opening : countersAtOpening.reversed().entrySet()) {
      Map<String, Traffic> differences = new HashMap<>(later);
      opening.getValue().forEach((id, start) -> differences.merge(id, start, Network::subtract));
      traffic.put(opening.getKey(), differences);
      later = opening.getValue();
    }
    return traffic;
  }

  @Override
  public void close() {
    proxy.close();
  }

  private static Traffic subtract(Traffic end, Traffic start) {
    return new Traffic(
        end.uploadedBytes() - start.uploadedBytes(),
        end.downloadedBytes() - start.downloadedBytes());
  }

  private static void setCut(Link link, boolean cut) {
    if (link.isCut() != cut) {
      link.setCut(cut);
    }
  }

  private Map<String, Traffic> readCounters() {
    Map<String, Traffic> counters = new HashMap<>();
    siteLinks.forEach(
        (id, link) ->
            counters.put(id, new Traffic(link.getUploadedBytes(), link.getDownloadedBytes())));
    return counters;
  }

  private boolean mayBeIsolated(Member server) {
    return isolatedTargets.stream()
        .anyMatch(
            target ->
                switch (target) {
                  case Target.Replicas replicas -> replicas.getGroupId().equals(server.group());
                  case Target.KeyHolder holder -> holder.formatId().equals(server.id());
                  case Target.Site _ -> false;
                });
  }

  /** A site's link covers all its replicas, so cutting off one replica takes a second hop. */
  private @Nullable Address getSiteEntryAddress(Member replica) throws IOException {
    if (mayBeIsolated(replica) && !siteEntryAddresses.containsKey(replica.id())) {
      Link link = createServerLink(ALL_SITES, replica.id(), Duration.ZERO);
      siteEntryAddresses.put(replica.id(), openRoute(replica.apiAddress(), link));
    }
    return siteEntryAddresses.getOrDefault(replica.id(), replica.apiAddress());
  }

  private Link createServerLink(String dialerId, String targetId, Duration roundTrip) {
    Link link = proxy.createLink(0, roundTrip);
    serverLinks.put(new Ends(dialerId, targetId), link);
    return link;
  }

  /** Each route has its own loopback address, and a port below those of the servers. */
  private Address openRoute(@Nullable Address target, Link link) throws IOException {
    InetSocketAddress resolved = Objects.requireNonNull(target).toSocketAddress();
    for (int attempt = 1; ; attempt++) {
      var address =
          new Address(
              LinkProxy.pickLoopbackHost(), ThreadLocalRandom.current().nextInt(1100, 2000));
      try {
        proxy.openRoute(address.toSocketAddress(), resolved, link);
        return address;
      } catch (BindException e) {
        if (attempt == MAX_BIND_ATTEMPTS) {
          throw e;
        }
      }
    }
  }
}
