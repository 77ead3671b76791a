package org.nareva.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.Parallel;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.history.Replica;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.config.Address;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import tools.jackson.databind.json.JsonMapper;

/** The federation of one run as files on the runner, from which each host gets its own nodes'. */
final class Provisioning {
  private final Map<ProcessPlan, Address> placement;
  private final FederationDirectory federation;
  private final @Nullable ReadCredentials credentials;

  /** Asks each host for ports, then writes the federation to {@code directory}. */
  Provisioning(
      Cluster.Setup setup,
      Map<ProcessPlan, Address> placement,
      Map<Address, HostClient> clients,
      Path directory)
      throws IOException, InterruptedException {
    this.placement = placement;
    credentials = setup.usesReadTls() ? ReadCredentials.generate(clients.keySet()) : null;
    Map<String, Iterator<Endpoint>> endpoints = prepareHosts(setup.workloadJson(), clients);
    try {
      FederationFile file =
          new FederationPlanner(setup.workload(), endpoints)
              .planFederation(placement.keySet())
              .mapNodes(node -> addReadCredentials(node, directory));
      federation = Provisioner.create(file, directory);
    } catch (ConfigException e) {
      throw new InvalidWorkloadException(String.valueOf(e.getMessage()), e);
    }
    if (credentials != null) {
      credentials.writeFiles(directory);
    }
    JsonMapper.shared()
        .writeValue(
            directory.resolve(WorkDirectory.READ_ENDPOINTS),
            placement.keySet().stream()
                .filter(plan -> plan.role() == Role.REGION && setup.workload().sitesRead())
                .map(plan -> Replica.of(federation.loadNode(plan.name()), getReadToken()))
                .toList());
  }

  FederationDirectory getFederation() {
    return federation;
  }

  @Nullable String getReadToken() {
    return credentials == null ? null : credentials.token();
  }

  @Nullable SSLContext createReaderContext() throws IOException {
    return credentials == null ? null : credentials.createClientContext();
  }

  List<ProcessPlan> listProcesses(Address host) {
    return placement.keySet().stream().filter(plan -> host.equals(placement.get(plan))).toList();
  }

  /** Returns the hosts of the peers and of the national group of this host's replicas. */
  List<String> listPeers(Address host) {
    Set<String> groupIds = new HashSet<>();
    for (ProcessPlan plan : listProcesses(host)) {
      if (plan.role().isAggregator()) {
        groupIds.addAll(List.of(plan.groupId(), Roster.NATIONAL_GROUP));
      }
    }
    return placement.entrySet().stream()
        .filter(each -> each.getKey().role().isAggregator() && !each.getValue().equals(host))
        .filter(each -> groupIds.contains(each.getKey().groupId()))
        .map(each -> each.getValue().toString())
        .distinct()
        .toList();
  }

  /** Returns the files that {@code host} needs, as {@link HostRequest.Install} takes them. */
  Map<String, String> readFiles(Address host) throws IOException {
    Path root = federation.path();
    List<Path> files =
        new ArrayList<>(
            List.of(federation.getRosterFile(), root.resolve(WorkDirectory.READ_ENDPOINTS)));
    if (credentials != null) {
      files.add(root.resolve(WorkDirectory.HTTP_CERTIFICATE));
      files.add(root.resolve(WorkDirectory.HTTP_KEY));
    }
    for (ProcessPlan plan : listProcesses(host)) {
      for (String nodeId : plan.nodeIds()) {
        try (Stream<Path> entries = Files.list(federation.getNodeFile(nodeId).resolveSibling(""))) {
          entries.filter(Files::isRegularFile).forEach(files::add);
        }
      }
    }
    Map<String, String> contents = new HashMap<>();
    for (Path file : files) {
      contents.put(
          root.relativize(file).toString(),
          Base64.getEncoder().encodeToString(Files.readAllBytes(file)));
    }
    return contents;
  }

  /**
   * Returns the free endpoints of each server's host, by node id. They lie below the ephemeral
   * range, so no outgoing connection takes the port of a killed node.
   */
  private Map<String, Iterator<Endpoint>> prepareHosts(
      String workloadJson, Map<Address, HostClient> clients)
      throws IOException, InterruptedException {
    Map<HostClient, HostRequest.Prepare> requests = new LinkedHashMap<>();
    // Hosts may share a machine, so each searches a range of its own.
    int firstPort = ThreadLocalRandom.current().nextInt(2000, 5000);
    for (HostClient client : clients.values()) {
      List<ProcessPlan> plans = listProcesses(client.address());
      int portCount = 3 * (int) plans.stream().filter(plan -> plan.role() != Role.SITE).count();
      requests.put(client, new HostRequest.Prepare(workloadJson, plans, firstPort, portCount));
      firstPort += 2 * portCount;
    }
    Map<String, Iterator<Endpoint>> endpoints = new ConcurrentHashMap<>();
    Parallel.mapAll(
        requests.entrySet(),
        request -> {
          Iterator<Endpoint> free = prepareHost(request.getKey(), request.getValue()).iterator();
          request.getValue().processes().forEach(plan -> endpoints.put(plan.name(), free));
          return true;
        });
    return endpoints;
  }

  private static List<Endpoint> prepareHost(HostClient client, HostRequest.Prepare request)
      throws IOException, InterruptedException {
    HostRequest.FreeAddresses free =
        client.callWithRetries(
            request,
            HostRequest.FreeAddresses.class,
            Duration.ofMinutes(2),
            Duration.ofSeconds(30));
    return free.ports().stream()
        .map(
            port ->
                new Endpoint(
                    new Address(client.address().host(), port),
                    new Address(free.listenHost(), port)))
        .toList();
  }

  private NodePlan addReadCredentials(NodePlan node, Path directory) {
    HttpConfig http = node.http();
    if (http == null) {
      return node;
    }
    String listenHost = Objects.requireNonNull(node.api()).listenAddress().host();
    var listen = new Address(listenHost, http.listen().port());
    return node.withHttp(
        credentials == null
            ? new HttpConfig(listen, null, null)
            : new HttpConfig(
                listen,
                directory.resolve(WorkDirectory.HTTP_CERTIFICATE),
                directory.resolve(WorkDirectory.HTTP_KEY),
                /* requiresToken= */ true));
  }
}
