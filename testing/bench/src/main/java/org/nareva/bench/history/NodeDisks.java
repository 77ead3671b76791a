package org.nareva.bench.history;

import java.io.IOException;
import java.util.List;

/** The nodes' files, wherever they are. An IOException means that a disk cannot be examined. */
public interface NodeDisks {
  record Artifact(String hash, long size) {
    public Artifact {
      if (!hash.matches("[0-9a-f]{64}")) {
        throw new IllegalArgumentException("hash is not a SHA-256 in hex: " + hash);
      }
    }
  }

  /** Returns whether the replica has a file of the right name and size for every artifact. */
  boolean holdsArtifacts(String replicaId, List<Artifact> artifacts, boolean verifiesHashes)
      throws IOException, InterruptedException;

  /** Returns the files of aggregators and key holders, logs included, that contain the marker. */
  List<String> findMarkedFiles() throws IOException, InterruptedException;
}
