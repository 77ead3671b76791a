package org.nareva.protocol.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.config.NodePlan.Endpoint;
import tools.jackson.databind.node.ObjectNode;

/** Creates the root key, the signed roster, and each node's keys and configuration. */
public final class Provisioner {
  private static final long FIRST_ROSTER_VERSION = 1;

  private Provisioner() {}

  /**
   * Writes a new federation. The roster is written last, so no node of a partial one can start.
   *
   * @throws ConfigException if the federation is invalid or {@code directory} is not empty; nothing
   *     has been written
   * @throws UncheckedIOException if a write fails
   */
  public static FederationDirectory create(FederationFile federation, Path directory) {
    FederationDirectory layout = new FederationDirectory(directory.toAbsolutePath().normalize());
    List<NodePlan> nodes = federation.nodes();
    try {
      requireEmpty(directory);
      Ed25519PrivateKeyParameters rootKey = new Ed25519PrivateKeyParameters(new SecureRandom());
      ByteString rootPublicKey = Signatures.getPublicKey(rootKey);
      List<Identity> identities =
          nodes.parallelStream().map(node -> Identity.generate(node.id())).toList();
      List<Member> members =
          IntStream.range(0, nodes.size())
              .parallel()
              .mapToObj(index -> createMember(nodes.get(index), identities.get(index)))
              .toList();
      Settings settings = federation.settings();
      Roster roster =
          Roster.sign(rootKey, federation.name(), FIRST_ROSTER_VERSION, settings, members);
      String policy = new SitePolicy(settings.budget(), settings.minSites()).toToml();

      Files.createDirectories(layout.path());
      PemFiles.writeSigningKey(layout.getRootKeyFile(), rootKey);
      IntStream.range(0, nodes.size())
          .parallel()
          .forEach(
              index ->
                  writeNode(
                      layout,
                      nodes.get(index),
                      identities.get(index),
                      rootPublicKey,
                      policy,
                      federation));
      InitialModel model = federation.initialModel();
      if (model != null) {
        model.write(InitialModel.getFile(layout.getRosterFile()));
      }
      Files.write(layout.getRosterFile(), roster.toBytes().toByteArray());
      return layout;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void requireEmpty(Path directory) throws IOException {
    if (Files.exists(directory)) {
      ConfigException.require(Files.isDirectory(directory), "%s is not a directory", directory);
      try (Stream<Path> entries = Files.list(directory)) {
        ConfigException.require(
            entries.findAny().isEmpty(), "%s is not empty; name a new directory", directory);
      }
    }
  }

  static Member createMember(NodePlan node, Identity identity) {
    return new Member(
        node.id(),
        node.role(),
        node.group(),
        node.weight(),
        node.api() == null ? null : node.api().rosterAddress(),
        node.raft() == null ? null : node.raft().rosterAddress(),
        Member.computeCertificateHash(identity.getCertificate()),
        identity.getPublicSigningKey(),
        List.of());
  }

  private static void writeNode(
      FederationDirectory layout,
      NodePlan node,
      Identity identity,
      ByteString rootPublicKey,
      String policy,
      FederationFile federation) {
    TrainerConfig trainer = federation.trainer();
    Path file = layout.getNodeFile(node.id());
    Path directory = file.resolveSibling("");
    ObjectNode table =
        Mappers.JSON
            .createObjectNode()
            .put("id", node.id())
            .put("roster", directory.relativize(layout.getRosterFile()).toString())
            .put("root_public_key", Hashes.toHex(rootPublicKey));
    addLocalKeys(table, node);
    if (trainer != null && node.role() == Role.SITE) {
      trainer.writeTo(table);
    }
    if (node.role() == Role.NATIONAL) {
      ValidationConfig.writeDefault(federation, table);
    }
    try {
      Files.createDirectories(directory);
      identity.save(directory);
      ConfigFiles.createPrivate(file, Mappers.TOML.writeValueAsString(table));
      if (node.role() == Role.SITE) {
        ConfigFiles.createPrivate(directory.resolve(NodeConfig.POLICY_FILE_NAME), policy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void addLocalKeys(ObjectNode table, NodePlan node) {
    addListenAddress(table, "api_listen", node.api());
    addListenAddress(table, "raft_listen", node.raft());
    HttpConfig http = node.http();
    if (http != null) {
      ObjectNode httpTable = table.putObject("http").put("listen", http.listen().toString());
      addPath(httpTable, "certificate", http.certificate());
      addPath(httpTable, "key", http.key());
      if (http.token() != null) {
        httpTable.put("token", http.token());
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
