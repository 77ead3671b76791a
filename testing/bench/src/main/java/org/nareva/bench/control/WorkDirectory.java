package org.nareva.bench.control;

import java.nio.file.Path;
import org.nareva.config.FederationDirectory;

/**
 * The layout of one run's files on a host, shared with its children.
 *
 * @param dataPath holds the nodes' data directories and nothing else
 */
public record WorkDirectory(Path path, Path dataPath) {
  /** The read API's certificate and key, in the federation's directory. */
  public static final String HTTP_CERTIFICATE = "http.crt";

  public static final String READ_ENDPOINTS = "read_endpoints.json";
  public static final String HTTP_KEY = "http.key";

  public Path getWorkloadFile() {
    return path.resolve("workload.json");
  }

  public FederationDirectory getFederation() {
    return new FederationDirectory(path.resolve("federation"));
  }

  /** Returns where the children write their history, until the runner has copied it. */
  public Path getHistoryDirectory() {
    return path.resolve("host-history");
  }

  public Path getAgentJar() {
    return path.resolve("agent.jar");
  }

  public Path getLogDirectory() {
    return path.resolve("logs");
  }

  public Path getLogFile(String processName) {
    return getLogDirectory().resolve(processName + ".log");
  }

  public Path getDataDirectory(String nodeId) {
    return dataPath.resolve(nodeId);
  }

  /** Returns the copy of a node's data directory that a rollback in {@code round} restores. */
  public Path getSnapshotDirectory(String nodeId, long round) {
    return path.resolve("snapshots").resolve(nodeId + "-for-round-" + round);
  }
}
