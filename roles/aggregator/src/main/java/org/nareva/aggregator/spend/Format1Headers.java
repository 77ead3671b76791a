package org.nareva.aggregator.spend;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;
import org.nareva.replication.Payloads;

/** Each site's newest header in the manifests of format 1, whose national log kept no headers. */
final class Format1Headers {
  private final Map<String, Signed> headersBySite = new HashMap<>();

  /** The versions from this number on have been read. */
  private int scannedNumber = Integer.MAX_VALUE;

  /** Reads each manifest at most once, and only until one lists the site. */
  synchronized Optional<Signed> findHeader(GroupState state, Payloads payloads, String siteId)
      throws IOException {
    scannedNumber = Math.min(scannedNumber, Chains.countVersions(state));
    for (; scannedNumber > 0 && !headersBySite.containsKey(siteId); scannedNumber--) {
      Version version = Rounds.parseVersion(Chains.getVersion(state, scannedNumber - 1));
      if (version.getFormatVersion() == 1
          && version.hasManifest()
          && RecoveryTransitions.hasFiles(state, version.getNumber())) {
        byte[] bytes = Files.readAllBytes(payloads.getVerified(Blobs.toId(version.getManifest())));
        Manifest.parseFrom(bytes).getRegionsList().stream()
            .flatMap(region -> region.getHeadersList().stream())
            .forEach(
                header -> headersBySite.putIfAbsent(SiteHeader.parse(header).getSiteId(), header));
      }
    }
    return Optional.ofNullable(headersBySite.get(siteId));
  }
}
