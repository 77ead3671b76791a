package org.nareva.client;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.CertificateExpiry.Kind;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.protocol.v1.ExpiringCertificate;
import org.nareva.protocol.v1.ReplicaStatus;

/**
 * The certificates that need renewal at {@code now}. The roster omits the expiry of HTTPS
 * certificates and of those listed in format 1, so replicas report these in their status.
 */
public record ExpiringCertificates(NodeConfig config, Instant now) {
  /** Returns the entries for this replica's status. */
  public List<ExpiringCertificate> createReport() {
    Stream<CertificateExpiry> observed =
        config.getRoster().getMembers().stream()
            .filter(member -> member.keyMetadata().expiry() == null)
            .flatMap(member -> config.getPeers().findExpiry(member).stream());
    return Stream.concat(config.findHttpsExpiry().stream(), observed)
        .filter(expiry -> expiry.needsRenewal(now))
        .map(
            expiry ->
                ExpiringCertificate.newBuilder()
                    .setMemberId(expiry.memberId())
                    .setHttps(expiry.kind() == Kind.HTTPS)
                    .setExpiry(expiry.time().getEpochSecond())
                    .build())
        .toList();
  }

  /** Returns what this node knows and what the replicas report, the earliest expiry first. */
  List<CertificateExpiry> mergeReports(Map<String, ReplicaStatus> statusById) {
    return config.getRoster().getMembers().stream()
        .flatMap(
            member ->
                Stream.concat(
                    config.getPeers().findExpiry(member).stream(),
                    readReport(
                        member,
                        statusById.getOrDefault(member.id(), ReplicaStatus.getDefaultInstance()))))
        .filter(expiry -> expiry.needsRenewal(now))
        .distinct()
        .sorted(Comparator.comparing(CertificateExpiry::time))
        .toList();
  }

  private Stream<CertificateExpiry> readReport(Member reporter, ReplicaStatus status) {
    return status.getExpiringCertificatesList().stream()
        .filter(entry -> isAcceptedFrom(reporter, entry))
        .map(
            entry ->
                new CertificateExpiry(
                    entry.getMemberId(),
                    entry.getHttps() ? Kind.HTTPS : Kind.ROSTER,
                    Instant.ofEpochSecond(
                        Math.clamp(
                            entry.getExpiry(), 0, CertificateExpiry.NEVER.getEpochSecond()))));
  }

  /** A regional replica reports only on its region, and no report overrides a known expiry. */
  private boolean isAcceptedFrom(Member reporter, ExpiringCertificate entry) {
    if (entry.getHttps()) {
      return entry.getMemberId().equals(reporter.id());
    }
    return config
        .getRoster()
        .findMember(entry.getMemberId())
        .filter(owner -> reporter.role() == Role.NATIONAL || owner.group().equals(reporter.group()))
        .filter(owner -> config.getPeers().findExpiry(owner).isEmpty())
        .isPresent();
  }
}
