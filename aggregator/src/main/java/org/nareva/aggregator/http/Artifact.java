package org.nareva.aggregator.http;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** The files of a version, under their names in the read API. */
enum Artifact {
  WEIGHTS,
  OPTIMIZER_STATE,
  AGGREGATE,
  KEY_SUM,
  MANIFEST,
  APPROVALS,
  ROSTER;

  static Optional<Artifact> findByName(String name) {
    return Arrays.stream(values()).filter(artifact -> artifact.getName().equals(name)).findAny();
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the file, unless {@code version} is version 0 and has none of this kind. */
  Optional<BlobRef> findIn(Version version) {
    BlobRef file =
        switch (this) {
          case WEIGHTS -> version.getWeights();
          case OPTIMIZER_STATE -> version.getOptimizerState();
          case AGGREGATE -> version.getAggregate();
          case KEY_SUM -> version.getKeySum();
          case MANIFEST -> version.getManifest();
          case APPROVALS -> version.getApprovals();
          case ROSTER -> version.getRoster();
        };
    return file.getHash().isEmpty() ? Optional.empty() : Optional.of(file);
  }
}
