package org.nareva.protocol;

import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** Rules about a saved version that the national tier and auditors share. */
public final class Versions {
  public static final int FORMAT_VERSION = 1;

  /** The size in bytes of the random id that makes an operator's publication idempotent. */
  public static final int REQUEST_ID_SIZE = 16;

  private Versions() {}

  /** Returns the file that sites train from in the round after {@code version}. */
  public static BlobRef getTrainingModel(Version version) {
    return version.hasTrainingCopy() ? version.getTrainingCopy() : version.getWeights();
  }
}
