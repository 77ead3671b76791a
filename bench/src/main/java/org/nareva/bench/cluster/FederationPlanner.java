package org.nareva.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingSettings;
import org.nareva.protocol.config.Address;
import org.nareva.protocol.config.FederationFile;
import org.nareva.protocol.config.NodePlan;
import org.nareva.protocol.config.NodePlan.Endpoint;
import org.nareva.protocol.config.RecordsConfig;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Schedule;
import org.nareva.protocol.config.Settings;

/**
 * Turns a workload into a federation.
 *
 * <p>Servers listen on one random loopback address for the run, on ports below the ephemeral range.
 * So neither another run nor an outgoing connection takes the port of a killed node.
 */
final class FederationPlanner {
  private final Workload workload;
  private final String host;
  private int nextPort;

  FederationPlanner(Workload workload) {
    this.workload = workload;
    RandomGenerator random = new SecureRandom();
    host =
        "127.%d.%d.%d"
            .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
    nextPort = random.nextInt(2000, 5000);
  }

  FederationFile planFederation(Network network) {
    List<NodePlan> servers = new ArrayList<>();
    addReplicas(servers, Roster.NATIONAL_GROUP, workload.nationalReplicas());
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      servers.add(NodePlan.createKeyHolder(index, new Endpoint(allocateAddress())));
    }
    for (int region = 0; region < workload.regions().size(); region++) {
      addReplicas(servers, SiteIndex.formatRegionId(region), workload.regionalReplicas());
    }
    List<NodePlan> nodes = new ArrayList<>(servers);
    var plan = new SitePlan(workload);
    int hospitalIndex = 0;
    for (SiteIndex site : workload.listSites()) {
      var records =
          new RecordsConfig.Synthetic(workload.seed(), hospitalIndex++, plan.getRecordCount(site));
      nodes.add(NodePlan.createSite(site.formatRegionId(), site.site(), 1, records));
    }
    nodes.add(NodePlan.createOperator());
    return new FederationFile("bench", createSettings(), nodes)
        .mapNodes(node -> network.openRoutes(node, servers));
  }

  private Settings createSettings() {
    var schedule =
        new Schedule(
            workload.period(),
            workload.deadline(),
            workload.getGrace(),
            workload.siteTimeout(),
            workload.siteTimeout(),
            workload.rounds(),
            true);
    return new Settings(
        workload.dimension(),
        workload.budget(),
        workload.minSites(),
        workload.floorFraction(),
        Settings.DEFAULT_CLIP_NORM,
        ServerOptimizer.computeDefaultRate(
            Settings.DEFAULT_CLIP_NORM, workload.getSiteCount(), workload.budget().plannedRounds()),
        TrainingSettings.DEFAULT,
        null,
        schedule);
  }

  private void addReplicas(List<NodePlan> servers, String groupId, int replicaCount) {
    for (int index = 0; index < replicaCount; index++) {
      servers.add(
          NodePlan.createReplica(
              groupId,
              index,
              new Endpoint(allocateAddress()),
              new Endpoint(allocateAddress()),
              allocateAddress()));
    }
  }

  /** Skips ports on which another program listens at every address. */
  private Address allocateAddress() {
    while (true) {
      var address = new Address(host, nextPort++);
      try (var socket = new ServerSocket()) {
        socket.bind(address.toSocketAddress());
        return address;
      } catch (BindException _) {
        // Try the next port.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
