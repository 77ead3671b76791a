package org.nareva.bench.host;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.Measurements.Traffic;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.network.Link;
import org.nareva.bench.network.LinkProxy;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Address;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/** The links whose proxy runs in this process. */
final class LocalNetwork implements Network {
  /** Stands for all sites at once, as the dialing end of a link. */
  private static final String ALL_SITES = "";

  private static final int MAX_BIND_ATTEMPTS = 100;

  /** A link, and its rate without faults. A site's own link has no single target. */
  private record Hop(String dialerId, String targetId, String protocol, Link link, double rate) {
    boolean isAffectedBy(NodeFault fault, Set<String> siteIds) {
      boolean isDialer = dialerId.equals(fault.nodeId());
      boolean isListed =
          dialerId.equals(ALL_SITES)
              ? fault.action() == Fault.Action.SLOW_LINK
                  && fault.peerIds().stream().anyMatch(siteIds::contains)
              : fault.peerIds().contains(isDialer ? targetId : dialerId);
      return fault.action().affectsLinks()
          && (isDialer || targetId.equals(fault.nodeId()))
          && (fault.peerIds().isEmpty() || isListed)
          && (fault.port().isEmpty() || fault.port().equals(protocol));
    }
  }

  private final LinkProxy proxy = new LinkProxy();
  private final Workload workload;

  private final Map<String, Double> slowdownsBySite = new HashMap<>();
  private final Map<String, Link> siteLinks = new HashMap<>();
  private final List<Hop> hops = new ArrayList<>();
  private final Map<String, Address> siteEntryAddresses = new HashMap<>();
  private final TreeMap<Long, Map<String, Traffic>> countersAtOpening = new TreeMap<>();

  LocalNetwork(Workload workload) {
    this.workload = workload;
    var plan = new SitePlan(workload);
    workload.listSites().forEach(s -> slowdownsBySite.put(s.formatId(), plan.getSlowdown(s)));
  }

  @Override
  public synchronized List<Dial> openRoutes(Member dialer, Roster roster) throws IOException {
    List<Dial> dials = new ArrayList<>();
    if (dialer.role() == Role.SITE) {
      double slowdown = Objects.requireNonNull(slowdownsBySite.get(dialer.id()));
      double rate = workload.linkMegabitsPerSecond() / slowdown;
      Link link = proxy.createLink(rate, workload.linkRoundTrip());
      siteLinks.put(dialer.id(), link);
      hops.add(new Hop(dialer.id(), "", "api", link, rate));
      for (Member target : listServingReplicas(roster, dialer.group())) {
        dials.add(
            new Dial("api", target.id(), openRoute(getSiteEntryAddress(dialer, target), link)));
      }
    } else if (dialer.role().isAggregator()) {
      Set<Member> targets = new LinkedHashSet<>(roster.getReplicas(dialer.group()));
      if (dialer.role() == Role.REGION) {
        targets.addAll(roster.getReplicas(Roster.NATIONAL_GROUP));
      } else {
        targets.addAll(roster.getKeyHolders());
      }
      roster.getRegionIds().forEach(regionId -> targets.addAll(roster.getReplicas(regionId)));
      targets.remove(dialer);
      for (Member target : targets) {
        boolean isNational = dialer.role() == Role.NATIONAL || target.role() == Role.NATIONAL;
        Duration roundTrip = isNational ? workload.nationalRoundTrip() : Duration.ZERO;
        if (mayHaveLinkFault(dialer) || mayHaveLinkFault(target) || roundTrip.isPositive()) {
          dials.add(openHop(dialer.id(), target, "api", roundTrip));
          if (dialer.group().equals(target.group())) {
            dials.add(openHop(dialer.id(), target, "raft", roundTrip));
          }
        }
      }
    }
    return dials;
  }

  @Override
  public synchronized void setFaults(List<NodeFault> faults) {
    for (Hop hop : hops) {
      boolean cut = false;
      double rate = hop.rate();
      for (NodeFault fault :
          faults.stream()
              .filter(each -> hop.isAffectedBy(each, slowdownsBySite.keySet()))
              .toList()) {
        if (fault.action() == Fault.Action.SLOW_LINK) {
          rate = rate == 0 ? fault.amount() : Math.min(rate, fault.amount());
        } else {
          cut = true;
        }
      }
      hop.link().setRate(rate);
      if (hop.link().isCut() != cut) {
        hop.link().setCut(cut);
      }
    }
  }

  @Override
  public synchronized void recordRound(long round) {
    if (round > 0 && countersAtOpening.ceilingKey(round) == null) {
      countersAtOpening.put(round, readCounters());
    }
  }

  @Override
  public synchronized Map<Long, Map<String, Traffic>> measureSiteTraffic() {
    Map<Long, Map<String, Traffic>> traffic = new HashMap<>();
    Map<String, Traffic> later = readCounters();
    for (var opening : countersAtOpening.reversed().entrySet()) {
      Map<String, Traffic> differences = new HashMap<>(later);
      opening
          .getValue()
          .forEach((id, start) -> differences.merge(id, start, LocalNetwork::subtract));
      traffic.put(opening.getKey(), differences);
      later = opening.getValue();
    }
    return traffic;
  }

  @Override
  public void close() {
    proxy.close();
  }

  /** Returns the replicas of a region's own group and of its standbys. */
  private static List<Member> listServingReplicas(Roster roster, String regionId) {
    return roster.getHostIds(regionId).stream()
        .flatMap(groupId -> roster.getReplicas(groupId).stream())
        .toList();
  }

  private static Traffic subtract(Traffic end, Traffic start) {
    return new Traffic(
        end.uploadedBytes() - start.uploadedBytes(),
        end.downloadedBytes() - start.downloadedBytes());
  }

  private Map<String, Traffic> readCounters() {
    Map<String, Traffic> counters = new HashMap<>();
    siteLinks.forEach(
        (id, link) ->
            counters.put(id, new Traffic(link.getUploadedBytes(), link.getDownloadedBytes())));
    return counters;
  }

  private boolean mayHaveLinkFault(Member server) {
    return workload.faults().stream()
        .filter(fault -> fault.action().affectsLinks())
        .anyMatch(fault -> fault.target().mayInclude(server.role(), server.group(), server.id()));
  }

  /** A site's link covers all its replicas, so a fault of one replica's takes a second hop. */
  private @Nullable Address getSiteEntryAddress(Member site, Member replica) throws IOException {
    if (workload.faults().stream()
        .filter(fault -> fault.action() == Fault.Action.PARTITION)
        .flatMap(
            fault -> Stream.concat(Stream.of(fault.target()), fault.options().peers().stream()))
        .anyMatch(end -> end.mayInclude(site.role(), site.group(), site.id()))) {
      return openHop(site.id(), replica, "api", Duration.ZERO).address();
    }
    if (mayHaveLinkFault(replica) && !siteEntryAddresses.containsKey(replica.id())) {
      siteEntryAddresses.put(
          replica.id(), openHop(ALL_SITES, replica, "api", Duration.ZERO).address());
    }
    return siteEntryAddresses.getOrDefault(replica.id(), replica.apiAddress());
  }

  private Dial openHop(String dialerId, Member target, String protocol, Duration roundTrip)
      throws IOException {
    Link link = proxy.createLink(0, roundTrip);
    hops.add(new Hop(dialerId, target.id(), protocol, link, 0));
    Address address = protocol.equals("api") ? target.apiAddress() : target.raftAddress();
    return new Dial(protocol, target.id(), openRoute(address, link));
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
