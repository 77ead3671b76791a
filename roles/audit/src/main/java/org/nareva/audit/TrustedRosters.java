package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.protobuf.ByteString;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;

/** Finds the roster that a spec names, and accepts only those that the root signed. Thread-safe. */
final class TrustedRosters {
  private final Roster suppliedRoster;
  private final PublishedHistory history;
  private volatile Roster lastFetchedRoster;

  TrustedRosters(Roster suppliedRoster, PublishedHistory history) {
    this.suppliedRoster = suppliedRoster;
    this.history = history;
    lastFetchedRoster = suppliedRoster;
  }

  /** Returns the roster with {@code rosterHash}, from version {@code number} unless it is known. */
  Roster getRoster(long number, ByteString rosterHash) throws InterruptedException {
    if (suppliedRoster.getHash().equals(rosterHash)) {
      return suppliedRoster;
    }
    Roster roster = lastFetchedRoster;
    if (roster.getHash().equals(rosterHash)) {
      return roster;
    }
    roster = verifyFile(number, history.getRosterFile(number));
    require(
        roster.getHash().equals(rosterHash)
            && roster.getFederation().equals(suppliedRoster.getFederation()),
        number,
        Rule.ROSTER,
        "the served roster is not the one that the spec names, or is of another federation");
    lastFetchedRoster = roster;
    return roster;
  }

  /** Returns the roster whose file {@code version}'s record names. */
  Roster getRecordedRoster(Version version) throws InterruptedException {
    ByteString content = history.getRosterFile(version.getNumber());
    Roster roster = verifyFile(version.getNumber(), content);
    require(
        Hashes.compute(content).equals(version.getRoster().getHash())
            && roster.getFederation().equals(suppliedRoster.getFederation()),
        version.getNumber(),
        Rule.ROSTER,
        "the served roster is not the one that the record names, or is of another federation");
    return roster;
  }

  /** Returns the roster of version {@code number}, which an audit has already verified. */
  Roster getVerifiedRoster(long number, long rosterVersion) throws InterruptedException {
    Roster roster = verifyFile(number, history.getRosterFile(number));
    require(
        roster.getVersion() == rosterVersion
            && roster.getFederation().equals(suppliedRoster.getFederation()),
        number,
        Rule.ROSTER,
        "the served roster is not version %d of this federation",
        rosterVersion);
    return roster;
  }

  private Roster verifyFile(long number, ByteString content) {
    try {
      return history.getNewestRoster().verifyOtherVersion(content);
    } catch (ConfigException e) {
      throw new ViolationException(number, Rule.ROSTER, String.valueOf(e.getMessage()));
    }
  }
}
