package org.nareva.site.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Signed;

/**
 * Refuses the ledger files of another site, or of a site with the same id in another federation.
 */
public final class LedgerOwner {
  private LedgerOwner() {}

  /** Verifies the files that exist, without writing. The site may be running. */
  public static void requireOwnFiles(NodeConfig site) throws IOException {
    requireOwnFiles(site, site.getDataDirectory());
  }

  /** As {@link #requireOwnFiles(NodeConfig)}, for a copy of the files in {@code directory}. */
  public static void requireOwnFiles(NodeConfig site, Path directory) throws IOException {
    Path file = directory.resolve(Ledger.FILE_NAME);
    if (!Files.notExists(file)) {
      var loader = new LedgerLoader(file);
      LedgerSummary summary = loader.loadSummary();
      requireSiteId(file, summary.siteId(), site.getSelf().id());
      LedgerEntry highest = summary.highestSigned();
      // The other entries matter only if the roster lacks that one's key.
      requireOwnEntry(
          site,
          file,
          highest != null && SiteHeader.hasKnownSignature(highest.signedHeader(), site.getRoster())
              ? List.of(highest)
              : loader.loadContents().entries(),
          summary.hasTerms());
    }
    requireOwnEntry(
        site,
        directory.resolve(HighWaterMark.FILE_NAME),
        HighWaterMark.readEntry(directory).stream().toList(),
        /* hasFormat4Release= */ false);
  }

  static void requireSiteId(Path file, String ownerId, String siteId) throws IOException {
    if (!ownerId.equals(siteId)) {
      throw new IOException("%s belongs to site %s, not to %s".formatted(file, ownerId, siteId));
    }
  }

  /**
   * Returns whether {@code header} may raise {@code ledger} without an operator. A replaced key may
   * be stolen, so it suffices only for a ledger that does not end in a release that it drew.
   */
  public static boolean canAdoptHeader(LedgerState ledger, Signed header, Roster roster) {
    try {
      verifyForAdoption(ledger, header, roster);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  /** Throws {@link RefusedException} unless {@link #canAdoptHeader} holds. */
  public static void verifyForAdoption(LedgerState ledger, Signed header, Roster roster) {
    LedgerEntry lastEntry = ledger.lastEntry();
    if (lastEntry != null && lastEntry.origin() == LedgerEntry.Origin.DRAWN) {
      SiteHeader.verifySignature(header, roster);
    } else {
      SiteHeader.verifyEarlierSignature(header, roster);
    }
  }

  private static void requireOwnEntry(
      NodeConfig site, Path file, List<LedgerEntry> entries, boolean hasFormat4Release)
      throws IOException {
    List<LedgerEntry> signed =
        entries.reversed().stream()
            .filter(entry -> entry.origin() != LedgerEntry.Origin.ASSUMED)
            .toList();
    if (signed.isEmpty()) {
      return;
    }
    Roster roster = site.getRoster();
    String siteId = site.getSelf().id();
    requireSiteId(file, signed.getFirst().getHeader().getSiteId(), siteId);
    String federation = signed.getFirst().getHeader().getFederation();
    if (!federation.equals(roster.getFederation())) {
      throw new IOException(
          "%s belongs to federation %s, not to %s"
              .formatted(file, federation, roster.getFederation()));
    }
    // A roster of format 1 kept neither a site's earlier keys nor its removal.
    boolean hasAllKeys =
        roster.getVersion() == 1 || (hasFormat4Release && !roster.wasSiteRemoved(siteId));
    if (hasAllKeys
        && signed.stream()
            .noneMatch(entry -> SiteHeader.hasKnownSignature(entry.signedHeader(), roster))) {
      throw new IOException(
          ("%s belongs to another federation named %s: no key of %s in roster %d signed it."
                  + " If it is this site's own, keep it and install the current roster")
              .formatted(file, federation, siteId, roster.getVersion()));
    }
  }
}
