package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.FakeRegion.Stall;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerEntry.Origin;
import org.nareva.storage.DurableFiles;

/** Restarts a site at each point of a round, with an intact, damaged, old or empty disk. */
@Timeout(60)
class SiteRecoveryTest {
  @TempDir Path directory;
  private SiteFixture site;
  private FakeRegion region;

  @BeforeEach
  void createSite() {
    site = new SiteFixture(directory.resolve("federation"), 3000, Duration.ofMinutes(5));
    region = site.region;
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        SiteEvent.RoundOpened.class,
        SiteEvent.ModelDownloaded.class,
        SiteEvent.Trained.class,
        SiteEvent.ReleaseDrawn.class
      })
  void spendsNothingBeforeLedgerCommit(Class<? extends SiteEvent> point) throws Exception {
    crashAtEvent(point);
    assertThat(site.readLedger()).isEmpty();
    assertThat(region.reservations).isEmpty();

    site.startSite();
    site.awaitEvent(SiteEvent.Delivered.class);

    assertOneReleaseDelivered();
    assertThat(region.downloadOffsets).containsExactly(0L);
  }

  @Test
  void resendsRecordedRelease() throws Exception {
    crashAtEvent(SiteEvent.Recorded.class);
    assertThat(site.readLedger()).hasSize(1);
    assertThat(region.reservations).isEmpty();

    site.startSite();
    site.awaitEvent(SiteEvent.Delivered.class);

    assertOneReleaseDelivered();
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"MID_DOWNLOAD", "MID_UPLOAD", "BEFORE_RECEIPT"})
  void resumesTransfer(Stall point) throws Exception {
    crashAtStall(point);

    site.startSite();
    site.awaitEvent(SiteEvent.Delivered.class);

    assertOneReleaseDelivered();
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class)).hasSize(1);
    assertThat(region.downloadOffsets.getLast())
        .isEqualTo(point == Stall.MID_DOWNLOAD ? site.federation.model.size() / 2 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declinesRoundWithMissingOrCorruptPayload(boolean corrupt) throws Exception {
    crashAtEvent(SiteEvent.Recorded.class);
    if (corrupt) {
      flipByte(site.getPayloadPath(1));
    } else {
      Files.delete(site.getPayloadPath(1));
    }

    site.startSite();

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.PAYLOAD_LOST);
    assertThat(region.uploadedByteCount).isZero();
    site.completeRound(2);
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class))
        .extracting(SiteEvent::round)
        .containsExactly(1L, 2L);
    assertLastTotalIsCostTimes(2);
  }

  @Test
  void deliversPaidReleaseOnceItsPayloadIsReadableAgain() throws Exception {
    crashAtEvent(SiteEvent.Recorded.class);
    Path payload = site.getPayloadPath(1);
    Path original = Files.move(payload, site.dataDirectory.resolve("original"));
    // A directory can be opened, but each read fails.
    Files.createSymbolicLink(payload, site.dataDirectory);

    site.startSite();
    Thread.sleep(3000); // The duration of the fault.
    Files.move(original, payload, StandardCopyOption.ATOMIC_MOVE);

    site.awaitEvent(SiteEvent.Delivered.class);
    assertOneReleaseDelivered();
  }

  @Test
  void downloadsCorruptModelAgain() throws Exception {
    crashAtEvent(SiteEvent.ModelDownloaded.class);
    try (var models = Files.list(site.dataDirectory.resolve("models"))) {
      flipByte(models.findAny().orElseThrow());
    }

    site.startSite();
    site.awaitEvent(SiteEvent.Delivered.class);

    assertThat(region.downloadOffsets).containsExactly(0L, 0L);
  }

  @Test
  void declinesReservedRoundWithEmptyDisk() throws Exception {
    crashAtStall(Stall.MID_UPLOAD);
    DurableFiles.deleteRecursively(site.dataDirectory);

    site.startSite();

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.PAYLOAD_LOST);
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class)).hasSize(1);
    site.completeRound(2);
    assertLastTotalIsCostTimes(2);
  }

  @Test
  void recoversReceiptWithEmptyDisk() throws Exception {
    crashAtStall(Stall.BEFORE_RECEIPT);
    DurableFiles.deleteRecursively(site.dataDirectory);

    site.startSite();
    site.awaitEvent(SiteEvent.Delivered.class);

    assertOneReleaseDelivered();
    assertThat(region.reports).noneMatch(ChildReport::hasRefusal);
  }

  @Test
  void adoptsTotalWithOldLedger() throws Exception {
    Path ledger = site.dataDirectory.resolve(Ledger.FILE_NAME);
    site.startSite();
    site.completeRound(1);
    site.stopSite();
    Path backup = Files.copy(ledger, directory.resolve("backup"));
    site.startSite();
    site.completeRound(2);
    site.stopSite();
    Files.copy(backup, ledger, StandardCopyOption.REPLACE_EXISTING);

    site.publishView(3, Phase.PHASE_COLLECTING);
    site.startSite();
    site.awaitEvent(SiteEvent.Delivered.class);

    assertThat(site.readLedger())
        .extracting(LedgerEntry::origin)
        .containsExactly(Origin.DRAWN, Origin.ADOPTED, Origin.DRAWN);
    assertLastTotalIsCostTimes(3);
  }

  @Test
  void keepsCapEvenWithEmptyDisk() throws Exception {
    site.startSite();
    for (int round = 1; round <= TestFederation.PLANNED_ROUNDS; round++) {
      site.completeRound(round);
    }
    site.publishView(4, Phase.PHASE_COLLECTING);
    assertThat(region.awaitDecline(4)).isEqualTo(Reason.BUDGET_EXHAUSTED);
    site.stopSite();
    DurableFiles.deleteRecursively(site.dataDirectory);

    site.publishView(5, Phase.PHASE_COLLECTING);
    site.startSite();

    assertThat(region.awaitDecline(5)).isEqualTo(Reason.BUDGET_EXHAUSTED);
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class)).hasSize(3);
    assertLastTotalIsCostTimes(3);
  }

  @Test
  void keepsPayloadWhenShownStaleRound() throws Exception {
    site.crashPoint = SiteEvent.Recorded.class;
    site.publishView(2, Phase.PHASE_COLLECTING);
    site.startSite();
    site.awaitEvent(SiteEvent.Recorded.class);
    site.stopSite();

    site.publishView(1, Phase.PHASE_COLLECTING);
    site.startSite();
    assertThat(region.awaitDecline(1)).isEqualTo(Reason.POLICY_VIOLATION);
    site.completeRound(2);

    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class)).hasSize(1);
  }

  @Test
  void refusesSecondNodeAndUnreadableLedger() throws Exception {
    site.startSite();
    assertThatThrownBy(site::startSite).hasMessageContaining("in use");
    site.stopSite();
    Files.writeString(site.dataDirectory.resolve(Ledger.FILE_NAME), "text".repeat(2000));

    assertThatThrownBy(site::startSite)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(Ledger.FILE_NAME);
  }

  private void crashAtEvent(Class<? extends SiteEvent> point) throws Exception {
    site.crashPoint = point;
    site.publishView(1, Phase.PHASE_COLLECTING);
    site.startSite();
    site.awaitEvent(point);
    site.stopSite();
  }

  private void crashAtStall(Stall point) throws Exception {
    region.setStall(point);
    site.publishView(1, Phase.PHASE_COLLECTING);
    site.startSite();
    region.awaitStall();
    site.stopSite();
  }

  private void assertOneReleaseDelivered() throws IOException, InterruptedException {
    site.endRound(1);
    site.stopSite();
    List<LedgerEntry> entries = site.readLedger();
    assertThat(entries).hasSize(1);
    LedgerEntry entry = entries.getFirst();
    assertThat(entry.signedHeader()).isEqualTo(region.reservations.get(1L));
    assertThat(entry.receipt().getPayload()).isEqualTo(entry.getHeader().getPayload());
    assertThat(region.uploadedByteCount).isEqualTo(entry.getHeader().getPayload().getSize());
    assertThat(site.getPayloadPath(1)).doesNotExist();
    assertLastTotalIsCostTimes(1);
  }

  private void assertLastTotalIsCostTimes(int releaseCount) throws IOException {
    Header header = site.readLedger().getLast().getHeader();
    assertThat(Ledger.readState(site.dataDirectory).totalSpent())
        .isEqualTo(releaseCount * header.getCost());
  }

  private static void flipByte(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
  }
}
