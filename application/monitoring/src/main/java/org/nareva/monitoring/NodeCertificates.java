package org.nareva.monitoring;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;

/**
 * The certificates that one node warns about: its own, and those of the members that it talks to.
 */
public record NodeCertificates(NodeConfig config) {
  public List<CertificateExpiry> listOwn() {
    return Stream.concat(
            Stream.of(config.getCertificateExpiry()), config.findHttpsExpiry().stream())
        .toList();
  }

  /** Omits a member that was listed in format 1 until it has presented its certificate. */
  public List<CertificateExpiry> listPeers() {
    Member self = config.getSelf();
    return config.getRoster().getMembers().stream()
        .filter(member -> !member.id().equals(self.id()) && isPeer(self, member))
        .flatMap(member -> config.getPeers().findExpiry(member).stream())
        .toList();
  }

  public List<CertificateExpiry> listAll() {
    return Stream.concat(listOwn().stream(), listPeers().stream()).toList();
  }

  public Optional<CertificateExpiry> findOwnExpired(Instant now) {
    return listOwn().stream().filter(expiry -> expiry.isExpired(now)).findFirst();
  }

  private static boolean isPeer(Member self, Member other) {
    boolean isSameGroup = other.group().equals(self.group());
    return switch (self.role()) {
      case SITE -> isSameGroup && other.role() == Role.REGION;
      case REGION -> isSameGroup || other.role() == Role.NATIONAL;
      case NATIONAL -> other.role() != Role.SITE;
      case KEY_HOLDER -> other.role() == Role.NATIONAL;
      case OPERATOR -> true;
    };
  }
}
