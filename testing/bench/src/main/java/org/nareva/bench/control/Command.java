package org.nareva.bench.control;

/** What the runner tells a child process. */
public record Command(Kind kind, long value) {
  public enum Kind {
    /** The thread that reported the event with this release id may continue. */
    RELEASE,
    /** Every round up to this one has been saved or refused. */
    ROUND_ENDED,
    /** Each fsync now takes this many more milliseconds. */
    DELAY_FSYNC
  }
}
