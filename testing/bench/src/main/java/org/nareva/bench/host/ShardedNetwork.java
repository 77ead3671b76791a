package org.nareva.bench.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.nareva.bench.control.Measurements;
import org.nareva.bench.control.Measurements.Traffic;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/**
 * Distributes the links over processes, since each process has its own limit of file descriptors.
 * The host's own process has the servers' links and the first sites'.
 */
final class ShardedNetwork implements Network {
  /** A site takes a listener for each of 9 replicas, and 2 to 4 sockets for each connection. */
  static final int SITES_PER_SHARD = 500;

  private final WorkDirectory directory;
  private final List<Network> shards = new ArrayList<>();
  private int siteCount;
  private List<NodeFault> linkFaults = List.of();
  private long recordedRound;

  ShardedNetwork(Workload workload, WorkDirectory directory) {
    this.directory = directory;
    shards.add(new LocalNetwork(workload));
  }

  @Override
  public synchronized List<Dial> openRoutes(Member dialer, Roster roster) throws IOException {
    int index = dialer.role() == Role.SITE ? siteCount++ / SITES_PER_SHARD : 0;
    if (index == shards.size()) {
      shards.add(new NetworkProcess(directory, dialer.id(), "links-" + index));
    }
    return shards.get(index).openRoutes(dialer, roster);
  }

  @Override
  public synchronized void setFaults(List<NodeFault> faults) {
    List<NodeFault> current = faults.stream().filter(each -> each.action().affectsLinks()).toList();
    if (!current.equals(linkFaults)) {
      shards.parallelStream().forEach(shard -> shard.setFaults(current));
      linkFaults = current;
    }
  }

  @Override
  public synchronized void recordRound(long round) {
    if (round > recordedRound) {
      recordedRound = round;
      shards.forEach(shard -> shard.recordRound(round));
    }
  }

  @Override
  public synchronized Map<Long, Map<String, Traffic>> measureSiteTraffic() {
    return Measurements.combine(
            shards.stream()
                .map(shard -> new Measurements(Map.of(), shard.measureSiteTraffic()))
                .toList())
        .traffic();
  }

  @Override
  public synchronized void close() {
    shards.forEach(Network::close);
  }
}
