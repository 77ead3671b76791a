package org.nareva.migration.format4;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.nareva.migration.format4.v1.BlobRef;
import org.nareva.migration.format4.v1.Child;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Header;
import org.nareva.migration.format4.v1.Manifest;
import org.nareva.migration.format4.v1.ManifestRegion;
import org.nareva.migration.format4.v1.Offer;
import org.nareva.migration.format4.v1.Phase;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Refusal;
import org.nareva.migration.format4.v1.Round;
import org.nareva.migration.format4.v1.RoundOrBuilder;
import org.nareva.migration.format4.v1.Signed;
import org.nareva.migration.format4.v1.Spec;
import org.nareva.migration.format4.v1.Version;
import org.nareva.protocol.Hashes;

/** Queries on a group's state. */
final class Rounds {
  static final int MIN_REGION_SITES = 8;

  private Rounds() {}

  /** Returns the refusal of a site that is barred or suspended in {@code round}. */
  static Optional<Refusal> findExclusion(RoundOrBuilder round, String siteId) {
    if (round.getBarredSitesList().contains(siteId)) {
      return Optional.of(
          RefusedCommandException.createRefusal(
              Reason.SITE_BARRED, siteId + " is barred until an operator readmits it"));
    }
    return Optional.ofNullable(round.getSuspendedSitesMap().get(siteId))
        .map(lastRound -> Suspensions.createRefusal(siteId, lastRound));
  }

  static boolean isAtLeast(Phase phase, Phase threshold) {
    return phase.getNumber() >= threshold.getNumber();
  }

  /** Throws unless {@code round} is round {@code number}, in a phase from first to last. */
  static void requirePhase(Round round, long number, Phase first, Phase last) {
    if (number > round.getNumber()
        || (number == round.getNumber() && !isAtLeast(round.getPhase(), first))) {
      throw new RefusedCommandException(Reason.ROUND_NOT_READY, describeMismatch(round, number));
    }
    if (number < round.getNumber() || !isAtLeast(last, round.getPhase())) {
      throw new RefusedCommandException(Reason.ROUND_CLOSED, describeMismatch(round, number));
    }
  }

  /** Throws unless round {@code number} has a spec and its list is not sealed. */
  static void requireCollecting(Round round, long number) {
    requirePhase(round, number, Phase.PHASE_COLLECTING, Phase.PHASE_DEADLINE_PASSED);
  }

  /** Throws unless round {@code number} has a sealed list and has not ended. */
  static void requireSealed(Round round, long number) {
    requirePhase(round, number, Phase.PHASE_SEALED, Phase.PHASE_SEALED);
  }

  static boolean isInProgress(Round round) {
    return round.getNumber() > 0 && round.getPhase() != Phase.PHASE_ENDED;
  }

  static void requireInitialized(GroupState state) {
    if (state.getVersionsCount() == 0) {
      throw new RefusedCommandException(Reason.ROUND_NOT_READY, "version 0 is not saved yet");
    }
  }

  /** Throws unless version 0 is saved and no round is in progress. */
  static void requireBetweenRounds(GroupState state) {
    requireInitialized(state);
    if (isInProgress(state.getRound())) {
      throw new RefusedCommandException(
          Reason.ROUND_NOT_READY, "round " + state.getRound().getNumber() + " is in progress");
    }
  }

  /** Returns the serialized version that an operator's request saved. */
  static Optional<ByteString> findPublished(GroupState state, ByteString requestId) {
    return state.getVersionsList().stream()
        .filter(version -> parseVersion(version).getRequestId().equals(requestId))
        .findAny();
  }

  static int getChildIndex(Round round, String childId) {
    for (int index = 0; index < round.getChildrenCount(); index++) {
      if (round.getChildren(index).getId().equals(childId)) {
        return index;
      }
    }
    throw new RefusedCommandException(
        Reason.UNAUTHORIZED, childId + " is not a member of round " + round.getNumber());
  }

  static Child getChild(Round round, String childId) {
    return round.getChildren(getChildIndex(round, childId));
  }

  /** Returns whether {@code child} has reserved {@code offer}, under any signature. */
  static boolean hasReserved(Child child, Offer offer) {
    return child.getOffer().equals(offer.toBuilder().clearSignature().build());
  }

  /** Returns whether the child has neither delivered nor dropped out of the round. */
  static boolean isUndecided(Child child) {
    return !child.getAccepted() && !child.hasRefusal();
  }

  /** Returns the accepted children in roster order. Once sealed, this is the round's list. */
  static List<Child> getAcceptedChildren(Round round) {
    return round.getChildrenList().stream().filter(Child::getAccepted).toList();
  }

  static List<Signed> getAcceptedHeaders(Round round) {
    List<Signed> headers = new ArrayList<>();
    getAcceptedChildren(round).forEach(child -> headers.addAll(child.getOffer().getHeadersList()));
    return headers;
  }

  static int countAcceptedSites(Round round) {
    return sumChildren(
        round, child -> child.getAccepted() ? child.getOffer().getHeadersCount() : 0);
  }

  static int sumChildren(Round round, ToIntFunction<Child> function) {
    return round.getChildrenList().stream().mapToInt(function).sum();
  }

  static Spec parseSpec(Round round) {
    return parseCommitted(Spec.parser(), round.getSpec());
  }

  /** Returns the manifest of a sealed national round. Every replica derives the same bytes. */
  static ByteString createManifest(Round round) {
    Manifest.Builder manifest = Manifest.newBuilder().setSpec(round.getSpec());
    for (Child region : getAcceptedChildren(round)) {
      manifest.addRegions(
          ManifestRegion.newBuilder()
              .setRegionId(region.getId())
              .addAllHeaders(region.getOffer().getHeadersList()));
    }
    return manifest.build().toByteString();
  }

  static Version parseVersion(ByteString version) {
    return parseCommitted(Version.parser(), version);
  }

  static Version getLatestVersion(GroupState state) {
    return parseVersion(state.getVersionsList().getLast());
  }

  /** Returns whether {@code version} may be the next record of {@code state}. */
  static boolean extendsChain(GroupState state, Version version) {
    return version.getNumber() == state.getVersionsCount()
        && version.getPreviousHash().equals(Hashes.compute(state.getVersionsList().getLast()))
        && hasCurrentFormatAndRoster(state, version);
  }

  /** A format-1 record needs no operator's signature, and an older roster may list revoked keys. */
  static boolean hasCurrentFormatAndRoster(GroupState state, Version version) {
    return state.getFormatVersion() == 1
        || (version.getFormatVersion() != 1
            && version.getRoster().equals(Rosters.getActive(state).getFile()));
  }

  /** Parses bytes that a leader of this federation serialized, so a failure is a bug. */
  static <T> T parseCommitted(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("committed bytes cannot be parsed", e);
    }
  }

  private static String describeMismatch(Round round, long number) {
    return "requested round %d, but round %d is in %s"
        .formatted(number, round.getNumber(), round.getPhase());
  }

  static Header parseHeader(Signed signed) {
    try {
      return Header.parseFrom(signed.getBody());
    } catch (InvalidProtocolBufferException _) {
      throw new RefusedCommandException(Reason.MALFORMED, "the header is malformed");
    }
  }

  static BlobRef getTrainingModel(Version version) {
    return version.hasTrainingCopy() ? version.getTrainingCopy() : version.getWeights();
  }
}
