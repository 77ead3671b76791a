package org.nareva.bench.host;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.nareva.bench.control.Measurements.Traffic;
import org.nareva.bench.control.NodeFault;
import org.nareva.config.Address;
import org.nareva.config.Member;
import org.nareva.config.Roster;

/**
 * The proxies of the nodes that dial from this host: a shaped, counted link for each site, and a
 * link for each directed pair of servers that has a delay or may be cut. Everything else, readers
 * included, dials directly. Thread-safe.
 */
interface Network extends AutoCloseable {
  /** The address at which a node reaches the {@code "api"} or {@code "raft"} port of a target. */
  record Dial(String protocol, String targetId, Address address) {}

  /** Opens the routes that {@code dialer} needs. */
  List<Dial> openRoutes(Member dialer, Roster roster) throws IOException;

  /** Cuts or slows the links that {@code faults} affect, and heals all others. */
  void setFaults(List<NodeFault> faults);

  /** Traffic counts for the highest round that any node on this host has reported. */
  void recordRound(long round);

  /** Returns the bytes on each site's link, by round and site id. */
  Map<Long, Map<String, Traffic>> measureSiteTraffic();

  @Override
  void close();
}
