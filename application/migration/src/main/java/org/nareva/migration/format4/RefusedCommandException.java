package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Refusal;

/** A committed command is not valid in the state that it meets, and has no effect. */
final class RefusedCommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RefusedCommandException(Refusal refusal) {
    this(refusal.getReason(), refusal.getDetail());
  }

  RefusedCommandException(Reason reason, String detail) {
    super(reason + ": " + detail);
  }

  static Refusal createRefusal(Reason reason, String detail) {
    return Refusal.newBuilder().setReason(reason).setDetail(detail).build();
  }
}
