package org.nareva.bench.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.nareva.bench.history.HistoryEvent.DisksScanned;
import org.nareva.bench.history.HistoryEvent.MarkerFound;
import tools.jackson.databind.JsonNode;

/** Reads nodes' files, laid out as in {@code docs/storage.md}. Thread-safe. */
final class DiskScanner {
  // Files are scanned for the marker in full until this many bytes have been read.
  private static final long FULL_SCAN_BUDGET = 1L << 30;

  private record Artifact(String hash, long size) {}

  private record SavedVersion(long number, long round, List<Artifact> artifacts) {}

  private final Recorder recorder;
  private final List<Replica> nationalReplicas;
  private final ConcurrentSkipListMap<Long, SavedVersion> versions = new ConcurrentSkipListMap<>();

  DiskScanner(Recorder recorder, List<Replica> nationalReplicas) {
    this.recorder = recorder;
    this.nationalReplicas = nationalReplicas;
  }

  /** Looks for the files of the version that {@code description} describes, if it is new. */
  void scanNewVersion(JsonNode description) {
    long number = description.required("version").asLong();
    if (number == 0 || versions.containsKey(number)) {
      return;
    }
    List<Artifact> artifacts = new ArrayList<>();
    for (JsonNode artifact : description.required("artifacts")) {
      artifacts.add(
          new Artifact(artifact.required("sha256").asString(), artifact.required("size").asLong()));
    }
    var version = new SavedVersion(number, description.required("round").asLong(), artifacts);
    if (versions.putIfAbsent(number, version) == null) {
      scanVersion(version, false);
    }
  }

  /** Hashes every copy of every version seen. */
  void verifyAllVersions() {
    versions.values().parallelStream().forEach(version -> scanVersion(version, true));
  }

  /** Looks for the marker in the files at or under {@code roots}, which may be changing. */
  void scanForMarker(List<Path> roots) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path root : roots) {
      Files.walkFileTree(root, new FileCollector(files));
    }
    var budget = new AtomicLong(FULL_SCAN_BUDGET);
    files.parallelStream()
        .filter(file -> containsMarker(file, budget.addAndGet(-file.toFile().length()) < 0))
        .forEach(file -> recorder.append(new MarkerFound("the file " + file)));
  }

  private boolean containsMarker(Path file, boolean sampled) {
    try {
      return recorder.getMarker().isIn(file, sampled);
    } catch (IOException e) {
      return false; // The running node deleted or truncated the file.
    }
  }

  private void scanVersion(SavedVersion version, boolean atEnd) {
    List<String> holders =
        nationalReplicas.stream()
            .filter(replica -> version.artifacts().stream().allMatch(a -> holds(replica, a, atEnd)))
            .map(Replica::id)
            .toList();
    recorder.append(new DisksScanned(version.number(), version.round(), atEnd, holders));
  }

  private static boolean holds(Replica replica, Artifact artifact, boolean verifyHash) {
    Path file =
        replica.dataDirectory().resolve("payloads", artifact.hash() + "-" + artifact.size());
    try {
      return Files.size(file) == artifact.size()
          && (!verifyHash || computeHash(file).equals(artifact.hash()));
    } catch (IOException e) {
      return false;
    }
  }

  private static String computeHash(Path file) throws IOException {
    MessageDigest digest = Documents.createDigest();
    try (InputStream input = Files.newInputStream(file)) {
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private static final class FileCollector extends SimpleFileVisitor<Path> {
    private final List<Path> files;

    FileCollector(List<Path> files) {
      this.files = files;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      // Closing a node's empty lock file in its own process would release the lock.
      if (attributes.isRegularFile() && attributes.size() > 0) {
        files.add(file);
      }
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException cause) {
      return FileVisitResult.CONTINUE;
    }
  }
}
