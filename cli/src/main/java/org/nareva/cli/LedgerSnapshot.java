package org.nareva.cli;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.site.Ledger;
import org.nareva.site.LedgerEntry;

/** The entries of a site's own ledger at one time. The site may be running. */
record LedgerSnapshot(List<LedgerEntry> entries) {
  /**
   * Reads the ledger in the data directory of {@code site}.
   *
   * @throws NoSuchFileException if there is none
   * @throws IllegalArgumentException if it belongs to another site
   */
  static LedgerSnapshot read(NodeConfig site) throws IOException {
    List<LedgerEntry> entries = Ledger.readEntries(site.getDataDirectory());
    String siteId = site.getSelf().id();
    for (LedgerEntry entry : entries) {
      String ownerId = entry.getHeader().getSiteId();
      if (!ownerId.equals(siteId)) {
        throw new IllegalArgumentException(
            "the ledger in %s belongs to site %s, not to %s"
                .formatted(site.getDataDirectory(), ownerId, siteId));
      }
    }
    return new LedgerSnapshot(entries);
  }

  /** Returns the spend in units of 1e-12 rho. */
  long computeTotalSpent() {
    return entries.stream().mapToLong(entry -> entry.getHeader().getTotalSpent()).max().orElse(0);
  }
}
