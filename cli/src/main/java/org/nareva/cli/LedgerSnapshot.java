package org.nareva.cli;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.site.Ledger;
import org.nareva.site.LedgerContents;

/** The contents of a site's own ledger at one time. The site may be running. */
record LedgerSnapshot(LedgerContents contents) {
  /**
   * Reads the ledger in the data directory of {@code site}.
   *
   * @throws NoSuchFileException if there is none
   * @throws IllegalArgumentException if it belongs to another site
   */
  static LedgerSnapshot read(NodeConfig site) throws IOException {
    LedgerContents contents = Ledger.readContents(site.getDataDirectory());
    String siteId = site.getSelf().id();
    if (!contents.siteId().equals(siteId)) {
      throw new IllegalArgumentException(
          "the ledger in %s belongs to site %s, not to %s"
              .formatted(site.getDataDirectory(), contents.siteId(), siteId));
    }
    return new LedgerSnapshot(contents);
  }

  /** Returns the spend in units of 1e-12 rho. */
  long computeTotalSpent() {
    return contents.computeState().totalSpent();
  }

  /** Returns one sentence for each reason why the true spend may differ from the total. */
  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    long assumedSpend = contents.computeAssumedSpend();
    if (assumedSpend > 0) {
      warnings.add(
          String.format(
              Locale.ROOT,
              "%.1f%% of the rho spent is assumed: it is the most that rounds without a verifiable"
                  + " record can have cost.",
              100.0 * assumedSpend / computeTotalSpent()));
    }
    if (contents.reconciledAt() == null) {
      warnings.add(
          "the site has not yet compared this ledger with its aggregators' record. If it replaces a"
              + " lost ledger, the spend may be higher.");
    }
    return warnings;
  }
}
