package org.nareva.client.status;

import java.util.Locale;

/** Something that an operator should know, and what to do about it. Both are sentences. */
public record Problem(Severity severity, String summary, String action) {
  /** In decreasing order. */
  public enum Severity {
    /** Training has stopped, a whole region is out, or the caller cannot exclude either. */
    CRITICAL,
    WARNING,
    INFO;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
