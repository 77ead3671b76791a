package org.nareva.site.records;

import java.time.Duration;
import org.nareva.config.FileStamp;

/** Decides from a file's stamps when to read it again. It has no I/O or clock. Not thread-safe. */
public final class ReloadPolicy {
  enum Action {
    WAIT,
    RELOAD,
    REPORT_UNSTABLE
  }

  /** A file is read only after it has been unchanged for this long. */
  static final Duration DEBOUNCE_DELAY = Duration.ofSeconds(3);

  static final Duration UNSTABLE_TIMEOUT = Duration.ofHours(1);
  public static final Duration RETRY_DELAY = Duration.ofMinutes(5);

  private FileStamp stamp;
  private boolean changePending;
  private boolean retryPending;
  private long firstChangeNanos;
  private long reloadNanos;

  ReloadPolicy(FileStamp loadedStamp) {
    stamp = loadedStamp;
  }

  Action decideAction(FileStamp currentStamp, long nowNanos) {
    if (!currentStamp.equals(stamp)) {
      stamp = currentStamp;
      reloadNanos = nowNanos + DEBOUNCE_DELAY.toNanos();
      if (!changePending) {
        changePending = true;
        firstChangeNanos = nowNanos;
      } else if (nowNanos - firstChangeNanos >= UNSTABLE_TIMEOUT.toNanos()) {
        firstChangeNanos = nowNanos;
        return Action.REPORT_UNSTABLE;
      }
    }
    return (changePending || retryPending) && nowNanos - reloadNanos >= 0
        ? Action.RELOAD
        : Action.WAIT;
  }

  /** Makes a reload due, although the stamp is unchanged. */
  void requestReload(long nowNanos) {
    retryPending = true;
    reloadNanos = nowNanos;
  }

  /** Records a reload during which the file did not change. */
  void recordReload(boolean needsRetry, long nowNanos) {
    changePending = false;
    retryPending = needsRetry;
    reloadNanos = nowNanos + RETRY_DELAY.toNanos();
  }
}
