package org.nareva.bench.workload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.config.Roster;

/**
 * One fault on one target.
 *
 * @param duration null if the fault lasts to the end of the run
 */
public record Fault(
    int round, Trigger trigger, Action action, Target target, @Nullable Duration duration) {
  public enum Action {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
    CORRUPT;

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

  /** Returns the group whose events fire this fault. Only the national tier unmasks and saves. */
  public String getTriggerGroupId() {
    return trigger instanceof AtPhase(Phase phase)
            && (phase == Phase.UNMASKING || phase == Phase.SAVED)
        ? Roster.NATIONAL_GROUP
        : target.getGroupId();
  }
}
