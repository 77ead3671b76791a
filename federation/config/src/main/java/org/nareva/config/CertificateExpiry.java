package org.nareva.config;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;

/** The last instant at which a certificate of the member {@code memberId} is valid. */
public record CertificateExpiry(String memberId, Kind kind, Instant time) {
  public static final Duration WARNING_PERIOD = Duration.ofDays(30);

  /** RFC 5280, section 4.1.2.5: no expiry. A certificate is valid while the roster lists it. */
  public static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

  public enum Kind {
    /** The certificate that the roster pins, for the API and Raft ports. */
    ROSTER,
    /** A replica's {@code http.certificate}, for the read API. */
    HTTPS
  }

  public static CertificateExpiry of(String memberId, X509Certificate certificate) {
    return new CertificateExpiry(memberId, Kind.ROSTER, certificate.getNotAfter().toInstant());
  }

  public boolean isExpired(Instant now) {
    return now.isAfter(time);
  }

  /** Returns whether the certificate has expired, or will within {@link #WARNING_PERIOD}. */
  public boolean needsRenewal(Instant now) {
    return isExpired(now.plus(WARNING_PERIOD));
  }

  public String describeState(Instant now) {
    return "the %scertificate of %s %s at %s"
        .formatted(
            kind == Kind.HTTPS ? "HTTPS " : "",
            memberId,
            isExpired(now) ? "expired" : "expires",
            time);
  }

  public String describeWithAdvice(Instant now) {
    return describeState(now) + "; " + getAdvice();
  }

  /** Returns what the member's administrator must do. */
  public String getAdvice() {
    return kind == Kind.HTTPS
        ? "replace the node's files http.certificate and http.key"
        : "run 'nareva enrol renew' on the node and send the request to the consortium";
  }
}
