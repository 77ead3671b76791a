package org.nareva.monitoring;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.nareva.config.CertificateExpiry;

/** The readiness and the certificate metrics of one node. */
final class MonitoredNode {
  private final NodeCertificates certificates;
  private final BooleanSupplier isRoleReady;
  private final MultiGauge expiryGauges;
  private List<CertificateExpiry> reportedExpiries = List.of();

  MonitoredNode(NodeMeters meters, BooleanSupplier isRoleReady) {
    this.isRoleReady = isRoleReady;
    certificates = new NodeCertificates(meters.config());
    expiryGauges = meters.createMultiGauge("certificate.expiry.timestamp.seconds");
  }

  /** Returns the node's id, with its expired certificate if it has one, unless it is ready. */
  Optional<String> describeIfNotReady() {
    String id = certificates.config().getSelf().id();
    Instant now = Instant.now();
    return certificates
        .findOwnExpired(now)
        .map(expiry -> id + " (" + expiry.describeState(now) + ")")
        .or(() -> isRoleReady.getAsBoolean() ? Optional.empty() : Optional.of(id));
  }

  synchronized void updateCertificateGauges() {
    List<CertificateExpiry> expiries = certificates.listAll();
    if (!expiries.equals(reportedExpiries)) {
      reportedExpiries = expiries;
      expiryGauges.register(
          expiries.stream().map(MonitoredNode::createRow).toList(), /* overwrite= */ true);
    }
  }

  private static MultiGauge.Row<Number> createRow(CertificateExpiry expiry) {
    return MultiGauge.Row.of(
        Tags.of("member", expiry.memberId(), "kind", expiry.kind().name().toLowerCase(Locale.ROOT)),
        expiry.time().getEpochSecond());
  }
}
