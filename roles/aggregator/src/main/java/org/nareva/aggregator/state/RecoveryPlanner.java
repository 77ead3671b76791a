package org.nareva.aggregator.state;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ControlState;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.WitnessStatus;

/** Decides what a national group that may have been restored takes from the regions' answers. */
public final class RecoveryPlanner {
  /**
   * One region's answer.
   *
   * @param page has all of the region's records that continue the group's witnessed ones, if a
   *     national majority signed the last of them, and otherwise no record. Its controls have a
   *     signature only if that is valid.
   */
  public record Answer(String regionId, ChainPage page) {
    WitnessStatus getStatus() {
      return page.getStatus();
    }

    long getRosterVersion() {
      return page.getHead().getVersion().getRosterVersion();
    }
  }

  /** Bounds an unsigned round, so that no answer can make it overflow. */
  private static final long MAX_ADVANCE = 1L << 32;

  private RecoveryPlanner() {}

  public static boolean isPlausible(GroupState state, WitnessStatus status, Instant now) {
    return isPlausibleRound(state, status.getRound())
        && status.getGeneration() <= status.getClaimedGeneration()
        && isPlausibleGeneration(status.getClaimedGeneration(), now);
  }

  /**
   * Keeps an unsigned generation from overflowing. The successor of a false generation must become
   * plausible, so the bound has to grow, and a restore must not lower it.
   */
  public static boolean isPlausibleGeneration(long generation, Instant now) {
    return generation <= now.toEpochMilli();
  }

  /** Returns whether a region knows of more than {@code state}, which was read after its reply. */
  public static boolean isBehind(GroupState state, WitnessStatus status) {
    return status.getGeneration() > state.getRecovery().getGeneration()
        || status.getWitnessedCount() > state.getVersionsCount();
  }

  /**
   * Returns whether {@code answers} include every served record, provided that none of their
   * regions has lost data and no waived region has the only copy.
   */
  public static boolean hasQuorum(
      GroupState state, Roster roster, Collection<Answer> answers, Set<String> waivedIds) {
    WitnessQuorum quorum = WitnessQuorum.create(state, roster);
    Set<String> regionIds = Sets.union(getRegionIds(answers.stream()), waivedIds);
    List<ChainHead> heads =
        Stream.concat(
                Stream.of(state.getRecovery().getWitnessed().getHead()),
                answers.stream().map(answer -> answer.page().getHead()))
            .filter(ChainHead::getIsLatest)
            .toList();
    // One whole chain of format 3 contains every record that format 2 served.
    return (heads.isEmpty() || heads.stream().anyMatch(ChainHead::getUsesHalfQuorum))
        ? quorum.isReadQuorum(regionIds)
        : quorum.isFormat2ReadQuorum(regionIds);
  }

  /** Returns whether the regions that are known to have lost no record are a read quorum. */
  static boolean hasConfirmedQuorum(GroupState state, Roster roster, Collection<Answer> answers) {
    return hasQuorum(
        state,
        roster,
        answers.stream().filter(answer -> answer.page().getIsConfirmed()).toList(),
        Set.of());
  }

  /**
   * Returns a generation above all that {@code answers} know. The clock matters only if they miss a
   * claim, after a waiver or a region's loss of data.
   */
  public static long computeGeneration(GroupState state, Collection<Answer> answers, Instant now) {
    return 1
        + answers.stream()
            .mapToLong(answer -> answer.getStatus().getClaimedGeneration())
            .reduce(Math.max(state.getRecovery().getGeneration(), now.getEpochSecond()), Math::max);
  }

  /**
   * Returns the answer whose records the group must restore, or nothing if its own chain stands.
   *
   * <p>Chains are taken in descending order of generation, and each replaces the selected one only
   * if it extends it. The group's own chain follows those of its last witnessed generation. An
   * older roster may list revoked keys, so its chain is omitted if the other answers include every
   * served record.
   */
  public static Optional<Answer> selectChain(
      GroupState state, Roster roster, Collection<Answer> answers) {
    record Candidate(long generation, List<ByteString> records, Optional<Answer> answer) {}
    List<Candidate> candidates = new ArrayList<>();
    for (Answer answer : answers) {
      if (!hasSupersededRoster(state, roster, answers, answer)) {
        candidates.add(
            new Candidate(
                answer.getStatus().getGeneration(),
                answer.page().getRecordsList(),
                Optional.of(answer)));
      }
    }
    var witnessed = state.getRecovery().getWitnessed();
    candidates.add(
        new Candidate(
            witnessed.getGeneration(),
            state.getVersionsList().subList((int) witnessed.getCount(), state.getVersionsCount()),
            Optional.empty()));
    candidates.sort(Comparator.comparingLong(Candidate::generation).reversed());
    Candidate selected = new Candidate(0, List.of(), Optional.empty());
    for (Candidate candidate : candidates) {
      int selectedCount = selected.records().size();
      if (candidate.records().size() > selectedCount
          && candidate.records().subList(0, selectedCount).equals(selected.records())) {
        selected = candidate;
      }
    }
    Optional<Answer> source = selected.answer();
    if (source.isPresent() && source.get().getRosterVersion() < roster.getVersion()) {
      List<Answer> others = answers.stream().filter(each -> !each.equals(source.get())).toList();
      if (hasConfirmedQuorum(state, roster, others)) {
        return selectChain(state, roster, others);
      }
    }
    return source;
  }

  /**
   * Revoked keys must add no record. Once a write quorum has the whole chain under a newer roster,
   * every later record is signed under at least that one, so {@code answer} has none to add.
   */
  private static boolean hasSupersededRoster(
      GroupState state, Roster roster, Collection<Answer> answers, Answer answer) {
    Stream<Answer> newerAnswers =
        answers.stream()
            .filter(other -> other.page().getHead().getIsLatest())
            .filter(other -> other.getRosterVersion() > answer.getRosterVersion());
    return answer.getRosterVersion() < state.getRecovery().getWitnessed().getRosterVersion()
        || WitnessQuorum.create(state, roster).isWriteQuorum(getRegionIds(newerAnswers));
  }

  /**
   * Returns the last command of a recovery.
   *
   * @param state has the selected chain, and every file that could be fetched
   * @param holderRounds the round of each key holder that answered
   */
  public static FinishRecovery planFinish(
      GroupState state,
      Roster roster,
      long generation,
      Collection<Answer> answers,
      List<Long> holderRounds) {
    List<Version> chain = state.getVersionsList().stream().map(Rounds::parseVersion).toList();
    int baseNumber = chain.size() - 1;
    // Any replica can compute the model of version 0 again.
    while (baseNumber > 0 && !RecoveryTransitions.hasFiles(state, baseNumber)) {
      baseNumber--;
    }
    ByteString restoredVersion = createRestoredVersion(state, chain, baseNumber);
    FinishRecovery.Builder finish =
        FinishRecovery.newBuilder().setGeneration(generation).setRestoredVersion(restoredVersion);

    long ownRound = OpeningPolicy.getPreviousRound(state);
    long savedRound = chain.stream().mapToLong(Version::getRound).reduce(ownRound, Math::max);
    List<Long> regionRounds =
        answers.stream()
            .map(Answer::getStatus)
            .filter(status -> status.getRound() > 0 || status.getRecordCount() > 0)
            .map(WitnessStatus::getRound)
            .toList();
    long storedRound = regionRounds.stream().reduce(savedRound, Math::max);
    // Rounds are unsigned, and a false one above max_rounds would end training.
    long usedRound =
        Longs.max(
            savedRound,
            selectRound(state, regionRounds, regionRounds.size() > 1 ? 1 : 0),
            selectRound(state, holderRounds, Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD));
    if (usedRound > ownRound
        || (Rounds.isInProgress(state.getRound())
            && (!restoredVersion.isEmpty() || isRoundOutdated(state, answers)))) {
      finish.setUsedRound(usedRound);
    }

    ControlState controls = findNewerControls(state.getRecovery(), answers);
    controls.getBarredSitesList().stream()
        .distinct()
        .filter(roster::hasSite)
        .forEach(finish::addBarredSites);
    // A region can forge unsigned controls, so they neither end a pause nor hide one.
    ControlState signedControls =
        findNewerControls(
            state.getRecovery(),
            answers.stream()
                .filter(answer -> answer.page().getControls().hasSenderSignature())
                .toList());
    // Unless a region has the last controls, a later pause may have followed these.
    finish.setResumesTraining(
        signedControls.hasSenderSignature()
            && !signedControls.getPaused()
            && !state.getPauseCause().isEmpty()
            && hasConfirmedQuorum(state, roster, answers));
    if (usedRound > storedRound + 1) {
      finish.setPauseCause(
          "key holders are at round %d, but no aggregator stores a round after %d; versions may be lost"
              .formatted(usedRound, storedRound));
    } else if (chain.stream().skip(baseNumber + 1L).anyMatch(RecoveryPlanner::isByOperator)) {
      finish.setPauseCause("the files of an operator's version were lost in a restore");
    } else if (controls.getPaused() || signedControls.getPaused()) {
      finish.setPauseCause("training was paused before the national group was restored");
    }
    return finish.build();
  }

  /** Returns the record that lists the newly lost versions, or no bytes if there are none. */
  private static ByteString createRestoredVersion(
      GroupState state, List<Version> chain, int baseNumber) {
    Set<Long> lostNumbers = new TreeSet<>(state.getRecovery().getMissingVersionsList());
    for (Version version : chain.subList(0, baseNumber + 1)) {
      version.getLostVersionsList().forEach(lostNumbers::remove);
    }
    if (lostNumbers.isEmpty()) {
      return ByteString.EMPTY;
    }
    Version base = chain.get(baseNumber);
    Version.Builder version =
        Version.newBuilder()
            .setFormatVersion(Versions.FORMAT_VERSION)
            .setFederation(base.getFederation())
            .setNumber(chain.size())
            .setPreviousHash(Hashes.compute(state.getVersionsList().getLast()))
            .setOrigin(Version.Origin.RESTORED)
            .setRepublishedVersion(baseNumber)
            .addAllLostVersions(lostNumbers)
            .setRoster(Rosters.getLast(state).getFile())
            .setWeights(base.getWeights())
            .setRiskCalibration(base.getRiskCalibration())
            .setOptimizerState(base.getOptimizerState());
    if (base.hasTrainingCopy()) {
      version.setTrainingCopy(base.getTrainingCopy());
    }
    return version.build().toByteString();
  }

  /** Returns the highest of {@code rounds} after the {@code ignoredCount} highest, or 0. */
  private static long selectRound(GroupState state, List<Long> rounds, int ignoredCount) {
    return rounds.stream()
        .filter(round -> isPlausibleRound(state, round))
        .sorted(Comparator.reverseOrder())
        .skip(ignoredCount)
        .findFirst()
        .orElse(0L);
  }

  /** Returns whether the group has forgotten a step of its round in progress. */
  static boolean isRoundOutdated(GroupState state, Collection<Answer> answers) {
    Round round = state.getRound();
    Version latest = Rounds.getLatestVersion(state);
    if (latest.getRound() == round.getNumber()
        || !Versions.getTrainingModel(latest).equals(round.getModel())) {
      return true;
    }
    List<String> acceptedIds =
        Rounds.getAcceptedChildren(round).stream().map(child -> child.getId()).toList();
    return answers.stream()
        .filter(answer -> answer.getStatus().getRound() == round.getNumber())
        .anyMatch(
            answer ->
                (answer.getStatus().getHasSpec() && round.getSpec().isEmpty())
                    || (answer.getStatus().getDeliveredSummary()
                        && !acceptedIds.contains(answer.regionId())));
  }

  /** Returns the newest controls, or empty ones unless they are newer than the group's. */
  private static ControlState findNewerControls(RecoveryState own, Collection<Answer> answers) {
    ControlState newest = ControlState.newBuilder().setRevision(own.getControlRevision()).build();
    long newestGeneration = own.getGeneration();
    for (Answer answer : answers) {
      long generation = answer.getStatus().getGeneration();
      ControlState controls = answer.page().getControls();
      if (generation > newestGeneration
          || (generation == newestGeneration && controls.getRevision() > newest.getRevision())) {
        newestGeneration = generation;
        newest = controls;
      }
    }
    return newest;
  }

  private static boolean isByOperator(Version version) {
    return !version.getOperatorId().isEmpty();
  }

  private static boolean isPlausibleRound(GroupState state, long round) {
    return round <= OpeningPolicy.getPreviousRound(state) + MAX_ADVANCE;
  }

  private static Set<String> getRegionIds(Stream<Answer> answers) {
    return answers.map(Answer::regionId).collect(Collectors.toSet());
  }
}
