package org.nareva.client;

import java.io.IOException;

/** The cause of an {@link UnavailableException} if an endpoint's answer failed verification. */
public final class VerificationException extends IOException {
  private static final long serialVersionUID = 1;

  /** The check that failed. */
  public enum Kind {
    HASH,
    SIGNATURE,
    /** The signatures fail, but the server states an older roster than the reader knows. */
    OLDER_ROSTER,
    /** A signed version is not in one hash chain with a version seen before. */
    FORK
  }

  private final Kind kind;
  private final long versionNumber;

  VerificationException(Kind kind, long versionNumber, String message) {
    super(message);
    this.kind = kind;
    this.versionNumber = versionNumber;
  }

  public Kind getKind() {
    return kind;
  }

  public long getVersionNumber() {
    return versionNumber;
  }
}
