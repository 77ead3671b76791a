package org.nareva.config;

import java.time.Duration;
import java.time.Instant;

/**
 * The last instant at which the {@code http.certificate} of the replica {@code memberId} is valid.
 */
public record CertificateExpiry(String memberId, Instant time) {
  public static final String ADVICE = "replace the node's files http.certificate and http.key";

  /** RFC 5280, section 4.1.2.5: no expiry. */
  public static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  public boolean isExpired(Instant now) {
    return now.isAfter(time);
  }

  /** Returns whether the certificate has expired, or will within 30 days. */
  public boolean needsRenewal(Instant now) {
    return isExpired(now.plus(WARNING_PERIOD));
  }

  public String describeState(Instant now) {
    return "the HTTPS certificate of %s %s at %s"
        .formatted(memberId, isExpired(now) ? "expired" : "expires", time);
  }

  public String describeWithAdvice(Instant now) {
    return describeState(now) + "; " + ADVICE;
  }
}
