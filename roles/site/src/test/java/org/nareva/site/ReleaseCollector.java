package org.nareva.site;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Assembles one site's contribution of each round from its events. Thread-safe. */
public final class ReleaseCollector implements Consumer<SiteEvent> {
  private final Map<Long, int[]> releasesByRound = new HashMap<>();

  @Override
  public synchronized void accept(SiteEvent event) {
    if (event instanceof SiteEvent.ValuesMasked(long round, int start, int[] values, int count)) {
      int[] release = releasesByRound.getOrDefault(round, new int[0]);
      if (release.length < start + count) {
        release = Arrays.copyOf(release, start + count);
        releasesByRound.put(round, release);
      }
      System.arraycopy(values, 0, release, start, count);
    }
  }

  public synchronized int[] getRelease(long round) {
    return releasesByRound.get(round).clone();
  }
}
