package org.nareva.cli.ledger;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.nareva.cli.common.Output;
import org.nareva.config.NodeConfig;
import org.nareva.privacy.Accountant;
import org.nareva.site.ledger.BudgetStatus;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerContents;
import org.nareva.site.ledger.LedgerNote;
import org.nareva.site.ledger.LedgerOwner;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.TrainingOutcome;

/** The contents of a site's own ledger at one time. The site may be running. */
public record LedgerSnapshot(LedgerContents contents, double delta) {
  /**
   * Reads the ledger in the data directory of {@code site}.
   *
   * @throws NoSuchFileException if there is none
   * @throws IllegalArgumentException if it belongs to another site
   */
  public static LedgerSnapshot read(NodeConfig site) throws IOException {
    LedgerContents contents = Ledger.readContents(site.getDataDirectory());
    String siteId = site.getSelf().id();
    if (!contents.siteId().equals(siteId)) {
      throw new IllegalArgumentException(
          "the ledger in %s belongs to site %s, not to %s"
              .formatted(site.getDataDirectory(), contents.siteId(), siteId));
    }
    LedgerOwner.requireOwnFiles(site);
    return new LedgerSnapshot(contents, site.getPolicy().budget().delta());
  }

  /** Returns the spend in units of 1e-12 rho. */
  public long computeTotalSpent() {
    return contents.computeState().totalSpent();
  }

  /** Returns the spend of {@code budget}, or its range while it is in doubt. */
  public String describeSpend(BudgetStatus budget) {
    SpendDoubt doubt = contents.computeState().getOpenDoubt();
    return doubt == null
        ? Output.formatSpend(budget)
        : "in doubt: up to epsilon %s, and at least %s"
            .formatted(formatMaxEpsilon(doubt), Output.formatSpend(budget));
  }

  private String formatMaxEpsilon(SpendDoubt doubt) {
    return Output.formatEpsilon(Accountant.computeEpsilonForUnits(doubt.maxTotal(), delta));
  }

  /** Returns one sentence for each reason why the privacy loss may differ from the total. */
  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    SpendDoubt open = contents.computeState().getOpenDoubt();
    if (open != null) {
      warnings.add(
          ("the spend is in doubt, so the site declines every round. No verifiable record covers %s."
                  + " If this ledger has every release that the site sent, run 'nareva ledger SITE"
                  + " --confirm-current'. Otherwise run it with --accept-max-spend, which raises the"
                  + " spend to epsilon %s.")
              .formatted(open.describeRounds(), formatMaxEpsilon(open)));
    }
    for (SpendDoubt doubt : contents.doubts()) {
      if (doubt.resolution() == SpendDoubt.Resolution.CONFIRMED) {
        warnings.add(
            "no verifiable record covers %s. The site's operator confirmed this ledger at %s."
                .formatted(
                    doubt.describeRounds(),
                    Instant.parse(doubt.updatedAt()).truncatedTo(ChronoUnit.SECONDS)));
      }
    }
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
    long visibleEventCount =
        contents.entries().stream()
                .filter(entry -> entry.training() == TrainingOutcome.LATE)
                .count()
            + contents.notes().stream()
                .filter(note -> note.kind() == LedgerNote.Kind.TRAINING_FAILED)
                .count();
    if (visibleEventCount > 0) {
      warnings.add(
          "in %d rounds the region could see that training overran or failed, which is outside the guarantee."
              .formatted(visibleEventCount));
    }
    return warnings;
  }
}
