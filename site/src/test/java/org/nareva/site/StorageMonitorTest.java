package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.DurableFiles;
import org.opentest4j.MultipleFailuresError;

@Timeout(60)
class StorageMonitorTest {
  private static final Duration LONG_DURATION = Duration.ofHours(1);

  @TempDir Path directory;
  private final AtomicInteger withdrawalCount = new AtomicInteger();

  @Test
  void idleSiteChecksInOnlyWhileItsProbesPass() throws Exception {
    try (SiteFixture site = startSite(Duration.ofMillis(50))) {
      site.region.awaitCheckIn(1);
      Path probe = site.dataDirectory.resolve("outbox/probe");
      Path directoryWithFile = Files.createDirectory(directory.resolve("replacement"));
      Files.createFile(directoryWithFile.resolve("file"));
      // The rename fails while a probe's own file exists.
      while (!directoryWithFile.toFile().renameTo(probe.toFile())) {
        Thread.onSpinWait();
      }

      site.region.awaitCheckIn(0);

      Files.move(probe, directoryWithFile);
      site.region.awaitCheckIn(1);
      site.completeRound(1);
    }
  }

  @Test
  void storageFailureWithdrawsTheCheckInUntilTheFirstRoundAfterTheRepair() throws Exception {
    try (SiteFixture site = startSite(Duration.ofDays(365))) {
      site.region.awaitCheckIn(1);
      Path outbox = site.dataDirectory.resolve("outbox");
      Files.delete(outbox);
      Files.createFile(outbox);

      for (int round = 1; round <= 2; round++) {
        site.publishView(round, Phase.PHASE_COLLECTING);
        assertThat(site.region.awaitDecline(round)).isEqualTo(Reason.STORAGE_FAILURE);
        assertThat(site.region.reports.getLast().getCheckIn().getSiteCount()).isZero();
      }

      Files.delete(outbox);
      site.completeRound(3);
      assertThat(site.readLedger()).hasSize(1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "the probe covers only the outbox and the ledger",
      withExceptions = MultipleFailuresError.class)
  void siteWhoseModelDirectoryFailsDoesNotCheckInAgain() throws Exception {
    try (SiteFixture site = startSite(Duration.ofMillis(50))) {
      site.region.awaitCheckIn(1);
      Path models = site.dataDirectory.resolve("models");
      DurableFiles.deleteRecursively(models);
      Files.createFile(models);
      site.publishView(1, Phase.PHASE_COLLECTING);
      assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.STORAGE_FAILURE);

      site.publishView(1, Phase.PHASE_ENDED);
      long endNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
      while (site.region.reports.getLast().getCheckIn().getSiteCount() == 0
          && System.nanoTime() - endNanos < 0) {
        Thread.sleep(50);
      }
      int siteCount = site.region.reports.getLast().getCheckIn().getSiteCount();
      assertSoftly(softly -> softly.assertThat(siteCount).isZero());
    }
  }

  @Test
  void hungStepIsAFailureAndOccupiesOneThread() throws Exception {
    var completion = new Semaphore(0);
    StorageMonitor monitor =
        createMonitor(Duration.ofMillis(50), completion::acquireUninterruptibly);

    monitor.probeStorage();
    monitor.probeStorage();

    assertThat(monitor.hasFailed()).isTrue();
    assertThat(withdrawalCount).hasValue(2);
    assertThat(completion.getQueueLength()).isLessThanOrEqualTo(1);

    completion.release(Integer.MAX_VALUE);
    while (monitor.hasFailed()) {
      monitor.probeStorage();
    }
  }

  @Test
  void failureDuringTrainingChangesNoCheckIn() throws Exception {
    StorageMonitor monitor =
        createMonitor(
            LONG_DURATION,
            () -> {
              throw new IOException("No space left on device");
            });

    monitor.suspendProbes(LONG_DURATION);
    monitor.probeStorage();
    assertThat(withdrawalCount).hasValue(0);

    monitor.suspendProbes(Duration.ZERO);
    monitor.probeStorage();
    assertThat(withdrawalCount).hasValue(1);
  }

  @Test
  void ledgerProbeWritesTheLogAndKeepsTheContents() throws Exception {
    try (Ledger ledger = Ledger.open(directory, "site")) {
      LedgerContents expected = Ledger.readContents(directory);
      Path log = directory.resolve(Ledger.FILE_NAME + "-wal");

      ledger.probeLog();
      assertThat(log).isNotEmptyFile();
      assertThat(Ledger.readContents(directory)).isEqualTo(expected);

      ledger.probeDatabase();
      assertThat(log).isEmptyFile();
      assertThat(Ledger.readContents(directory)).isEqualTo(expected);
    }
  }

  private StorageMonitor createMonitor(Duration stepTimeout, PlatformTask.IoRunnable step) {
    return new StorageMonitor(
        "site",
        new StorageMonitor.Timing(LONG_DURATION, stepTimeout),
        List.of(step),
        withdrawalCount::incrementAndGet);
  }

  private SiteFixture startSite(Duration probeInterval) throws IOException {
    var site = new SiteFixture(directory.resolve("federation"), 3000, Duration.ofMinutes(5));
    site.startSite(
        new SiteProcess(
            1, _ -> Long.MAX_VALUE, new StorageMonitor.Timing(probeInterval, LONG_DURATION)));
    return site;
  }
}
