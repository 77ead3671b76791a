package org.nareva.cli.ledger;

import java.time.Duration;
import org.nareva.cli.JvmCommand;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;

/**
 * Planning figures for one site, in bytes.
 *
 * @param uploadSize one release, before TLS and TCP framing
 * @param downloadSize one model and spec, before framing
 * @param memorySize of the site's process, without a trainer command
 */
record SiteResources(long uploadSize, long downloadSize, long diskSize, long memorySize) {
  static final Duration MONTH = Duration.ofDays(30);

  private static final long MIB = 1 << 20;

  /** Bounds a sealed share's key encapsulation, authentication tag, seed and field tags. */
  private static final long SHARE_OVERHEAD = 1200;

  /** Bounds a round key, with its signature and field tags. */
  private static final long KEY_OVERHEAD = 1536;

  private static final long LEDGER_ROW_SIZE = 2048;

  /** SQLite's write-ahead log is checkpointed at 1,000 pages of 4 KiB. */
  private static final long LEDGER_LOG_SIZE = 5 * MIB;

  /** Code, thread stacks and network buffers. */
  private static final long NON_HEAP_SIZE = 200 * MIB;

  /** {@code calibration} has the largest uploadBits of any floor. */
  static SiteResources estimate(
      Settings settings, Calibration calibration, long releaseCount, boolean hasOwnTrainer) {
    Modulus modulus = Modulus.of(calibration.modulus());
    int fullShareCount = Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD;
    long uploadSize =
        Modulus.getPackedSize(Release.getLength(calibration.dimension()), calibration.uploadBits())
            + fullShareCount * modulus.getPackedSize(Ring.DEGREE)
            + Roster.KEY_HOLDER_COUNT * SHARE_OVERHEAD;
    long modelSize = (long) Float.BYTES * calibration.dimension();
    // The data directory holds the model and the release.
    long diskSize = modelSize + uploadSize + releaseCount * LEDGER_ROW_SIZE + LEDGER_LOG_SIZE;
    long heapSize = JvmCommand.computeHeapSize(Role.SITE, settings, 1);
    if (hasOwnTrainer) {
      diskSize += 4 * modelSize; // The free space that the site requires for the trainer's files.
      heapSize = JvmCommand.computeStreamingHeapSize(settings.unit(), 1);
    }
    return new SiteResources(
        uploadSize,
        modelSize + Roster.KEY_HOLDER_COUNT * KEY_OVERHEAD,
        diskSize,
        heapSize + NON_HEAP_SIZE);
  }
}
