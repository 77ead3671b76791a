package org.nareva.bench.history;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.nareva.bench.control.Parallel;
import org.nareva.bench.history.HistoryEvent.DisksScanned;
import org.nareva.bench.history.HistoryEvent.MarkerFound;
import org.nareva.bench.history.NodeDisks.Artifact;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** Records what the nodes' disks hold. Thread-safe. */
final class DiskScanner {

  /** Together the attempts outlast the time in which the runner records a host's outage. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  // The checkpoint interval of docs/reference/storage.md.
  private static final int MAX_CHECKPOINT_INTERVAL = 32;
  private static final long MAX_REPLAY_BYTES = 512L << 20;

  private record SavedVersion(long number, long round, List<Artifact> artifacts) {}

  private final Recorder recorder;
  private final NodeDisks disks;
  private final List<Replica> nationalReplicas;
  private final ConcurrentSkipListMap<Long, SavedVersion> versions = new ConcurrentSkipListMap<>();

  DiskScanner(Recorder recorder, NodeDisks disks, List<Replica> nationalReplicas) {
    this.disks = disks;
    this.recorder = recorder;
    this.nationalReplicas = nationalReplicas;
  }

  boolean isNewVersion(long number) {
    return number > 0 && !versions.containsKey(number);
  }

  /** Looks for the files of {@code record} that cannot be derived, if its version is new. */
  void scanNewVersion(Version record) throws IOException, InterruptedException {
    long number = record.getNumber();
    List<BlobRef> files =
        Lists.newArrayList(
            record.getPackedAggregate(),
            record.getKeySum(),
            record.getManifest(),
            record.getApprovals(),
            record.getRoster());
    if (!record.hasPackedAggregate()) {
      files.addAll(List.of(record.getWeights(), record.getOptimizerState(), record.getAggregate()));
    }
    var firstScan = new SavedVersion(number, record.getRound(), listArtifacts(files));
    // A checkpoint is derived from the inputs, and may be stored after the version is served.
    if (record.hasPackedAggregate() && isCheckpoint(record)) {
      files.add(record.getOptimizerState());
      if (record.hasDelta()) {
        files.add(record.getWeights());
      }
    }
    List<Artifact> artifacts = listArtifacts(files);
    var version = new SavedVersion(number, record.getRound(), artifacts);
    if (versions.putIfAbsent(number, version) == null) {
      recorder.append(
          new HistoryEvent.VersionFilesListed(
              number, artifacts.stream().map(Artifact::hash).toList()));
      scanVersion(firstScan, false);
    }
  }

  private static List<Artifact> listArtifacts(List<BlobRef> files) {
    return files.stream()
        .filter(file -> !file.getHash().isEmpty())
        .map(file -> new Artifact(Documents.toHex(file.getHash()), file.getSize()))
        .toList();
  }

  private static boolean isCheckpoint(Version record) {
    long interval =
        record.hasDelta()
            ? MAX_CHECKPOINT_INTERVAL
            : MAX_REPLAY_BYTES / Math.max(1, record.getAggregate().getSize());
    return record.getNumber() % Math.clamp(interval, 1, MAX_CHECKPOINT_INTERVAL) == 0;
  }

  /** Hashes every copy of every version seen. */
  void verifyAllVersions() throws IOException, InterruptedException {
    for (SavedVersion version : versions.values()) {
      scanVersion(version, true);
    }
  }

  void scanForMarker() throws IOException, InterruptedException {
    disks.findMarkedFiles().forEach(file -> recorder.append(new MarkerFound("the file " + file)));
  }

  private boolean scanReplica(Replica replica, SavedVersion version, boolean atEnd)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return disks.holdsArtifacts(replica.id(), version.artifacts(), atEnd);
      } catch (IOException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private boolean hasMajorityForEachArtifact(SavedVersion version) throws InterruptedException {
    for (Artifact artifact : version.artifacts()) {
      var part = new SavedVersion(version.number(), version.round(), List.of(artifact));
      int copyCount = 0;
      for (Replica replica : nationalReplicas) {
        try {
          copyCount += scanReplica(replica, part, true) ? 1 : 0;
        } catch (IOException _) {
          // A disk that cannot be scanned confirms no copy.
        }
      }
      if (2 * copyCount <= nationalReplicas.size()) {
        return false;
      }
    }
    return true;
  }

  private void scanVersion(SavedVersion version, boolean atEnd)
      throws IOException, InterruptedException {
    Set<String> holders = new ConcurrentSkipListSet<>();
    Set<String> unscanned = new ConcurrentSkipListSet<>();
    Parallel.mapAll(
        nationalReplicas,
        replica -> {
          try {
            return scanReplica(replica, version, atEnd) && holders.add(replica.id());
          } catch (IOException _) {
            return unscanned.add(replica.id());
          }
        });
    if (atEnd && holders.isEmpty() && hasMajorityForEachArtifact(version)) {
      recorder.append(new HistoryEvent.CopiesScattered(version.number()));
    }
    recorder.append(
        new DisksScanned(
            version.number(),
            version.round(),
            atEnd,
            List.copyOf(holders),
            List.copyOf(unscanned)));
  }
}
