package org.nareva.protocol;

import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;

/** A typed refusal. The detail reaches operators and peers, so it holds no secret or record. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;

  public RefusedException(Refusal refusal) {
    super(refusal.getReason() + ": " + refusal.getDetail());
    this.refusal = refusal;
  }

  public RefusedException(Reason reason, String detail) {
    this(createRefusal(reason, detail));
  }

  public static Refusal createRefusal(Reason reason, String detail) {
    return Refusal.newBuilder().setReason(reason).setDetail(detail).build();
  }

  public Refusal getRefusal() {
    return refusal;
  }

  public Reason getReason() {
    return refusal.getReason();
  }

  /** Returns whether the same request can succeed later or at another replica. */
  public boolean isRetryable() {
    return isRetryable(refusal);
  }

  public static boolean isRetryable(Refusal refusal) {
    return switch (refusal.getReason()) {
      case NOT_LEADER, BUSY, ROUND_NOT_READY, WRONG_OFFSET, STORAGE_FAILURE, PROTOCOL_MISMATCH ->
          true;
      default -> false;
    };
  }
}
