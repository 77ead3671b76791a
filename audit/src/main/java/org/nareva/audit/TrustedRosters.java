package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.protobuf.ByteString;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.Roster;

/** Finds the roster that a spec names, and accepts only those that the root signed. Thread-safe. */
final class TrustedRosters {
  private final ByteString rootPublicKey;
  private final Roster suppliedRoster;
  private final PublishedHistory history;
  private volatile Roster lastFetchedRoster;

  TrustedRosters(ByteString rootPublicKey, Roster suppliedRoster, PublishedHistory history) {
    this.rootPublicKey = rootPublicKey;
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
    try {
      roster = Roster.verify(history.getRosterFile(number), rootPublicKey);
    } catch (ConfigException e) {
      throw new ViolationException(number, Rule.ROSTER, String.valueOf(e.getMessage()));
    }
    require(
        roster.getHash().equals(rosterHash)
            && roster.getFederation().equals(suppliedRoster.getFederation()),
        number,
        Rule.ROSTER,
        "the served roster is not the one that the spec names, or is of another federation");
    lastFetchedRoster = roster;
    return roster;
  }
}
