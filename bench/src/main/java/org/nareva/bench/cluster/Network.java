package org.nareva.bench.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.network.Link;
import org.nareva.bench.network.LinkProxy;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;
import org.nareva.protocol.config.Address;
import org.nareva.protocol.config.NodePlan;
import org.nareva.protocol.config.Role;

/**
 * The proxies between nodes: a shaped, counted link for each site, and a link for each directed
 * pair of servers of which one may be isolated. Everything else, readers included, dials directly.
 */
public final class Network implements AutoCloseable {
  /** Stands for all sites at once, as the dialing end of a link. */
  private static final String ALL_SITES = "";

  public record Traffic(long uploadedBytes, long downloadedBytes) {}

  private record Ends(String dialerId, String targetId) {}

  private final LinkProxy proxy = new LinkProxy();
  private final Set<Target> isolatedTargets;
  private final Map<String, Link> siteLinks = new HashMap<>();
  private final Map<Ends, Link> serverLinks = new HashMap<>();
  private final Map<String, Address> siteEntryAddresses = new HashMap<>();

  /** Holds a node once for each fault that isolates it now. */
  private final List<String> isolatedIds = new ArrayList<>();

  Network(Workload workload) {
    isolatedTargets =
        workload.faults().stream()
            .filter(fault -> fault.action() == Fault.Action.ISOLATE)
            .map(Fault::target)
            .collect(Collectors.toSet());
    var plan = new SitePlan(workload);
    for (SiteIndex site : workload.listSites()) {
      double megabitsPerSecond = workload.linkMegabitsPerSecond() / plan.getSlowdown(site);
      siteLinks.put(site.formatId(), proxy.createLink(megabitsPerSecond, workload.linkRoundTrip()));
    }
  }

  /** Opens the routes that {@code dialer} needs, and returns its plan with their addresses. */
  synchronized NodePlan openRoutes(NodePlan dialer, List<NodePlan> servers) {
    Map<String, Address> apiDial = new HashMap<>();
    Map<String, Address> raftDial = new HashMap<>();
    for (NodePlan target : servers) {
      if (!isDialed(dialer, target)) {
        continue;
      }
      if (dialer.role() == Role.SITE) {
        Link link = Objects.requireNonNull(siteLinks.get(dialer.id()));
        apiDial.put(target.id(), openRoute(getSiteEntryAddress(target), link));
      } else if (mayBeIsolated(dialer) || mayBeIsolated(target)) {
        Link link = createServerLink(dialer.id(), target.id());
        apiDial.put(target.id(), openRoute(getListenAddress(target.api()), link));
        if (dialer.group().equals(target.group())) {
          raftDial.put(target.id(), openRoute(getListenAddress(target.raft()), link));
        }
      }
    }
    return dialer.withDial(apiDial, raftDial);
  }

  public synchronized void isolate(String nodeId) {
    isolatedIds.add(nodeId);
    updateLinks(nodeId);
  }

  /** Undoes one {@link #isolate}. */
  public synchronized void reconnect(String nodeId) {
    isolatedIds.remove(nodeId);
    updateLinks(nodeId);
  }

  /** Returns the bytes on each site's link so far, by site id. */
  public Map<String, Traffic> measureSiteTraffic() {
    Function<Link, Traffic> measure =
        link -> new Traffic(link.getUploadedBytes(), link.getDownloadedBytes());
    return siteLinks.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, measure.compose(Map.Entry::getValue)));
  }

  @Override
  public void close() {
    proxy.close();
  }

  private static boolean isDialed(NodePlan dialer, NodePlan target) {
    boolean isPeer = dialer.group().equals(target.group()) && !dialer.id().equals(target.id());
    return switch (dialer.role()) {
      case SITE -> isPeer;
      case REGION -> isPeer || target.role() == Role.NATIONAL;
      case NATIONAL -> isPeer || target.role() == Role.KEY_HOLDER;
      case KEY_HOLDER, OPERATOR -> false;
    };
  }

  private boolean mayBeIsolated(NodePlan server) {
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
  private Address getSiteEntryAddress(NodePlan replica) {
    Address address = getListenAddress(replica.api());
    return mayBeIsolated(replica)
        ? siteEntryAddresses.computeIfAbsent(
            replica.id(), id -> openRoute(address, createServerLink(ALL_SITES, id)))
        : address;
  }

  private Link createServerLink(String dialerId, String targetId) {
    Link link = proxy.createLink(0, Duration.ZERO);
    serverLinks.put(new Ends(dialerId, targetId), link);
    return link;
  }

  private Address openRoute(Address target, Link link) {
    return Address.createLoopback(proxy.openRoute(target.toSocketAddress(), link));
  }

  private static Address getListenAddress(NodePlan.@Nullable Endpoint endpoint) {
    return Objects.requireNonNull(endpoint).listenAddress();
  }

  private void updateLinks(String nodeId) {
    Link siteLink = siteLinks.get(nodeId);
    if (siteLink != null) {
      siteLink.setCut(isolatedIds.contains(nodeId));
    }
    serverLinks.forEach(
        (ends, link) -> {
          if (ends.dialerId().equals(nodeId) || ends.targetId().equals(nodeId)) {
            link.setCut(
                isolatedIds.contains(ends.dialerId()) || isolatedIds.contains(ends.targetId()));
          }
        });
  }
}
