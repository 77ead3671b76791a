package org.nareva.cli.backup;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.nareva.aggregator.group.StoredReplica;
import org.nareva.aggregator.state.Tier;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.storage.BackupRepository;
import org.nareva.storage.BlobId;
import org.nareva.storage.ReplicaBackup;
import picocli.CommandLine.Parameters;

/** The arguments of {@code backup} and {@code restore}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BackupOptions {
  @Parameters(
      index = "0",
      paramLabel = "NODE",
      description = "A replica's or a site's directory or node.toml.")
  Path node;

  @Parameters(index = "1", paramLabel = "DIRECTORY", description = "This node's backups.")
  Path directory;

  NodeConfig loadConfig() {
    NodeConfig config = NodeConfig.load(node);
    Role role = config.getSelf().role();
    if (role != Role.SITE && !role.isAggregator()) {
      throw new ConfigException(
          config.getSelf().id() + " needs no backup; only replicas and sites do");
    }
    return config;
  }

  /** Returns nothing for a site. */
  static Optional<ReplicaBackup> createReplicaBackup(
      NodeConfig config, BackupRepository repository) {
    Role role = config.getSelf().role();
    var format =
        new StoredReplica(role == Role.NATIONAL ? Tier.NATIONAL : Tier.REGIONAL, hasPeers(config));
    return role.isAggregator()
        ? Optional.of(new ReplicaBackup(config.getDataDirectory(), repository, format))
        : Optional.empty();
  }

  static boolean hasPeers(NodeConfig config) {
    return config.getSelf().role().isAggregator()
        && config.getRoster().getReplicas(config.getSelf().group()).size() > 1;
  }

  static String describePayloads(List<BlobId> ids) {
    return "%d of its payloads: %s"
        .formatted(
            ids.size(), describeFiles(ids.stream().map(BlobId::toFileName).sorted().toList()));
  }

  static String describeFiles(List<?> files) {
    return files.stream()
        .limit(10)
        .map(Object::toString)
        .collect(Collectors.joining(", ", "", files.size() > 10 ? ", ..." : ""));
  }

  static String getOwner(NodeConfig config) {
    return config.getSelf().id() + " " + config.getRoster().getFederation();
  }
}
