package org.nareva.bench.checker;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.CopiesScattered;
import org.nareva.bench.history.HistoryEvent.DisksScanned;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.LatestRead;
import org.nareva.bench.history.HistoryEvent.VersionAudited;
import org.nareva.bench.history.HistoryEvent.VersionFilesListed;
import org.nareva.bench.history.HistoryEvent.VersionUnreadable;

/** P1: versions are on a majority of disks, are never lost, and form one chain. */
record DurabilityCheck(HistoryIndex history, Findings findings) {
  private record Scan(long version, long round, boolean atEnd) {}

  void run() {
    checkChain();
    SetMultimap<Scan, String> lostCopies = findLostCopies();
    history.getEvents(DisksScanned.class).stream()
        .collect(groupingBy(scan -> new Scan(scan.version(), scan.round(), scan.atEnd())))
        .forEach((scan, reports) -> checkHolders(scan, reports, lostCopies.get(scan)));
    if (!history.getFaults().lacksQuorumAtEnd(getNationalReplicas())) {
      for (VersionUnreadable event : history.getEvents(VersionUnreadable.class)) {
        findings.add(
            Rule.VERSION_LOST, "version %d is unreadable: %s", event.version(), event.cause());
      }
    }
  }

  private void checkChain() {
    Map<Long, String> hashes = new HashMap<>();
    history.getEvents(LatestRead.class).forEach(r -> checkHash(hashes, r.version(), r.hash()));
    history.getEvents(VersionAudited.class).forEach(v -> checkHash(hashes, v.version(), v.hash()));
    long previousRound = 0;
    for (VersionAudited version : history.getVersions()) {
      String previousHash = hashes.getOrDefault(version.version() - 1, version.previousHash());
      if (!previousHash.equals(version.previousHash())) {
        findings.add(
            Rule.BROKEN_CHAIN,
            "version %d names the predecessor %s instead of %s",
            version.version(),
            version.previousHash(),
            previousHash);
      }
      if (version.round() <= previousRound) {
        findings.add(
            Rule.BROKEN_CHAIN,
            "version %d is of round %d, and its predecessor of round %d",
            version.version(),
            version.round(),
            previousRound);
      }
      previousRound = version.round();
    }
  }

  private void checkHash(Map<Long, String> hashes, long version, String hash) {
    String firstHash = hashes.computeIfAbsent(version, _ -> hash);
    if (!firstHash.equals(hash)) {
      findings.add(
          Rule.VERSION_FORKED, "version %d has hashes %s and %s", version, firstHash, hash);
    }
  }

  private void checkHolders(Scan scan, List<DisksScanned> reports, Set<String> formerHolders) {
    Set<String> holders = new TreeSet<>();
    Set<String> unscanned = new TreeSet<>();
    for (DisksScanned report : reports) {
      holders.addAll(report.holders());
      unscanned.addAll(report.unscanned());
    }
    List<String> replicas = getNationalReplicas();
    boolean isStored =
        !holders.isEmpty()
            || history
                .getEvents(CopiesScattered.class)
                .contains(new CopiesScattered(scan.version()));
    Predicate<String> hasCopy = id -> holders.contains(id) || formerHolders.contains(id);
    if (hasMajority(hasCopy.or(id -> unscanned.contains(id) && hasOutageDuring(id, scan)))
        && (!scan.atEnd() || isStored)) {
      return;
    }
    if (!unscanned.isEmpty() && hasMajority(hasCopy.or(unscanned::contains))) {
      findings.add(
          Rule.INCOMPLETE_HISTORY,
          "version %d is on %s, and the disks of %s were not scanned",
          scan.version(),
          holders,
          unscanned);
    } else if (scan.atEnd() && !isStored) {
      findings.add(Rule.VERSION_LOST, "no disk holds version %d at the end", scan.version());
    } else {
      findings.add(
          Rule.MINORITY_OF_DISKS,
          "%s, version %d is on %s only, of %s",
          scan.atEnd() ? "at the end" : "at its first read",
          scan.version(),
          holders,
          replicas);
    }
  }

  private boolean hasMajority(Predicate<String> condition) {
    List<String> replicas = getNationalReplicas();
    return 2 * replicas.stream().filter(condition).count() > replicas.size();
  }

  /** The final scan follows the newest version. */
  private boolean hasOutageDuring(String replica, Scan scan) {
    long newestRound =
        history.getVersions().stream().mapToLong(VersionAudited::round).max().orElse(0);
    return history
        .getFaults()
        .hasOutage(replica, scan.atEnd() ? newestRound : scan.round(), Faults.END);
  }

  /**
   * Returns the replicas whose copy a fault may have removed before each scan. An emptied replica
   * must have every file again by the final scan, whereas silent damage may remain.
   */
  private SetMultimap<Scan, String> findLostCopies() {
    Map<Long, List<String>> hashesByVersion = new HashMap<>();
    history
        .getEvents(VersionFilesListed.class)
        .forEach(files -> hashesByVersion.put(files.version(), files.hashes()));
    Map<String, Long> diskLossRounds = new HashMap<>();
    SetMultimap<Scan, String> lostCopies = HashMultimap.create();
    // The runner records a fault before its effect, and a scan after it.
    for (HistoryEvent event : history.getEvents(HistoryEvent.class)) {
      if (event instanceof FaultStarted fault && Faults.DISK_LOSSES.contains(fault.action())) {
        fault.nodes().forEach(node -> diskLossRounds.merge(node, fault.round(), Math::max));
      } else if (event instanceof DisksScanned scan) {
        List<String> hashes = hashesByVersion.getOrDefault(scan.version(), List.of());
        for (String replica : getNationalReplicas()) {
          if ((!scan.atEnd() && diskLossRounds.getOrDefault(replica, -1L) >= scan.round())
              || history.getFaults().hasCorruptFile(replica, hashes)) {
            lostCopies.put(new Scan(scan.version(), scan.round(), scan.atEnd()), replica);
          }
        }
      }
    }
    return lostCopies;
  }

  private List<String> getNationalReplicas() {
    return history.getReplicas(HistoryIndex.NATIONAL_GROUP);
  }
}
