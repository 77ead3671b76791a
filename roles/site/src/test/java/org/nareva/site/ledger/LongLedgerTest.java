package org.nareva.site.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;

class LongLedgerTest {
  private static final String SITE_ID = "site";
  private static final int ENTRY_COUNT = 40_000;

  /** Prints the total of the ledger in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    try (Ledger ledger = Ledger.open(Path.of(arguments[0]), SITE_ID)) {
      System.out.println("total " + ledger.getState().totalSpent());
    }
  }

  @Test
  void ledgerOpensInAHeapThatIsSmallerThanItsEntries(@TempDir Path directory) throws Exception {
    Ledger.open(directory, SITE_ID).close();
    try (var database =
        new SqlConnection(directory.resolve(Ledger.FILE_NAME), SqlConnection.Mode.READ_WRITE)) {
      database.runTransaction(
          () -> {
            for (int round = 1; round <= ENTRY_COUNT; round++) {
              LedgerSchema.insertRow(database, createEntry(round));
            }
          });
    }

    Path log = directory.resolve("log");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    new ProcessBuilder(java, "-Xmx20m", "-cp", classPath, getClass().getName(), directory + "")
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start()
        .waitFor();

    assertThat(Files.readString(log)).contains("total " + ENTRY_COUNT);
  }

  private static LedgerEntry createEntry(int round) {
    Header.Builder header = Header.newBuilder().setSiteId(SITE_ID).setFederation("x".repeat(400));
    header.setRound(round).setCost(1).setTotalSpent(round);
    Signed signed = Signed.newBuilder().setBody(header.build().toByteString()).build();
    return new LedgerEntry(LedgerEntry.Origin.DRAWN, signed, "2027-01-01T00:00:00Z", null);
  }
}
