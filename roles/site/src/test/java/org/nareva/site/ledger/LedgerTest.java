package org.nareva.site.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.TestFederation;

class LedgerTest {
  private static final String SITE_ID = "site";
  private static final String LOG_FILE_NAME = Ledger.FILE_NAME + "-wal";

  @TempDir Path directory;

  @Test
  void recordsNothingOnceTheGrantHasExpired() throws IOException {
    Header header =
        Header.newBuilder().setSiteId(SITE_ID).setRound(1).setCost(5).setTotalSpent(5).build();
    Signed signed = Signed.newBuilder().setBody(header.toByteString()).build();
    try (Ledger ledger = Ledger.open(directory, SITE_ID)) {
      for (boolean hasGrant : new boolean[] {false, true}) {
        assertThat(
                ledger.recordReleaseIf(
                    () -> hasGrant, signed, 10, TrainingOutcome.SUCCEEDED, TestFederation.TERMS))
            .isEqualTo(hasGrant);
        assertThat(ledger.getState().totalSpent()).isEqualTo(hasGrant ? 5 : 0);
      }
    }
  }

  /** The log of a process that was killed before its fsync can still vanish in a power loss. */
  @Test
  void keepsRecoveredReleaseAfterLosingWriteAheadLog() throws IOException {
    Header header =
        Header.newBuilder().setSiteId(SITE_ID).setRound(1).setCost(5).setTotalSpent(5).build();
    Path afterKill;
    try (Ledger ledger = Ledger.open(directory, SITE_ID)) {
      ledger.recordRelease(
          Signed.newBuilder().setBody(header.toByteString()).build(),
          10,
          TrainingOutcome.SUCCEEDED,
          TestFederation.TERMS);
      afterKill = copyFiles(directory, Ledger.FILE_NAME, LOG_FILE_NAME);
    }

    Path afterPowerLoss;
    try (Ledger ledger = Ledger.open(afterKill, SITE_ID)) {
      assertThat(ledger.getState().totalSpent()).isEqualTo(5);
      afterPowerLoss = copyFiles(afterKill, Ledger.FILE_NAME);
    }

    assertThat(Ledger.readState(afterPowerLoss).totalSpent()).isEqualTo(5);
  }

  /** A reader that creates a file fails on a read-only mount. */
  @Test
  void readsClosedLedgerWithoutCreatingFiles() throws IOException {
    Ledger.open(directory, SITE_ID).close();
    String[] expectedNames = directory.toFile().list();

    assertThat(Ledger.readState(directory).totalSpent()).isZero();

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder(expectedNames);
  }

  private Path copyFiles(Path source, String... names) throws IOException {
    Path target = Files.createTempDirectory(directory, "copy");
    for (String name : names) {
      Files.copy(source.resolve(name), target.resolve(name));
    }
    return target;
  }
}
