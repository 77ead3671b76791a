package org.nareva.keyholder.checkpoint;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.config.RosterRules;
import org.nareva.config.RosterState;

/**
 * The last roster that a key holder has voted for, and the pure rules for its next vote.
 *
 * <p>The holder may never learn whether that roster got a certificate. So it votes only for higher
 * versions that keep its revocations, until it sees a certificate of that version or a higher one.
 */
public final class RosterVotes implements CheckpointSection {
  public static final String NAME = "roster";

  /** Throws {@link ConfigException} unless a holder may vote for {@code next}. */
  public static void requireVotable(RosterState state, ByteString lastVote, Roster next) {
    Roster published = state.published().roster();
    boolean isPublished = next.getHash().equals(published.getHash());
    if (isPublished && state.published().isCertified()) {
      return;
    }
    if (!next.getHash().equals(state.active().roster().getHash())) {
      RosterRules.requireDescendant(published, next);
    }
    Optional<Roster> open =
        parseVote(lastVote, published)
            .filter(voted -> voted.getVersion() > state.published().getCertifiedVersion())
            .filter(voted -> !voted.getHash().equals(next.getHash()));
    if (open.isPresent()) {
      ConfigException.require(
          next.getVersion() > open.get().getVersion(),
          "an earlier publication gave it another roster %d; publish that one, or sign from it",
          open.get().getVersion());
      RosterRules.requireRevocationsKept(open.get(), next);
    }
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public ByteString merge(ByteString stored, ByteString offered, Roster roster) {
    return inherit(stored, List.of(offered), roster);
  }

  /** Of equal versions, the first wins. */
  @Override
  public ByteString inherit(ByteString stored, List<ByteString> reported, Roster roster) {
    return Stream.concat(Stream.of(stored), reported.stream())
        .distinct()
        .flatMap(vote -> parseVote(vote, roster).stream())
        .max(Comparator.comparingLong(Roster::getVersion))
        .map(Roster::toBytes)
        .orElse(ByteString.EMPTY);
  }

  private static Optional<Roster> parseVote(ByteString vote, Roster known) {
    try {
      return Optional.of(known.verifyOtherVersion(vote));
    } catch (ConfigException _) {
      // Absent, forged, or under a root key that has been replaced since.
      return Optional.empty();
    }
  }
}
