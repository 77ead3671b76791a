package org.nareva.config;

/** Where a member's or the root's private keys were generated. The names are stored in rosters. */
public enum KeyOrigin {
  /** A format-1 roster does not record the origin. */
  UNKNOWN,
  /**
   * By {@code enrol request} or {@code enrol rekey}, in the member's own directory, or by {@code
   * roster keygen}.
   */
  ENROLMENT,
  /** By {@code init}, so the provisioner had a copy. */
  INIT,
  /** By {@code roster sign --revoke}, which discarded them. */
  REVOCATION;

  static KeyOrigin parseField(String text) {
    return text.isEmpty() ? UNKNOWN : valueOf(text);
  }

  String toField() {
    return this == UNKNOWN ? "" : name();
  }
}
