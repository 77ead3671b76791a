package org.nareva.cli.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.storage.BackupRepository;
import org.nareva.storage.DurableFiles;

/**
 * The releases that each snapshot of a site lists. A later snapshot can be of an emptied or older
 * ledger.
 *
 * @param unreadableNames the snapshots whose ledger cannot be read
 */
record LedgerCoverage(
    NavigableMap<String, Set<Release>> releasesByName, Set<String> unreadableNames) {
  /** A drawn entry is listed in both forms, since an adopted one lacks its terms and outcome. */
  record Release(ByteString header, boolean isDrawn) {}

  static LedgerCoverage readSnapshots(BackupRepository repository) throws IOException {
    var coverage = new LedgerCoverage(new TreeMap<>(), new TreeSet<>());
    for (String name : repository.listSnapshots()) {
      Path temporary = Files.createTempDirectory("nareva-ledger");
      try {
        repository.extractSnapshot(name, temporary);
        coverage.releasesByName.put(name, collectReleases(Ledger.readEntries(temporary)));
      } catch (IOException _) {
        coverage.unreadableNames.add(name);
      } finally {
        DurableFiles.deleteRecursively(temporary);
      }
    }
    return coverage;
  }

  static Set<Release> collectReleases(List<LedgerEntry> entries) {
    Set<Release> releases = new HashSet<>();
    for (LedgerEntry entry : entries) {
      ByteString header = entry.signedHeader().getBody();
      releases.add(new Release(header, false));
      releases.add(new Release(header, entry.origin() == LedgerEntry.Origin.DRAWN));
    }
    return releases;
  }

  /** Returns the newest snapshot of each release, and those that may have any. */
  Set<String> selectRetained() {
    Set<String> names = new TreeSet<>(unreadableNames);
    Set<Release> coveredReleases = new HashSet<>();
    releasesByName
        .descendingMap()
        .forEach(
            (name, releases) -> {
              if (coveredReleases.addAll(releases)) {
                names.add(name);
              }
            });
    return names;
  }

  /** Returns the newest readable snapshot, unless an earlier one has all its releases and more. */
  Optional<String> findFurthest() {
    return releasesByName.descendingMap().entrySet().stream()
        .reduce((best, other) -> isProperSubset(best.getValue(), other.getValue()) ? other : best)
        .map(Map.Entry::getKey);
  }

  private static boolean isProperSubset(Set<Release> subset, Set<Release> superset) {
    return superset.size() > subset.size() && superset.containsAll(subset);
  }
}
