package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.RoundOrBuilder;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/** Queries on a group's state. */
public final class Rounds {
  private Rounds() {}

  public static RoundView createView(Round round) {
    RoundView.Builder view =
        RoundView.newBuilder()
            .setRound(round.getNumber())
            .setPhase(round.getPhase())
            .setModel(round.getModel())
            .setSpec(round.getSpec())
            .setRosterVersion(round.getRosterVersion())
            .putAllSuspendedSites(round.getSuspendedSitesMap())
            .addAllBarredSites(round.getBarredSitesList());
    if (round.hasTask()) {
      view.setTask(round.getTask());
    }
    if (round.hasBaseVersion()) {
      view.setBaseVersion(round.getBaseVersion());
    }
    if (round.hasAssignment()) {
      view.setAssignment(Assignments.abbreviate(round.getAssignment()));
    }
    if (round.hasRefusal()) {
      view.setRefusal(round.getRefusal());
    }
    return view.build();
  }

  /** Returns {@code view} with what {@code state} holds for the child {@code childId}. */
  public static RoundView addChildFields(RoundView view, GroupState state, String childId) {
    RoundView.Builder result = view.toBuilder();
    result.setLastLostRound(LostReceipts.getLastLostRound(state));
    Optional.ofNullable(state.getHighestHeaders().getBySiteMap().get(childId))
        .ifPresent(result::setHighestHeader);
    for (Child child : state.getRound().getChildrenList()) {
      if (child.getId().equals(childId)) {
        if (child.hasRefusal()) {
          result.setChildRefusal(child.getRefusal());
        }
        if (child.hasAssignment()) {
          result.setAssignment(child.getAssignment());
        }
        result.setNeedsPayload(
            !child.getAccepted() && Assignments.isRequired(state.getRound(), childId));
      }
    }
    if (Chains.countVersions(state) > 0) {
      state.getRecentRoundsList().stream()
          .filter(ended -> hasOmitted(ended, childId))
          .forEach(
              ended ->
                  result.putOmittedRounds(
                      ended.getRound(),
                      ended.hasRefusal()
                          ? ended.getRefusal().getReason()
                          : Reason.DEADLINE_MISSED));
    }
    return result.build();
  }

  /** Returns whether a national round ended without the region, or missed its floor. */
  static boolean hasOmitted(RoundResult result, String regionId) {
    return result.containsRefusedChildren(regionId)
        || result.getRefusal().getReason() == Reason.BELOW_FLOOR;
  }

  /** Returns the refusal of a site that is barred or suspended in {@code round}. */
  public static Optional<Refusal> findExclusion(RoundOrBuilder round, String siteId) {
    if (round.getBarredSitesList().contains(siteId)) {
      return Optional.of(
          RefusedException.createRefusal(
              Reason.SITE_BARRED, siteId + " is barred until an operator readmits it"));
    }
    return Optional.ofNullable(round.getSuspendedSitesMap().get(siteId))
        .map(lastRound -> Suspensions.createRefusal(siteId, lastRound));
  }

  public static boolean isAtLeast(Phase phase, Phase threshold) {
    return phase.getNumber() >= threshold.getNumber();
  }

  /** Throws unless {@code round} is round {@code number}, in a phase from first to last. */
  public static void requirePhase(Round round, long number, Phase first, Phase last) {
    if (number > round.getNumber()
        || (number == round.getNumber() && !isAtLeast(round.getPhase(), first))) {
      throw new RefusedException(Reason.ROUND_NOT_READY, describeMismatch(round, number));
    }
    if (number < round.getNumber() || !isAtLeast(last, round.getPhase())) {
      throw new RefusedException(Reason.ROUND_CLOSED, describeMismatch(round, number));
    }
  }

  /** Throws unless round {@code number} has a spec and its list is not sealed. */
  public static void requireCollecting(Round round, long number) {
    requirePhase(round, number, Phase.PHASE_COLLECTING, Phase.PHASE_DEADLINE_PASSED);
  }

  /** Throws unless round {@code number} has a sealed list and has not ended. */
  public static void requireSealed(Round round, long number) {
    requirePhase(round, number, Phase.PHASE_SEALED, Phase.PHASE_SEALED);
  }

  public static boolean isInProgress(Round round) {
    return round.getNumber() > 0 && round.getPhase() != Phase.PHASE_ENDED;
  }

  static void requireInitialized(GroupState state) {
    if (Chains.countVersions(state) == 0) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "version 0 is not saved yet");
    }
  }

  /** Throws unless version 0 is saved and no round is in progress. */
  public static void requireBetweenRounds(GroupState state) {
    requireInitialized(state);
    if (isInProgress(state.getRound())) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "round " + state.getRound().getNumber() + " is in progress");
    }
  }

  /** Returns the serialized version that an operator's request saved. */
  public static Optional<ByteString> findPublished(GroupState state, ByteString requestId) {
    return Tasks.getIndex(state).findRequest(requestId);
  }

  static int getChildIndex(Round round, String childId) {
    for (int index = 0; index < round.getChildrenCount(); index++) {
      if (round.getChildren(index).getId().equals(childId)) {
        return index;
      }
    }
    throw new RefusedException(
        Reason.UNAUTHORIZED, childId + " is not a member of round " + round.getNumber());
  }

  public static Child getChild(Round round, String childId) {
    return round.getChildren(getChildIndex(round, childId));
  }

  /**
   * Returns whether {@code child} has reserved {@code offer}, under any signature and assignment.
   */
  public static boolean hasReserved(Child child, Offer offer) {
    return child
        .getOffer()
        .equals(offer.toBuilder().clearSignature().clearAssignmentNumber().build());
  }

  /** Returns the file that contains the payload of {@code child}. */
  public static BlobRef getStoredFile(Child child) {
    return child.hasCombination()
        ? child.getCombination().getPayload()
        : child.getOffer().getPayload();
  }

  /** Returns whether the child has neither delivered nor dropped out of the round. */
  public static boolean isUndecided(Child child) {
    return !child.getAccepted() && !child.hasRefusal();
  }

  /** Returns the accepted children in roster order. Once sealed, this is the round's list. */
  public static List<Child> getAcceptedChildren(Round round) {
    return round.getChildrenList().stream().filter(Child::getAccepted).toList();
  }

  public static List<Signed> getAcceptedHeaders(Round round) {
    List<Signed> headers = new ArrayList<>();
    getAcceptedChildren(round).forEach(child -> headers.addAll(child.getOffer().getHeadersList()));
    return headers;
  }

  public static int countAcceptedSites(Round round) {
    return sumChildren(
        round, child -> child.getAccepted() ? child.getOffer().getHeadersCount() : 0);
  }

  /** Counts the sites that joined, leaving out the children that dropped out since. */
  public static int countCheckedInSites(Round round) {
    return sumChildren(round, child -> child.hasRefusal() ? 0 : child.getCheckedInSiteCount());
  }

  static int sumChildren(Round round, ToIntFunction<Child> function) {
    return round.getChildrenList().stream().mapToInt(function).sum();
  }

  public static Spec parseSpec(Round round) {
    return parseCommitted(Spec.parser(), round.getSpec());
  }

  /** Returns the manifest of a sealed national round. Every replica derives the same bytes. */
  public static ByteString createManifest(Round round) {
    Manifest.Builder manifest = Manifest.newBuilder().setSpec(round.getSpec());
    for (Child region : getAcceptedChildren(round)) {
      manifest.addRegions(
          ManifestRegion.newBuilder()
              .setRegionId(region.getId())
              .addAllHeaders(region.getOffer().getHeadersList()));
    }
    return manifest.build().toByteString();
  }

  public static Version parseVersion(ByteString version) {
    return parseCommitted(Version.parser(), version);
  }

  public static Version getLatestVersion(GroupState state) {
    return parseVersion(Chains.listVersions(state).getLast());
  }

  /** Returns whether {@code version} may be the next record of {@code state}. */
  static boolean extendsChain(GroupState state, Version version) {
    return Tasks.getIndex(state).isExtendedBy(version) && hasCurrentFormatAndRoster(state, version);
  }

  /** A format-1 record needs no operator's signature, and an older roster may list revoked keys. */
  static boolean hasCurrentFormatAndRoster(GroupState state, Version version) {
    return version.getFormatVersion() != 1
        && version.getRoster().equals(Rosters.getActive(state).getFile());
  }

  /** Returns the files that {@code version} has. */
  public static List<BlobRef> getArtifacts(Version version) {
    return Stream.concat(
            Derivations.getOutputFiles(version).stream(),
            Derivations.getInputFiles(version).stream())
        .toList();
  }

  /** Parses bytes that a leader of this federation serialized, so a failure is a bug. */
  public static <T> T parseCommitted(Parser<T> parser, ByteString bytes) {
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
}
