package org.nareva.bench.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.MarkerFound;
import org.nareva.bench.history.HistoryEvent.OfferSent;
import org.nareva.bench.history.HistoryEvent.ReceiptReceived;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SummaryOffered;
import org.nareva.bench.history.HistoryEvent.VersionAudited;

/** P7: an update stays in its round, and the marker stays at the sites. */
record ConfinementCheck(HistoryIndex history, Findings findings) {
  void run() {
    for (VersionAudited version : history.getVersions()) {
      checkVersion(version);
    }
    for (SummaryOffered summary : history.getEvents(SummaryOffered.class)) {
      summary.headers().forEach(header -> checkRound("a summary", summary.round(), header));
    }
    for (OfferSent offer : history.getEvents(OfferSent.class)) {
      checkRound("an offer", offer.round(), offer.header());
    }
    checkContributions();
    for (MarkerFound marker : history.getEvents(MarkerFound.class)) {
      findings.add(Rule.LEAKED_MARKER, "the marker is in %s", marker.location());
    }
  }

  private void checkVersion(VersionAudited version) {
    String subject = "version " + version.version();
    for (List<HeaderInfo> headers : version.headersByRegion().values()) {
      for (HeaderInfo header : headers) {
        checkRound(subject, version.round(), header);
        if (!header.specHash().equals(version.spec().hash())) {
          findings.add(
              Rule.LATE_UPDATE, "%s lists a header of %s for another spec", subject, header.site());
        }
      }
    }
  }

  private void checkRound(String subject, long round, HeaderInfo header) {
    if (header.round() != round) {
      findings.add(
          Rule.LATE_UPDATE,
          "%s of round %d has the header of %s for round %d",
          subject,
          round,
          header.site(),
          header.round());
    }
  }

  private void checkContributions() {
    Map<List<Integer>, Long> roundsByRelease = new HashMap<>();
    for (Contribution contribution : history.getContributions()) {
      for (ReleaseDrawn release : contribution.getEvents(ReleaseDrawn.class)) {
        long firstRound = roundsByRelease.computeIfAbsent(release.prefix(), _ -> release.round());
        if (firstRound != release.round()) {
          findings.add(
              Rule.LATE_UPDATE, "%s repeats a release of round %d", contribution, firstRound);
        }
      }
      for (ReceiptReceived receipt : contribution.getEvents(ReceiptReceived.class)) {
        if (contribution.getHeaders().stream()
            .noneMatch(header -> header.payloadHash().equals(receipt.payloadHash()))) {
          findings.add(
              Rule.LATE_UPDATE,
              "%s got a receipt for payload %s, which is not of that round",
              contribution,
              receipt.payloadHash());
        }
      }
    }
  }
}
