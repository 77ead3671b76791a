package org.nareva.config;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.protocol.Hashes;
import tools.jackson.databind.node.ObjectNode;

/** Converts a {@link NodePlan} to the {@code node.toml} that {@link NodeConfig} reads. */
final class NodeToml {
  private NodeToml() {}

  static ObjectNode createTable(NodePlan node, Path rosterFile, ByteString rootPublicKey) {
    ObjectNode table =
        Mappers.JSON
            .createObjectNode()
            .put("id", node.id())
            .put("roster", rosterFile.toString())
            .put("root_public_key", Hashes.toHex(rootPublicKey));
    addListenAddress(table, "api_listen", node.api());
    addListenAddress(table, "raft_listen", node.raft());
    HttpConfig http = node.http();
    if (http != null) {
      ObjectNode httpTable = table.putObject("http").put("listen", http.listen().toString());
      addPath(httpTable, "certificate", http.certificate());
      addPath(httpTable, "key", http.key());
      if (http.requiresToken()) {
        httpTable.put("require_token", true);
      }
    }
    switch (node.records()) {
      case RecordsConfig.Csv csv -> addPath(table.putObject("records"), "csv", csv.path());
      case RecordsConfig.Synthetic synthetic ->
          table
              .putObject("records")
              .put("synthetic_seed", synthetic.seed())
              .put("hospital_index", synthetic.hospitalIndex())
              .put("record_count", synthetic.recordCount());
      case null -> {}
    }
    addOverrides(table, "api", node.apiDial());
    addOverrides(table, "raft", node.raftDial());
    return table;
  }

  private static void addListenAddress(ObjectNode table, String key, @Nullable Endpoint endpoint) {
    if (endpoint != null) {
      table.put(key, endpoint.listenAddress().toString());
    }
  }

  private static void addPath(ObjectNode table, String key, @Nullable Path path) {
    if (path != null) {
      table.put(key, path.toAbsolutePath().toString());
    }
  }

  private static void addOverrides(ObjectNode table, String key, Map<String, Address> addresses) {
    new TreeMap<>(addresses)
        .forEach(
            (id, address) ->
                table
                    .withObjectProperty("dial")
                    .withObjectProperty(key)
                    .put(id, address.toString()));
  }
}
