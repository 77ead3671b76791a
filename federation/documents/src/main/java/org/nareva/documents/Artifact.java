package org.nareva.documents;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** The files of a version that the read API serves. */
public enum Artifact {
  WEIGHTS,
  OPTIMIZER_STATE,
  AGGREGATE,
  PACKED_AGGREGATE,
  KEY_SUM,
  MANIFEST,
  APPROVALS,
  ROSTER;

  public static Optional<Artifact> findByPathName(String name) {
    return Arrays.stream(values()).filter(each -> each.getPathName().equals(name)).findAny();
  }

  /** Returns the artifact's name in URLs and in JSON. */
  public String getPathName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the artifact's hash and size. The hash is empty if {@code version} lacks it. */
  public BlobRef getBlob(Version version) {
    return switch (this) {
      case WEIGHTS -> version.getWeights();
      case OPTIMIZER_STATE -> version.getOptimizerState();
      case AGGREGATE -> version.getAggregate();
      case PACKED_AGGREGATE -> version.getPackedAggregate();
      case KEY_SUM -> version.getKeySum();
      case MANIFEST -> version.getManifest();
      case APPROVALS -> version.getApprovals();
      case ROSTER -> version.getRoster();
    };
  }

  /** Returns the artifact's hash and size, or empty if {@code version} lacks it. */
  public Optional<BlobRef> findBlob(Version version) {
    return Optional.of(getBlob(version)).filter(blob -> !blob.getHash().isEmpty());
  }
}
