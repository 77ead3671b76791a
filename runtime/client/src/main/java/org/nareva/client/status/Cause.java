package org.nareva.client.status;

import com.google.common.base.Ascii;
import java.util.Locale;
import org.nareva.protocol.v1.Refusal;

/** A refusal. {@code summary} is its reason in plain words; {@code detail} is a peer's text. */
public record Cause(String reason, String summary, String detail) {
  private static final int MAX_DETAIL_LENGTH = 300;

  public Cause(Refusal refusal) {
    this(
        refusal.getReason().name(),
        switch (refusal.getReason()) {
          case BELOW_FLOOR -> "too few sites";
          case REGION_TOO_SMALL -> "too few sites in the region";
          case POLICY_VIOLATION -> "against the site's policy";
          case STALE_TOTAL -> "outdated ledger";
          case INTEGRITY_FAILURE -> "the sum failed its checks";
          case REASON_UNSPECIFIED, UNRECOGNIZED -> "error";
          default -> refusal.getReason().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        },
        Ascii.truncate(refusal.getDetail(), MAX_DETAIL_LENGTH, "..."));
  }

  @Override
  public String toString() {
    return summary + " (" + detail + ")";
  }
}
