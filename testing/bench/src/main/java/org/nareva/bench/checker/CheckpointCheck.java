package org.nareva.bench.checker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.FilesCopied;
import org.nareva.bench.history.HistoryEvent.HistoryLost;
import org.nareva.bench.history.HistoryEvent.HolderVoted;
import org.nareva.bench.history.HistoryEvent.LatestRead;

/** P1 and P5: what key holders and regions did for each version that a reader saw. */
record CheckpointCheck(HistoryIndex history, Findings findings) {
  private static final int QUORUM_SIZE = 5;

  void run() {
    checkServedVersions();
    checkSignatures();
    checkEpochs();
  }

  private void checkServedVersions() {
    Map<String, SetMultimap<Long, String>> holdersByHashAndEpoch = new HashMap<>();
    for (HolderVoted vote : history.getEvents(HolderVoted.class)) {
      if (vote.step() == HolderVoted.Step.STORE) {
        holdersByHashAndEpoch
            .computeIfAbsent(vote.recordHash(), _ -> HashMultimap.create())
            .put(vote.epoch(), vote.node());
      }
    }
    Set<String> copiedHashes =
        history.getEvents(FilesCopied.class).stream()
            .map(FilesCopied::recordHash)
            .collect(Collectors.toSet());
    for (LatestRead read : history.getEvents(LatestRead.class)) {
      Set<String> unobserved = listUnobservedNodes(read.round());
      Set<String> unobservedHolders =
          Sets.filter(unobserved, node -> node.startsWith("keyholder-"));
      int holderCount =
          holdersByHashAndEpoch
              .getOrDefault(read.hash(), HashMultimap.create())
              .asMap()
              .values()
              .stream()
              .mapToInt(holders -> Sets.union(Set.copyOf(holders), unobservedHolders).size())
              .reduce(unobservedHolders.size(), Math::max);
      if (holderCount < QUORUM_SIZE) {
        findings.add(
            Rule.UNCERTIFIED_VERSION,
            "version %d was read, and %d key holders stored its certificate of one epoch",
            read.version(),
            holderCount);
      }
      // Only a round's files can be lost for good: the others are the operator's or recomputed.
      if (read.round() > 0
          && !copiedHashes.contains(read.hash())
          && history.getRegions().stream()
              .flatMap(id -> history.getReplicas(id).stream())
              .noneMatch(unobserved::contains)) {
        findings.add(
            Rule.UNCOPIED_VERSION,
            "version %d was read, and no region stored its files",
            read.version());
      }
    }
  }

  private void checkSignatures() {
    Map<List<Object>, String> hashesByPosition = new HashMap<>();
    Set<String> rolledBackNodes = listRolledBackNodes();
    for (HolderVoted vote : history.getEvents(HolderVoted.class)) {
      if (vote.step() == HolderVoted.Step.SIGN
          && !rolledBackNodes.contains(vote.node())
          && !hashesByPosition
              .computeIfAbsent(
                  List.of(vote.node(), vote.epoch(), vote.version()), _ -> vote.recordHash())
              .equals(vote.recordHash())) {
        findings.add(
            Rule.CONFLICTING_VOTE,
            "%s signed two records of version %d in epoch %d",
            vote.node(),
            vote.version(),
            vote.epoch());
      }
    }
  }

  private void checkEpochs() {
    // For each holder and process, the votes that raised its epoch, by sequence number.
    Map<List<String>, NavigableMap<Long, Long>> epochs = new HashMap<>();
    Set<String> rolledBackNodes = listRolledBackNodes();
    for (HistoryEntry entry : history.getEntries()) {
      if (entry.event() instanceof HolderVoted vote && !rolledBackNodes.contains(vote.node())) {
        NavigableMap<Long, Long> raises =
            epochs.computeIfAbsent(
                List.of(entry.process(), vote.node()), _ -> new TreeMap<>(Map.of(-1L, 0L)));
        long earlierEpoch =
            Objects.requireNonNull(raises.floorEntry(vote.startSequence())).getValue();
        if (vote.epoch() < earlierEpoch) {
          findings.add(
              Rule.FENCED_VOTE,
              "%s voted in epoch %d after epoch %d",
              vote.node(),
              vote.epoch(),
              earlierEpoch);
        }
        if (vote.epoch() > Objects.requireNonNull(raises.lastEntry()).getValue()) {
          raises.put(entry.sequence(), vote.epoch());
        }
      }
    }
  }

  /** Such a holder counts among the 2 dishonest ones. An emptied one does not. */
  private Set<String> listRolledBackNodes() {
    return history.getEvents(FaultStarted.class).stream()
        .filter(fault -> Set.of("rollback", "restore").contains(fault.action()))
        .flatMap(fault -> fault.nodes().stream())
        .collect(Collectors.toSet());
  }

  /**
   * A version is certified between its round and the next. One without a round may be at any time.
   */
  private Set<String> listUnobservedNodes(long round) {
    return history.getEvents(HistoryLost.class).stream()
        .filter(loss -> round == 0 || (loss.firstRound() <= round + 1 && round <= loss.lastRound()))
        .flatMap(loss -> loss.nodes().stream())
        .collect(Collectors.toSet());
  }
}
