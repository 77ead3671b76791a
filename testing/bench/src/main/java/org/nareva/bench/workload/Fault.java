package org.nareva.bench.workload;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;

/**
 * One fault on one target.
 *
 * @param duration null if the fault lasts to the end of the run
 */
public record Fault(
    int round,
    Trigger trigger,
    Action action,
    Target target,
    @Nullable Duration duration,
    Repetition repetition,
    Options options) {
  /** The fault occurs {@code count} times, with {@code interval} from an end to the next start. */
  public record Repetition(int count, Duration interval) {
    public static final Repetition ONCE = new Repetition(1, Duration.ZERO);
  }

  /**
   * The parameters that only some actions have.
   *
   * @param peers the other ends of a partition
   * @param port the only port that a partition cuts, or empty for both
   * @param amount a slow link's Mbit/s, or a slow disk's milliseconds for each fsync
   * @param oldBackup whether a restore uses the copy from the previous round's opening
   */
  public record Options(List<Target> peers, String port, double amount, boolean oldBackup) {
    public static final Options NONE = new Options(List.of(), "", 0, false);
  }

  public enum Action {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
    CORRUPT,
    RESTORE,
    PARTITION,
    SLOW_LINK,
    SLOW_DISK,
    HANG_DISK;

    public boolean affectsLinks() {
      return this == ISOLATE || this == PARTITION || this == SLOW_LINK;
    }

    /** Returns whether the target answers no node while the fault lasts. */
    public boolean stopsAllTraffic() {
      return this == PAUSE || this == ISOLATE || killsProcess();
    }

    public boolean delaysFsync() {
      return this == SLOW_DISK || this == HANG_DISK;
    }

    public boolean killsProcess() {
      return this == KILL || this == RESTORE || losesDisk();
    }

    public boolean losesDisk() {
      return this == WIPE || this == ROLLBACK;
    }
  }

  public enum Phase {
    RECORDED,
    SEALED,
    UNMASKING,
    SAVED
  }

  /** The {@code when} object. */
  public sealed interface Trigger {}

  public record AfterOpening(Duration delay) implements Trigger {}

  public record Accepted(int count) implements Trigger {}

  public record Uploading(int count) implements Trigger {}

  public record AtPhase(Phase phase) implements Trigger {}

  /** Returns whether this fault needs the disks as they were at the previous round's opening. */
  public boolean usesSnapshot() {
    return action == Action.ROLLBACK || options.oldBackup();
  }

  /** Returns whether a leader under this fault cannot replicate, and so must be replaced. */
  public boolean forcesElection() {
    return switch (action) {
      case KILL, PAUSE, ISOLATE, WIPE, ROLLBACK, RESTORE, HANG_DISK -> true;
      case CORRUPT, SLOW_LINK, SLOW_DISK -> false;
      case PARTITION ->
          !options.port().equals("api")
              && options.peers().stream()
                  .anyMatch(
                      peer ->
                          peer instanceof Target.Replicas
                              && peer.getGroupId().equals(target.getGroupId()));
    };
  }

  /** Returns the group whose events fire this fault. Only the national tier unmasks and saves. */
  public String getTriggerGroupId() {
    return trigger instanceof AtPhase(Phase phase)
            && (phase == Phase.UNMASKING || phase == Phase.SAVED)
        ? Roster.NATIONAL_GROUP
        : target.getGroupId();
  }
}
