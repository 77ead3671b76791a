package org.nareva.config;

import java.util.function.Predicate;
import org.nareva.protocol.v1.CertifiedRosterFile;
import org.nareva.protocol.v1.RosterSet;

/**
 * Which rosters a node obeys: a pure state machine. A transition that the node must refuse throws
 * {@link ConfigException}, and a repeated or late one changes nothing.
 *
 * <p>A node without stored rosters starts with its installed one, which is <em>provisional</em>
 * until the node has a certificate: it is never passed on. From then on both versions only rise,
 * and the revocations only grow.
 *
 * @param active the roster of the rounds
 * @param published the highest certified roster, whose revocations already apply; otherwise {@code
 *     active}
 */
public record RosterState(CertifiedRoster active, CertifiedRoster published) {
  public static RosterState createInstalled(Roster roster) {
    var installed = CertifiedRoster.createUncertified(roster);
    return new RosterState(installed, installed);
  }

  /** Records that {@code next} is published. It becomes active only if it is an emergency. */
  public RosterState publishRoster(CertifiedRoster next) {
    RosterState state = recordPublished(next);
    return next.roster().isEmergency() && next.roster().getVersion() >= active.roster().getVersion()
        ? state.replaceActive(next)
        : state;
  }

  /**
   * Records that no round runs under a roster below {@code next} any more.
   *
   * @param mayReturnTo whether this node could replace its provisional roster with an earlier one
   */
  public RosterState activateRoster(CertifiedRoster next, Predicate<Roster> mayReturnTo) {
    RosterState state = recordPublished(next);
    return next.roster().getVersion() >= active.roster().getVersion()
            || (state.precedesProvisional(next.roster()) && mayReturnTo.test(next.roster()))
        ? state.replaceActive(next)
        : state;
  }

  /** Activates a roster that this node's own log has from a release without certificates. */
  RosterState activateCommitted(Roster next) {
    if (next.getVersion() <= active.roster().getVersion()) {
      return this;
    }
    RosterRules.requireCompatible(active.roster(), next);
    var committed = CertifiedRoster.createUncertified(next);
    return new RosterState(committed, published.isCertified() ? published : committed);
  }

  /** Returns the active roster, which also refuses the published one's revoked certificates. */
  public Roster createEffectiveRoster() {
    return active.roster().withRevocationsOf(published.roster());
  }

  /** Parses a roster, which must use the root key of its version. */
  public CertifiedRoster parseRoster(CertifiedRosterFile file) {
    Roster roster = published.roster().verifyOtherVersion(file.getContent());
    active.roster().requireRootKeyOf(roster);
    return new CertifiedRoster(roster, file.getCertificate());
  }

  public RosterSet getVersions() {
    return RosterSet.newBuilder()
        .setActiveVersion(active.getCertifiedVersion())
        .setPublishedVersion(published.getCertifiedVersion())
        .build();
  }

  /** Returns this node's versions, and the certified rosters that are above {@code other}'s. */
  public RosterSet createUpdate(RosterSet other) {
    RosterSet.Builder update = getVersions().toBuilder();
    if (update.getActiveVersion() > other.getActiveVersion()) {
      update.setActive(active.toMessage());
    }
    if (update.getPublishedVersion() > other.getPublishedVersion()
        && !(update.hasActive() && update.getActiveVersion() == update.getPublishedVersion())) {
      update.setPublished(published.toMessage());
    }
    return update.build();
  }

  private RosterState recordPublished(CertifiedRoster next) {
    Roster roster = next.roster();
    ConfigException.require(
        next.isCertified(), "roster %d has no certificate, so it is a draft", roster.getVersion());
    if (roster.getVersion() <= published.getCertifiedVersion()) {
      return this;
    }
    if (roster.getVersion() > published.roster().getVersion()) {
      RosterRules.requireCompatible(published.roster(), roster);
    }
    ConfigException.require(
        roster.getVersion() > 1 || !roster.conflictsWith(active.roster()),
        "roster %d was not signed from this roster 1",
        active.roster().getVersion());
    if (published.isCertified()) {
      RosterRules.requireRevocationsKept(published.roster(), roster);
    }
    return new RosterState(active, next);
  }

  private RosterState replaceActive(CertifiedRoster next) {
    return next.roster().getVersion() > active.getCertifiedVersion()
        ? new RosterState(next, published)
        : this;
  }

  /**
   * A provisional roster may be a draft, or await the end of a round. But {@code other} may also be
   * outdated, so the node steps back by one version only, and undoes no revocation or rotation.
   */
  private boolean precedesProvisional(Roster other) {
    Roster provisional = active.roster();
    return !active.isCertified()
        && other.getVersion() + 1 == provisional.getVersion()
        && other.getRootPublicKeys().equals(provisional.getRootPublicKeys())
        && provisional.getRevocations().stream()
            .allMatch(each -> published.roster().isRevoked(each.getSigningKey()));
  }
}
