package org.nareva.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.nareva.protocol.v1.RosterDocument;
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
      ConfigFiles.requireEmpty(directory);
      RootKey rootKey = RootKey.generate(KeyOrigin.INIT);
      ByteString rootPublicKey = rootKey.getPublicKey();
      List<Identity> identities =
          nodes.parallelStream().map(node -> Identity.generate(node.id())).toList();
      List<Member> members =
          IntStream.range(0, nodes.size())
              .parallel()
              .mapToObj(
                  index -> nodes.get(index).createMember(identities.get(index), KeyOrigin.INIT))
              .toList();
      Settings settings = federation.settings();
      RosterDocument.Builder additions = RosterDocument.newBuilder();
      federation
          .standbys()
          .forEach(
              (id, standbyIds) ->
                  additions.putStandbys(id, Standbys.createList(id, standbyIds, members)));
      Roster roster =
          rootKey.signRoster(
              federation.name(), FIRST_ROSTER_VERSION, settings, members, additions.build());
      // Whoever runs init holds every site's files, and chose their trainer.
      boolean trustsTrainer =
          settings.unit() == PrivacyUnit.PATIENT && settings.optimizer() == Optimizer.AVERAGING;
      String policy = SitePolicy.create(settings, trustsTrainer).toToml();

      Files.createDirectories(layout.path());
      rootKey.save(layout.getRootKeyFile());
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
        NodeToml.createTable(node, directory.relativize(layout.getRosterFile()), rootPublicKey);
    if (trainer != null && node.role() == Role.SITE) {
      trainer.writeTo(table);
    }
    if (node.role() == Role.NATIONAL) {
      ValidationConfig.writeDefault(federation, table);
    }
    try {
      Files.createDirectories(directory);
      identity.save(directory);
      if (node.role() == Role.KEY_HOLDER) {
        FirstStartMarker.writeMarker(directory);
      }
      ConfigFiles.createPrivate(file, Mappers.TOML.writeValueAsString(table));
      if (node.role() == Role.SITE) {
        ConfigFiles.createPrivate(directory.resolve(NodeConfig.POLICY_FILE_NAME), policy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
