package org.nareva.config;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.privacy.PatientSum;

/**
 * Converts the tables of a federation's TOML file. See docs/reference/configuration.md for the
 * format.
 */
final class FederationReader {
  private static final int DEFAULT_BASE_PORT = 7400;
  private static final int DEFAULT_REPLICA_COUNT = 3;
  private static final int MAX_REPLICA_COUNT = 9;
  private static final int MAX_SITE_COUNT = 20_000;

  private final long syntheticSeed;
  private final int recordCount;
  private final Set<Address> usedAddresses = new HashSet<>();
  private int nextPort;
  private int siteCount;
  private final Map<String, List<String>> standbys = new HashMap<>();

  private FederationReader(TomlTable root) {
    nextPort = root.get("base_port", value -> value.asInt(1, 65_535), DEFAULT_BASE_PORT);
    syntheticSeed = root.get("synthetic_seed", TomlValue::asLong, 0L);
    recordCount =
        root.get("record_count", TomlValue::asInt, RecordsConfig.Synthetic.DEFAULT_RECORD_COUNT);
  }

  static FederationFile read(TomlTable root) {
    FederationReader reader = new FederationReader(root);
    List<NodePlan> nodes = new ArrayList<>();
    nodes.addAll(
        root.readTable("national", table -> reader.readReplicas(table, Roster.NATIONAL_GROUP)));
    nodes.addAll(
        readNodes(
            root.getOrDefault("key_holders", Roster.KEY_HOLDER_COUNT),
            Roster.KEY_HOLDER_COUNT,
            Roster.KEY_HOLDER_COUNT,
            reader::readKeyHolder));
    for (TomlValue region : root.get("regions").asArray()) {
      nodes.addAll(region.asTable(reader::readRegion));
    }
    nodes.add(NodePlan.createOperator());
    ConfigException.require(reader.siteCount > 0, "regions must hold at least one site");
    FederationTerms terms = FederationTerms.read(root, reader.siteCount, /* previous= */ null);
    TrainerConfig trainer = TrainerConfig.find(root).orElse(null);
    // A misspelled table leaves defaults in place, which must not be blamed for a missing modulus.
    root.rejectUnknownKeys();
    return new FederationFile(
        terms.name(), terms.settings(), nodes, terms.initialModel(), trainer, reader.standbys);
  }

  /** Reads a federation file whose members come from signing requests, and ignores its nodes. */
  static FederationTerms readTerms(TomlTable root, int siteCount, @Nullable Settings previous) {
    List.of(
            "base_port",
            "synthetic_seed",
            "record_count",
            "national",
            "key_holders",
            "regions",
            "trainer")
        .forEach(root::find);
    return FederationTerms.read(root, siteCount, previous);
  }

  private List<NodePlan> readRegion(TomlTable table) {
    String id = table.get("id").convert(Member::requireId);
    ConfigException.require(
        !id.equalsIgnoreCase(Roster.NATIONAL_GROUP), "region id \"%s\" is reserved", id);
    table
        .find("standbys")
        .ifPresent(
            list -> standbys.put(id, list.asArray().stream().map(TomlValue::asString).toList()));
    List<NodePlan> nodes = new ArrayList<>(readReplicas(table, id));
    nodes.addAll(
        readNodes(
            table.get("sites"),
            1,
            Roster.MAX_REGION_SITES,
            (site, index) -> readSite(site, id, index)));
    return nodes;
  }

  private NodePlan readSite(TomlTable table, String regionId, int index) {
    int hospitalIndex = siteCount++;
    ConfigException.require(siteCount <= MAX_SITE_COUNT, "more than %d sites", MAX_SITE_COUNT);
    double weight = table.get("weight", TomlValue::asDouble, 1.0);
    ConfigException.require(weight > 0 && weight <= 1, "weight must be in (0, 1], not %s", weight);
    RecordsConfig records =
        table
            .find("csv")
            .<RecordsConfig>map(csv -> new RecordsConfig.Csv(csv.asPath()))
            .orElseGet(
                () ->
                    new RecordsConfig.Synthetic(
                        syntheticSeed,
                        hospitalIndex,
                        table.get("record_count", TomlValue::asInt, recordCount)));
    int maxPatientCount = table.get("max_patients", TomlValue::asInt, 0);
    ConfigException.require(
        maxPatientCount >= 0 && maxPatientCount <= PatientSum.MAX_PATIENT_COUNT,
        "max_patients must be in [0, %d], not %d",
        PatientSum.MAX_PATIENT_COUNT,
        maxPatientCount);
    return NodePlan.createSite(regionId, index, weight, records)
        .withMaxPatientCount(maxPatientCount);
  }

  private List<NodePlan> readReplicas(TomlTable group, String groupId) {
    return readNodes(
        group.getOrDefault("replicas", DEFAULT_REPLICA_COUNT),
        1,
        MAX_REPLICA_COUNT,
        (table, index) -> {
          int port = readPort(table, 3);
          return NodePlan.createReplica(
              groupId,
              index,
              readEndpoint(table, port),
              readEndpoint(table, port + 1),
              Address.createLoopback(readEndpoint(table, port + 2).listenAddress().port()));
        });
  }

  private NodePlan readKeyHolder(TomlTable table, int index) {
    return NodePlan.createKeyHolder(index, readEndpoint(table, readPort(table, 1)));
  }

  /** Returns the first of a node's {@code portCount} consecutive ports. */
  private int readPort(TomlTable table, int portCount) {
    int defaultPort = nextPort;
    nextPort += portCount;
    return table.get("port", TomlValue::asInt, defaultPort);
  }

  private Endpoint readEndpoint(TomlTable table, int port) {
    String host = table.get("host", TomlValue::asString, Address.LOOPBACK_HOST);
    Address address = new Address(host, port);
    ConfigException.require(
        usedAddresses.add(address),
        "%s is used by two nodes; a replica takes port, port + 1 and port + 2",
        address);
    return new Endpoint(
        address, new Address(table.get("listen_host", TomlValue::asString, host), port));
  }

  /** Reads an array with one table for each node, or a count of nodes that have default keys. */
  private static List<NodePlan> readNodes(
      TomlValue value, int minimum, int maximum, BiFunction<TomlTable, Integer, NodePlan> reader) {
    List<TomlValue> tables = value.asTables(minimum, maximum);
    return IntStream.range(0, tables.size())
        .mapToObj(index -> tables.get(index).asTable(table -> reader.apply(table, index)))
        .toList();
  }
}
