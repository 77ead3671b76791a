package org.nareva.bench.checker;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.VersionAudited;

/** P2: a version's aggregate is the sum of exactly its listed sites' releases. */
record AggregateCheck(HistoryIndex history, Findings findings) {
  void run() {
    history.getVersions().forEach(this::checkVersion);
  }

  private void checkVersion(VersionAudited version) {
    List<HeaderInfo> headers =
        version.headersByRegion().values().stream().flatMap(List::stream).toList();
    Set<String> sites = new HashSet<>();
    long expectedFingerprint = 0;
    boolean complete = true;
    for (HeaderInfo header : headers) {
      Contribution contribution = history.findContribution(header.site(), header.round());
      ReleaseDrawn release = contribution == null ? null : contribution.findRelease(header);
      if (!sites.add(header.site())) {
        findings.add(
            Rule.DUPLICATE_CONTRIBUTION,
            "version %d lists %s twice",
            version.version(),
            header.site());
      } else if (release == null && history.mayLackEntries(header.site(), header.round())) {
        complete = false;
        findings.add(
            Rule.INCOMPLETE_HISTORY,
            "version %d cannot be verified: the release of %s may have been lost with its machine",
            version.version(),
            header.site());
      } else if (release == null) {
        complete = false;
        findings.add(
            Rule.UNKNOWN_CONTRIBUTION,
            "version %d lists header %s, which %s never made",
            version.version(),
            header.hash(),
            header.site());
      } else {
        expectedFingerprint += release.fingerprint();
      }
    }
    if (complete && expectedFingerprint != version.fingerprint()) {
      findings.add(
          Rule.WRONG_AGGREGATE,
          "version %d has an aggregate with fingerprint %x, but its %d releases sum to %x",
          version.version(),
          version.fingerprint(),
          sites.size(),
          expectedFingerprint);
    }
    if (version.siteCount() != headers.size()) {
      findings.add(
          Rule.WRONG_SITE_COUNT,
          "version %d has site_count %d and lists %d contributions",
          version.version(),
          version.siteCount(),
          headers.size());
    }
  }
}
