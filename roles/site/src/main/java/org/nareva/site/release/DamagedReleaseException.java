package org.nareva.site.release;

/** A payload failed its own site's check, so this process's memory cannot be trusted. */
public final class DamagedReleaseException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedReleaseException(long round, RuntimeException cause) {
    super(
        "the payload of round %d is damaged, and was neither sent nor paid for: %s"
            .formatted(round, cause.getMessage()),
        cause);
  }
}
