package org.nareva.site;

import java.io.IOException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.storage.DirectoryLock;

/** Raises a stopped site's ledger to a published total, for when its region has lost it too. */
public final class LedgerRestore {
  private LedgerRestore() {}

  /**
   * Adopts the site's own signed header from {@code manifest}, if the ledger is behind it. The
   * manifest needs no trust: a header can only raise the total.
   *
   * @return whether the ledger changed
   * @throws RefusedException if {@code manifest} has no header that this site signed
   */
  public static boolean adoptHeader(NodeConfig site, Manifest manifest) throws IOException {
    String siteId = site.getSelf().id();
    Signed signed =
        manifest.getRegionsList().stream()
            .flatMap(region -> region.getHeadersList().stream())
            .filter(document -> SiteHeader.parse(document).getSiteId().equals(siteId))
            .findAny()
            .orElseThrow(() -> new RefusedException(Reason.NOT_FOUND, "no header of " + siteId));
    Header header = SiteHeader.verifyEarlierSignature(signed, site.getRoster());
    try (DirectoryLock _ = DirectoryLock.acquire(site.getDataDirectory());
        Ledger ledger = Ledger.open(site.getDataDirectory(), siteId)) {
      boolean isBehind = ledger.getState().isBehind(header);
      if (isBehind) {
        ledger.adoptHeader(signed);
      }
      return isBehind;
    }
  }
}
