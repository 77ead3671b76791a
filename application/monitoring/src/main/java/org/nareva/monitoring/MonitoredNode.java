package org.nareva.monitoring;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.NodeConfig;

/** The readiness and the certificate metrics of one node. */
final class MonitoredNode {
  private final NodeConfig config;
  private final BooleanSupplier isRoleReady;
  private final MultiGauge expiryGauges;
  private List<CertificateExpiry> reportedExpiries = List.of();

  MonitoredNode(NodeMeters meters, BooleanSupplier isRoleReady) {
    this.isRoleReady = isRoleReady;
    config = meters.config();
    expiryGauges = meters.createMultiGauge("certificate.expiry.timestamp.seconds");
  }

  /** Returns the node's id, with its expired certificate if it has one, unless it is ready. */
  Optional<String> describeIfNotReady() {
    String id = config.getSelf().id();
    Instant now = Instant.now();
    return config
        .findHttpsExpiry()
        .filter(expiry -> expiry.isExpired(now))
        .map(expiry -> id + " (" + expiry.describeState(now) + ")")
        .or(() -> isRoleReady.getAsBoolean() ? Optional.empty() : Optional.of(id));
  }

  synchronized void updateCertificateGauges() {
    List<CertificateExpiry> expiries = config.findHttpsExpiry().stream().toList();
    if (!expiries.equals(reportedExpiries)) {
      reportedExpiries = expiries;
      expiryGauges.register(
          expiries.stream().map(MonitoredNode::createRow).toList(), /* overwrite= */ true);
    }
  }

  private static MultiGauge.Row<Number> createRow(CertificateExpiry expiry) {
    return MultiGauge.Row.of(
        Tags.of("member", expiry.memberId(), "kind", "https"), expiry.time().getEpochSecond());
  }
}
