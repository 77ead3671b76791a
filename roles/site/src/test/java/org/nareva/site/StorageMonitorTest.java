package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.FederationFile;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.ledger.HighWaterMark;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerContents;
import org.nareva.site.ledger.SqlConnection;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.storage.StorageMonitor;
import org.nareva.storage.DurableFiles;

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
  void siteWhoseModelDirectoryFailsDoesNotCheckInAgain() throws Exception {
    try (SiteFixture site = startSite(Duration.ofDays(365))) {
      site.region.awaitCheckIn(1);
      Path models = site.dataDirectory.resolve("models");
      DurableFiles.deleteRecursively(models);
      Files.createFile(models);

      assertNoCheckInAfterAFailedRound(site);

      Files.delete(models);
      site.completeRound(3);
    }
  }

  @Test
  void siteThatCannotDeleteAnOldModelDoesNotCheckInAgain() throws Exception {
    try (SiteFixture site = startSite(Duration.ofDays(365))) {
      site.region.awaitCheckIn(1);
      Path entry = Files.createDirectories(site.dataDirectory.resolve("models/old/entry"));

      assertNoCheckInAfterAFailedRound(site);

      Files.delete(entry);
      site.completeRound(3);
    }
  }

  /** The opening of round 2 runs a probe, and then updates the check-in. */
  private static void assertNoCheckInAfterAFailedRound(SiteFixture site) throws Exception {
    site.publishView(1, Phase.PHASE_COLLECTING);
    assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.STORAGE_FAILURE);
    int reportCount = site.region.reports.size();

    site.publishView(1, Phase.PHASE_ENDED);
    site.publishView(2, Phase.PHASE_COLLECTING);

    assertThat(site.region.awaitDecline(2)).isEqualTo(Reason.STORAGE_FAILURE);
    assertThat(site.region.reports.stream().skip(reportCount))
        .extracting(report -> report.getCheckIn().getSiteCount())
        .containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"models", "trainer", HighWaterMark.FILE_NAME})
  void idleSiteWithdrawsItsCheckInIfOnlyOnePathFails(String name) throws Exception {
    try (SiteFixture site = createFixtureWithCommand()) {
      // One rename of this directory breaks the link, whatever a concurrent probe does.
      Path volume = Files.createDirectory(directory.resolve("volume"));
      if (!name.equals(HighWaterMark.FILE_NAME)) {
        Files.createDirectory(volume.resolve(name));
      }
      Files.createSymbolicLink(
          Files.createDirectories(site.dataDirectory).resolve(name), volume.resolve(name));
      site.startSite(createProcess(Duration.ofMillis(50)));
      site.completeRound(1);
      site.publishView(1, Phase.PHASE_ENDED);
      site.region.awaitCheckIn(1);

      Path detachedVolume = Files.move(volume, directory.resolve("detached"));
      site.region.awaitCheckIn(0);

      Files.move(detachedVolume, volume);
      site.region.awaitCheckIn(1);
      site.completeRound(2);
      assertThat(HighWaterMark.readEntry(site.dataDirectory).orElseThrow().signedHeader())
          .isEqualTo(site.getEvents(SiteEvent.Recorded.class).getLast().header());
    }
  }

  /** A volume that is mounted late can bring a mark that the open ledger has not seen. */
  @Test
  void probeKeepsAHigherMark() throws Exception {
    try (SiteFixture site = startSite(Duration.ofDays(365))) {
      Path markFile = site.dataDirectory.resolve(HighWaterMark.FILE_NAME);
      Path oldDirectory = Files.createDirectory(directory.resolve("old"));
      site.completeRound(1);
      Path oldMarkFile = Files.copy(markFile, oldDirectory.resolve(HighWaterMark.FILE_NAME));
      site.completeRound(2);

      try (Ledger ledger = Ledger.open(oldDirectory, "region-0-site-0")) {
        Files.write(oldMarkFile, Files.readAllBytes(markFile));
        ledger.probeMark();
      }

      assertThat(oldMarkFile).hasSameBinaryContentAs(markFile);
    }
  }

  @Test
  void ledgerStateIsReadableWhileAProbeBlocks() throws Exception {
    try (SiteFixture site = startSite(Duration.ofMillis(50));
        var writer =
            new SqlConnection(
                site.dataDirectory.resolve(Ledger.FILE_NAME), SqlConnection.Mode.READ_WRITE)) {
      site.region.awaitCheckIn(1);
      writer.executeUpdate("BEGIN IMMEDIATE"); // Each probe now holds the ledger's lock for 10 s.
      while (Thread.getAllStackTraces().values().stream()
          .flatMap(Arrays::stream)
          .noneMatch(frame -> frame.getMethodName().equals("probeLog"))) {
        Thread.sleep(10);
      }

      assertThat(PlatformTask.EXECUTOR.submit(site.getNode()::getLedgerState))
          .succeedsWithin(Duration.ofSeconds(8));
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
  void releaseOfAnySitePausesOnlyTheProbesOfHealthySites() {
    var timing = new StorageMonitor.Timing(LONG_DURATION, LONG_DURATION, LONG_DURATION);
    var monitor = new StorageMonitor("site", timing, List.of(), () -> {});
    assertThat(monitor.isProbeNeeded()).isTrue();

    new StorageMonitor("other", timing, List.of(), () -> {}).recordRelease();
    assertThat(monitor.isProbeNeeded()).isFalse();

    monitor.recordFailure(new IOException("No space left on device"));
    assertThat(monitor.isProbeNeeded()).isTrue();
  }

  @Test
  void processOfUpTo32SitesOmitsNoProbe() {
    var monitor = new StorageMonitor("site", StorageMonitor.Timing.create(32), List.of(), () -> {});

    monitor.recordRelease();

    assertThat(monitor.isProbeNeeded()).isTrue();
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
    site.startSite(createProcess(probeInterval));
    return site;
  }

  private static SiteProcess createProcess(Duration probeInterval) {
    return new SiteProcess(
        1, _ -> Long.MAX_VALUE, new StorageMonitor.Timing(probeInterval, LONG_DURATION));
  }

  /** The fixture's trainer runs instead of the command. */
  private SiteFixture createFixtureWithCommand() throws IOException {
    String text =
        """
        name = "test"
        privacy.unit = "hospital"
        privacy.planned_rounds = 2160
        model = { dimension = 3000, optimizer = "averaging" }
        trainer = { command = ["true"], directory = ".", sandbox = "none" }
        regions = [{ id = "region-0", sites = 8 }]
        """;
    var file = FederationFile.load(Files.writeString(directory.resolve("federation.toml"), text));
    return new SiteFixture(new TestFederation(directory.resolve("federation"), file));
  }
}
