package org.nareva.bench.control;

import java.nio.file.Path;
import org.nareva.protocol.config.FederationDirectory;

/** The layout of one run's files, shared by the runner and its children. */
public record WorkDirectory(Path path) {
  public Path getWorkloadFile() {
    return path.resolve("workload.json");
  }

  public FederationDirectory getFederation() {
    return new FederationDirectory(path.resolve("federation"));
  }

  public Path getHistoryDirectory() {
    return path.resolve("history");
  }

  public Path getLogDirectory() {
    return path.resolve("logs");
  }

  public Path getLogFile(String processName) {
    return getLogDirectory().resolve(processName + ".log");
  }

  /** Returns the copy of a node's data directory that a rollback in {@code round} restores. */
  public Path getSnapshotDirectory(String nodeId, long round) {
    return path.resolve("snapshots").resolve(nodeId + "-for-round-" + round);
  }
}
