package org.nareva.audit;

import java.util.List;
import org.nareva.audit.AuditState.VersionEntry;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Header;

/**
 * The highest cap of any roster so far. A site's policy keeps the cap of its first roster, so an
 * honest total can exceed the cap of a later one. Not thread-safe.
 */
final class SpendCap {
  private final Roster suppliedRoster;
  private final TrustedRosters rosters;
  private long cap;
  private int nextNumberToRead = 1;

  SpendCap(Roster suppliedRoster, TrustedRosters rosters) {
    this.suppliedRoster = suppliedRoster;
    this.rosters = rosters;
  }

  /** Returns the cap for {@code next}, which follows the {@code verified} versions. */
  long getCap(List<VersionEntry> verified, VerifiedVersion next) throws InterruptedException {
    if (next.headers().isEmpty()) {
      return cap;
    }
    cap = Math.max(cap, next.roster().getHighestCap());
    if (suppliedRoster.getVersion() < next.roster().getVersion()) {
      cap = Math.max(cap, suppliedRoster.getHighestCap());
    }
    // A format-1 roster does not state the caps of its predecessors, so they are downloaded.
    long total = next.headers().stream().mapToLong(Header::getTotalSpent).max().orElseThrow();
    for (; total > cap && nextNumberToRead < verified.size(); nextNumberToRead++) {
      long rosterVersion = verified.get(nextNumberToRead).rosterVersion();
      if (rosterVersion > verified.get(nextNumberToRead - 1).rosterVersion()) {
        cap =
            Math.max(
                cap, rosters.getVerifiedRoster(nextNumberToRead, rosterVersion).getHighestCap());
      }
    }
    return cap;
  }
}
