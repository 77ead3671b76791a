package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.WatermarkStore.Watermark;

/**
 * Decides which disks are from another history of the group. Pure.
 *
 * <p>A disk changes only while its replica is stopped, so the fence is the only point of the check.
 * A foreign disk gets no mark, and counts as an empty one toward the marks of its peers.
 *
 * @param reports by replica id, of this replica and of the peers that have answered
 */
record HistoryCheck(Map<String, Report> reports, int majority) {
  /**
   * One replica's log.
   *
   * @param mark null until the replica has passed this check and its fence
   */
  record Report(LogPosition position, @Nullable LogPosition mark, LogHistory history) {
    byte[] encode() {
      byte[] terms = history.encode();
      ByteBuffer buffer = ByteBuffer.allocate(2 * LogPosition.SIZE + 1 + terms.length);
      Objects.requireNonNullElse(mark, LogPosition.EMPTY).writeTo(position.writeTo(buffer));
      return buffer.put((byte) (mark == null ? 0 : 1)).put(terms).array();
    }

    static Report readFrom(ByteBuffer buffer) {
      LogPosition position = LogPosition.readFrom(buffer);
      LogPosition mark = LogPosition.readFrom(buffer);
      return new Report(position, buffer.get() == 0 ? null : mark, LogHistory.readFrom(buffer));
    }

    Report withPosition(LogPosition newPosition) {
      return new Report(newPosition, mark, history);
    }

    /** In one history, this is never true of a majority that has its marks. */
    private boolean lacksElectionOf(Report other) {
      return getBound().term() < other.position.lastEntry().getTerm();
    }

    /** In one history, this is never true of a majority that has its marks. */
    private boolean lacksCommitOf(Report other) {
      return getBound().lastEntry().compareTo(other.history.getCommittedEntry()) < 0;
    }

    private LogPosition getBound() {
      return mark == null ? position : position.merge(mark);
    }
  }

  /** Returns why {@code selfId} must not take a mark. */
  Optional<String> findRefusal(String selfId) {
    if (findIds(this::isForeign).contains(selfId)) {
      return Optional.of(
          ("the disk of %s is from another history of its group, which was rebuilt or restored"
                  + " without it. Stop that replica, move its data directory aside, and start it"
                  + " with an empty one")
              .formatted(selfId));
    }
    List<String> disputedIds = findIds(this::isDisputed);
    List<String> unverifiableIds = findIds(this::isUnverifiable);
    if (!disputedIds.isEmpty() || unverifiableIds.size() >= majority) {
      return Optional.of(
          ("the group's disks are not from one history, and none is known to be current; see"
                  + " %s. Move the data directory of each outdated replica aside, and start it"
                  + " with an empty one")
              .formatted(String.join(", ", disputedIds.isEmpty() ? unverifiableIds : disputedIds)));
    }
    return unverifiableIds.contains(selfId)
        ? Optional.of(
            ("the disk of %s may be from another history of its group: the group's log does not"
                    + " show its last entries. Stop that replica, move its data directory aside,"
                    + " and start it with an empty one")
                .formatted(selfId))
        : Optional.empty();
  }

  boolean hasCopy(Watermark watermark) {
    return reports.values().stream()
        .anyMatch(
            report ->
                !isForeign(report)
                    && report.history.contains(watermark, report.position.lastEntry().getIndex()));
  }

  /** Returns the highest position of the peers of {@code selfId} that are not foreign. */
  LogPosition computeMark(String selfId) {
    return reports.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(selfId) && !isForeign(entry.getValue()))
        .map(entry -> entry.getValue().position)
        .reduce(LogPosition.EMPTY, LogPosition::merge);
  }

  /**
   * The running replicas define the history. If all are starting, a majority does, unless {@code
   * disk} was written later. So a wrong clock can make the group wait, but selects no history.
   */
  private boolean isForeign(Report disk) {
    if (disk.mark != null) {
      return false;
    }
    List<Report> conflicts =
        reports.values().stream().filter(peer -> haveConflict(disk, peer)).toList();
    long writeMillis = disk.history.getLastProposalMillis();
    return conflicts.stream().anyMatch(peer -> peer.mark != null)
        || isMajority(peer -> peer.mark != null && peer.lacksElectionOf(disk))
        || isMajority(peer -> peer.mark != null && peer.lacksCommitOf(disk))
        || (conflicts.size() >= majority
            && conflicts.stream()
                .anyMatch(peer -> peer.history.getLastProposalMillis() >= writeMillis));
  }

  /** Without a common term, a disk that is ahead of a majority may be foreign or the last copy. */
  private boolean isDisputed(Report disk) {
    return !isForeign(disk)
        && (!findIds(peer -> haveConflict(disk, peer) && !isForeign(peer)).isEmpty()
            || isMajority(
                peer ->
                    peer.lacksCommitOf(disk) && peer.history.endsBeforeKnownTerms(disk.history)));
  }

  /**
   * Such a disk is foreign, lags, or ends in uncommitted entries of formats 1 to 3; no log shows
   * which. It is refused, but still counts toward the marks, like a replica that stays fenced.
   */
  private boolean isUnverifiable(Report disk) {
    List<LogHistory> logs =
        reports.values().stream().filter(peer -> !isForeign(peer)).map(Report::history).toList();
    long lastTerm = logs.stream().mapToLong(LogHistory::getLastTerm).max().orElse(0);
    return disk.mark == null
        && !isForeign(disk)
        && disk.history.getLastTerm() < lastTerm
        && logs.stream()
            .filter(log -> log.getLastTerm() == lastTerm)
            .allMatch(log -> log.lacksPossibleCommitOf(disk.history, disk.position.lastEntry()));
  }

  private boolean haveConflict(Report first, Report second) {
    return first.history.conflictsWith(second.history)
        || wouldReplaceCommit(first.history, second.history)
        || wouldReplaceCommit(second.history, first.history);
  }

  /** A log with the group's highest term has every committed entry. */
  private boolean wouldReplaceCommit(LogHistory log, LogHistory other) {
    return log.replacesCommitOf(other)
        && reports.values().stream()
            .allMatch(peer -> peer.history.getLastTerm() <= log.getLastTerm());
  }

  private boolean isMajority(Predicate<Report> condition) {
    return findIds(condition).size() >= majority;
  }

  private List<String> findIds(Predicate<Report> condition) {
    return reports.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
