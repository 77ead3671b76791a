package org.nareva.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.privacy.SizeClasses;

/**
 * Everything that {@link Provisioner} needs to create a federation. Nodes are in roster order.
 *
 * @param initialModel the supplied version 0, which {@code settings} names by its hash
 * @param trainer for each site's own file. It is never part of the roster.
 * @param standbys by region id, for the regions that do not have the default
 */
public record FederationFile(
    String name,
    Settings settings,
    List<NodePlan> nodes,
    @Nullable InitialModel initialModel,
    @Nullable TrainerConfig trainer,
    Map<String, List<String>> standbys) {
  public FederationFile(
      String name,
      Settings settings,
      List<NodePlan> nodes,
      @Nullable InitialModel initialModel,
      @Nullable TrainerConfig trainer) {
    this(name, settings, nodes, initialModel, trainer, Map.of());
  }

  public FederationFile(String name, Settings settings, List<NodePlan> nodes) {
    this(name, settings, nodes, null, null);
  }

  public FederationFile {
    nodes = List.copyOf(nodes);
    Set<String> ids = new HashSet<>();
    for (NodePlan node : nodes) {
      ConfigException.require(
          ids.add(node.id().toLowerCase(Locale.ROOT)),
          "node id %s occurs twice; give each region its own id",
          node.id());
      ConfigException.require(
          !(node.records() instanceof RecordsConfig.Csv)
              || settings.records() != null
              || trainer != null,
          "%s has a CSV file; add a [records] table that describes its columns",
          node.id());
    }
    settings.requireCalibration(
        SizeClasses.create(
            nodes.stream()
                .filter(node -> node.role() == Role.SITE)
                .mapToInt(NodePlan::maxPatientCount)
                .toArray()));
  }

  /**
   * Reads a federation's TOML file.
   *
   * @throws ConfigException naming the file and the line or key
   */
  public static FederationFile load(Path file) {
    return TomlTable.read(file, FederationReader::read);
  }

  /**
   * Plans a federation on free loopback ports, with regions {@code region-0}, {@code region-1} and
   * so on. Each site has weight 1 and synthetic records with seed 0.
   */
  public static FederationFile createLocal(
      Settings settings, List<Integer> regionSizes, int regionalReplicas, int nationalReplicas) {
    List<NodePlan> nodes = new ArrayList<>();
    addLocalReplicas(nodes, Roster.NATIONAL_GROUP, nationalReplicas);
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      nodes.add(NodePlan.createKeyHolder(index, Endpoint.allocateLoopback()));
    }
    int hospitalIndex = 0;
    for (int regionIndex = 0; regionIndex < regionSizes.size(); regionIndex++) {
      String regionId = "region-" + regionIndex;
      addLocalReplicas(nodes, regionId, regionalReplicas);
      for (int index = 0; index < regionSizes.get(regionIndex); index++) {
        RecordsConfig records =
            new RecordsConfig.Synthetic(
                0, hospitalIndex++, RecordsConfig.Synthetic.DEFAULT_RECORD_COUNT);
        nodes.add(NodePlan.createSite(regionId, index, 1, records));
      }
    }
    nodes.add(NodePlan.createOperator());
    return new FederationFile("local", settings, nodes);
  }

  public FederationFile mapNodes(UnaryOperator<NodePlan> mapper) {
    return new FederationFile(
        name, settings, nodes.stream().map(mapper).toList(), initialModel, trainer, standbys);
  }

  /** Returns this federation with no standby for any region. */
  public FederationFile withoutStandbys() {
    Map<String, List<String>> empty = new HashMap<>();
    nodes.stream()
        .filter(node -> node.role() == Role.REGION)
        .forEach(node -> empty.put(node.group(), List.of()));
    return new FederationFile(name, settings, nodes, initialModel, trainer, empty);
  }

  private static void addLocalReplicas(List<NodePlan> nodes, String groupId, int replicaCount) {
    for (int index = 0; index < replicaCount; index++) {
      nodes.add(
          NodePlan.createReplica(
              groupId,
              index,
              Endpoint.allocateLoopback(),
              Endpoint.allocateLoopback(),
              FreePorts.allocateAddress()));
    }
  }
}
