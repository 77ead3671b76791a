package org.nareva.bench.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.HeaderRecorded;
import org.nareva.bench.history.HistoryEvent.OfferReserved;
import org.nareva.bench.history.HistoryEvent.OfferSent;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SiteObservation;
import org.nareva.bench.history.HistoryEvent.UploadStarted;

/** Everything that one site did in one round, across its restarts. */
final class Contribution {
  private final String site;
  private final long round;
  private final List<SiteObservation> events = new ArrayList<>();
  private final Map<String, HeaderInfo> headersByHash = new LinkedHashMap<>();
  private final Map<String, ReleaseDrawn> releasesByHeader = new HashMap<>();
  private final Set<String> reservedHeaders = new HashSet<>();
  private @Nullable ReleaseDrawn lastRelease;

  Contribution(String site, long round) {
    this.site = site;
    this.round = round;
  }

  void addEvent(SiteObservation event) {
    events.add(event);
    switch (event) {
      case ReleaseDrawn release -> lastRelease = release;
      case HeaderRecorded recorded -> addHeader(recorded.header());
      case OfferSent offer -> addHeader(offer.header());
      case OfferReserved reserved -> reservedHeaders.add(reserved.headerHash());
      case UploadStarted upload -> reservedHeaders.add(upload.headerHash());
      default -> {}
    }
  }

  String getSite() {
    return site;
  }

  long getRound() {
    return round;
  }

  List<SiteObservation> getEvents() {
    return events;
  }

  <T> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns every header that was recorded or offered. */
  List<HeaderInfo> getHeaders() {
    return List.copyOf(headersByHash.values());
  }

  /** Returns the headers whose payload was free to leave the site. */
  List<HeaderInfo> getReservedHeaders() {
    return getHeaders().stream().filter(header -> reservedHeaders.contains(header.hash())).toList();
  }

  /** Returns the last release drawn before {@code header} first appeared. */
  @Nullable ReleaseDrawn findRelease(HeaderInfo header) {
    return releasesByHeader.get(header.hash());
  }

  @Override
  public String toString() {
    return site + " in round " + round;
  }

  private void addHeader(HeaderInfo header) {
    if (headersByHash.putIfAbsent(header.hash(), header) == null && lastRelease != null) {
      releasesByHeader.put(header.hash(), lastRelease);
    }
  }
}
