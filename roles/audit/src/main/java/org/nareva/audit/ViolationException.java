package org.nareva.audit;

import com.google.errorprone.annotations.FormatMethod;

/** The published history breaks a rule. An unreachable read API is never reported as this. */
public final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The rules of an audit, as listed in {@code docs/reference/audit.md}. */
  public enum Rule {
    SIGNATURE,
    HISTORY,
    HASH_CHAIN,
    FILE,
    RECORD,
    ROSTER,
    MANIFEST,
    APPROVALS,
    SPEND,
    AGGREGATE,
    MODEL
  }

  private final long version;
  private final Rule rule;
  private final String detail;

  ViolationException(long version, Rule rule, String detail) {
    super("version %d fails the %s check: %s".formatted(version, rule, detail));
    this.version = version;
    this.rule = rule;
    this.detail = detail;
  }

  @FormatMethod
  static void require(
      boolean condition, long version, Rule rule, String format, Object... arguments) {
    if (!condition) {
      throw new ViolationException(version, rule, String.format(format, arguments));
    }
  }

  public long getVersion() {
    return version;
  }

  public Rule getRule() {
    return rule;
  }

  public String getDetail() {
    return detail;
  }
}
