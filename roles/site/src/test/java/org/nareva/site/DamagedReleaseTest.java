package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.release.Outbox;

@Timeout(60)
class DamagedReleaseTest {
  @TempDir Path directory;

  /** The offsets are in the vector, and in the last sealed share. */
  @ParameterizedTest
  @ValueSource(ints = {1000, -10})
  void damagedPayloadIsNeitherPaidForNorSent(int offset) throws Exception {
    try (var site = new SiteFixture(directory, 40_000, Duration.ofMinutes(5))) {
      site.eventObserver =
          event -> {
            if (event instanceof SiteEvent.ReleaseDrawn) {
              flipBit(site.getPayloadPath(1), offset);
            }
          };
      site.startSite();
      site.publishView(1, Phase.PHASE_COLLECTING);

      assertThat(site.awaitOutcome())
          .isInstanceOfSatisfying(
              SiteEvent.Declined.class,
              event -> assertThat(event.refusal().getReason()).isEqualTo(Reason.INTEGRITY_FAILURE));
      site.awaitEvent(SiteEvent.ReleaseDamaged.class);
      assertThat(site.readLedger()).isEmpty();
      assertThat(site.region.reservations).isEmpty();
      assertThat(site.getPayloadPath(1)).doesNotExist();
      assertThat(Outbox.readLastDamageTime(site.dataDirectory)).isPositive();
    }
  }

  private static void flipBit(Path file, int offset) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      bytes[Math.floorMod(offset, bytes.length)] ^= 1;
      Files.write(file, bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
