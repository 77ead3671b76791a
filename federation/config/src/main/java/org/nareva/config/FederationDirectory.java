package org.nareva.config;

import java.nio.file.Path;

/** The layout that {@link Provisioner} writes. */
public record FederationDirectory(Path path) {
  public Path getRosterFile() {
    return path.resolve("roster");
  }

  public Path getRootKeyFile() {
    return path.resolve("root.key");
  }

  /** Returns {@code nodes/<id>/node.toml}, or {@code operator/node.toml} for the operator. */
  public Path getNodeFile(String id) {
    Path parent = id.equals(NodePlan.OPERATOR_ID) ? path : path.resolve("nodes");
    return parent.resolve(id).resolve(NodeConfig.FILE_NAME);
  }

  public NodeConfig loadNode(String id) {
    return NodeConfig.load(getNodeFile(id));
  }

  public NodeConfig loadOperator() {
    return loadNode(NodePlan.OPERATOR_ID);
  }
}
