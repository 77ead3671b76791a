package org.nareva.experiments.pairwise;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.nareva.experiments.pairwise.NodeProcess.ReleaseDrawn;
import org.nareva.experiments.pairwise.NodeProcess.RoundEnded;

/** Compares each unmasked sum with the listed sites' releases, by linear fingerprints. */
final class SumChecker {
  /** Releases arrive through another pipe than the result, so they may be read later. */
  private static final int RELEASE_TIMEOUT_SECONDS = 30;

  private record Key(long round, int site) {}

  private final Map<Key, CompletableFuture<Long>> fingerprints = new HashMap<>();

  void addRelease(ReleaseDrawn release) {
    getFingerprint(release.round(), release.site()).complete(release.fingerprint());
  }

  boolean isExact(RoundEnded result) {
    long expected = 0;
    for (int site : result.sites()) {
      expected +=
          getFingerprint(result.round(), site)
              .orTimeout(RELEASE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .join();
    }
    return expected == result.fingerprint();
  }

  private synchronized CompletableFuture<Long> getFingerprint(long round, int site) {
    return fingerprints.computeIfAbsent(new Key(round, site), _ -> new CompletableFuture<>());
  }
}
