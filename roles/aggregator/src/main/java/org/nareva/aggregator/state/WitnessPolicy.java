package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.aggregator.v1.WitnessedPrefix;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ControlState;
import org.nareva.protocol.v1.WitnessStatus;

/** Decides what the national leader sends to the regions, and which versions may be served. */
public final class WitnessPolicy {
  /** A region has committed this many records, signed under this roster, in this generation. */
  public record Acknowledgement(long generation, long recordCount, long rosterVersion) {}

  /** Keeps an update within one message. A site whose bar is forgotten is barred again. */
  private static final int MAX_BARRED_SITE_COUNT = 1000;

  private WitnessPolicy() {}

  /** Returns the number of versions that a replica of {@code tier} knows to be served. */
  public static long getServedCount(Tier tier, GroupState state) {
    return tier == Tier.NATIONAL
        ? state.getRecovery().getWitnessed().getCount()
        : state.getWitness().getWitnessedCount();
  }

  /** Returns the update that stores {@code page}, whose last record is that of {@code head}. */
  public static ChainUpdate createUpdate(GroupState state, List<ByteString> page, ChainHead head) {
    RecoveryState recovery = state.getRecovery();
    return ChainUpdate.newBuilder()
        .setGeneration(recovery.getGeneration())
        .addAllEarlierRecords(page.subList(0, page.size() - 1))
        .setHead(
            head.toBuilder()
                .setUsesHalfQuorum(true)
                .setIsLatest(page.getLast().equals(state.getVersionsList().getLast())))
        .setWitnessedCount(recovery.getWitnessed().getCount())
        .setControls(
            ControlState.newBuilder()
                .setRevision(recovery.getControlRevision())
                .setPaused(!state.getPauseCause().isEmpty())
                .addAllBarredSites(
                    state.getBarredSitesList().stream().limit(MAX_BARRED_SITE_COUNT).toList()))
        .build();
  }

  /**
   * Returns the record from which to send again, after a region did not store the page that starts
   * at {@code firstNumber}. There is none if the region's chain conflicts with that of {@code
   * state}.
   */
  public static OptionalLong findRetryNumber(
      GroupState state, long firstNumber, WitnessStatus status) {
    long number = Math.min(firstNumber - 1, status.getRecordCount());
    return number < Math.max(0, status.getWitnessedCount())
            || status.getGeneration() > state.getRecovery().getGeneration()
        ? OptionalLong.empty()
        : OptionalLong.of(number);
  }

  /** Returns the number of the first version of which no region is known to have the files. */
  public static int countCopiedVersions(GroupState state, Set<ByteString> copiedRecords) {
    int number = (int) state.getRecovery().getWitnessed().getCount();
    while (number < state.getVersionsCount()
        && (!StoredFiles.isDiscardable(state, number)
            || copiedRecords.contains(state.getVersions(number)))) {
      number++;
    }
    return number;
  }

  /**
   * Returns the command that extends the witnessed prefix to what a write quorum has stored.
   *
   * @param copiedCount the limit of the prefix, from {@link #countCopiedVersions}
   */
  public static Optional<Command> decideWitnessed(
      GroupState state,
      Roster roster,
      Map<String, Acknowledgement> acknowledgements,
      int copiedCount) {
    RecoveryState recovery = state.getRecovery();
    WitnessedPrefix witnessed = recovery.getWitnessed();
    boolean isCurrent =
        witnessed.getGeneration() == recovery.getGeneration()
            && witnessed.getRosterVersion() == roster.getVersion();
    Map<String, Acknowledgement> newer =
        Maps.filterValues(
            acknowledgements,
            each ->
                each.generation() == recovery.getGeneration()
                    && each.rosterVersion() == roster.getVersion()
                    && each.recordCount() >= witnessed.getCount() + (isCurrent ? 1 : 0));
    return newer.values().stream()
        .map(Acknowledgement::recordCount)
        .distinct()
        .filter(count -> count <= copiedCount)
        .filter(
            count ->
                WitnessQuorum.create(state, roster)
                    .isWriteQuorum(
                        Maps.filterValues(newer, each -> each.recordCount() >= count).keySet()))
        .max(Comparator.naturalOrder())
        .map(
            count ->
                Commands.createRecovery(
                    RecoveryCommand.newBuilder()
                        .setSetWitnessed(
                            WitnessedPrefix.newBuilder()
                                .setGeneration(recovery.getGeneration())
                                .setCount(count)
                                .setRosterVersion(roster.getVersion())
                                .addAllRegionIds(roster.getRegionIds()))));
  }

  /**
   * Returns whether the group may work on another version. It need not wait for the latest one to
   * be witnessed, but sites must not keep paying for versions that cannot be served.
   */
  public static boolean mayExtendChain(GroupState state) {
    RecoveryState recovery = state.getRecovery();
    return state.getVersionsCount() == 0
        || (recovery.getWitnessed().getGeneration() == recovery.getGeneration()
            && isWitnessed(state, state.getVersionsCount() - 2L));
  }

  /**
   * Returns the newest witnessed version, unless a later one may have been served before a restore.
   */
  public static OptionalLong findLatestServed(GroupState state) {
    long count = state.getRecovery().getWitnessed().getCount();
    return count > 0 && count >= state.getRecovery().getAdoptedCount()
        ? OptionalLong.of(count - 1)
        : OptionalLong.empty();
  }

  /** Returns why {@link #findLatestServed} finds no version. */
  public static String describeWait(GroupState state) {
    return "version %d is not yet signed and stored by half of the regions"
        .formatted(Math.max(0, state.getRecovery().getAdoptedCount() - 1));
  }

  /** Returns whether a write quorum stores the controls of {@code state}, or later ones. */
  public static boolean areControlsWitnessed(
      GroupState state, Roster roster, Map<String, WitnessStatus> statuses) {
    RecoveryState recovery = state.getRecovery();
    return WitnessQuorum.create(state, roster)
        .isWriteQuorum(
            Maps.filterValues(
                    statuses,
                    status ->
                        status.getGeneration() == recovery.getGeneration()
                            && status.getControlRevision() >= recovery.getControlRevision())
                .keySet());
  }

  public static boolean isWitnessed(GroupState state, long number) {
    return number < state.getRecovery().getWitnessed().getCount();
  }
}
