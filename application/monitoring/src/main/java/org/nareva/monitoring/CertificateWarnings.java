package org.nareva.monitoring;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.config.HttpsCredentials;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeConfig.Membership;
import org.slf4j.event.Level;

/**
 * Selects a node's log lines about its keys and HTTPS certificate: each when it first applies, and
 * then daily.
 */
public final class CertificateWarnings {
  private static final Duration REPEAT_INTERVAL = Duration.ofDays(1);

  public record Warning(Level level, String message) {}

  private final NodeConfig config;
  private final Map<Warning, Instant> lastLoggedAt = new HashMap<>();

  public CertificateWarnings(NodeConfig config) {
    this.config = config;
  }

  public List<Warning> pollWarnings(Instant now) {
    List<Warning> current = listWarnings(now);
    lastLoggedAt.keySet().retainAll(Set.copyOf(current));
    lastLoggedAt.values().removeIf(time -> !now.isBefore(time.plus(REPEAT_INTERVAL)));
    current.removeIf(warning -> lastLoggedAt.putIfAbsent(warning, now) != null);
    return current;
  }

  private List<Warning> listWarnings(Instant now) {
    List<Warning> warnings = new ArrayList<>();
    Membership membership = config.getMembership();
    String selfId = membership.self().id();
    config
        .findHttpsExpiry()
        .filter(expiry -> expiry.needsRenewal(now))
        .map(
            expiry ->
                new Warning(
                    expiry.isExpired(now) ? Level.ERROR : Level.WARN,
                    expiry.describeWithAdvice(now)))
        .ifPresent(warnings::add);
    config
        .findHttpsCredentials()
        .flatMap(HttpsCredentials::findReloadFailure)
        .ifPresent(
            failure ->
                warnings.add(new Warning(Level.WARN, failure + "; the previous one stays in use")));
    if (!membership.self().hasKeysOf(membership.identity())) {
      warnings.add(
          new Warning(
              Level.ERROR,
              "roster %d lists keys for %s that this node cannot read: it is revoked or replaced, or another user ran 'nareva enrol rekey'"
                  .formatted(membership.roster().getVersion(), selfId)));
    }
    return warnings;
  }
}
