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
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads nodes' files on this machine, laid out as in {@code docs/reference/storage.md}.
 * Thread-safe.
 *
 * @param dataDirectories by replica id
 * @param nonSitePaths the logs and data directories of every node that is not a site
 */
public record LocalDisks(Map<String, Path> dataDirectories, List<Path> nonSitePaths, Marker marker)
    implements NodeDisks {
  // Files are scanned for the marker in full until this many bytes have been read.
  private static final long FULL_SCAN_BUDGET = 1L << 30;

  @Override
  public boolean holdsArtifacts(
      String replicaId, List<Artifact> artifacts, boolean verifiesHashes) {
    Path directory = Objects.requireNonNull(dataDirectories.get(replicaId), replicaId);
    return artifacts.stream()
        .allMatch(artifact -> holdsArtifact(directory, artifact, verifiesHashes));
  }

  /** The files may be changing. */
  @Override
  public List<String> findMarkedFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path root : nonSitePaths) {
      Files.walkFileTree(root, new FileCollector(files));
    }
    var budget = new AtomicLong(FULL_SCAN_BUDGET);
    return files.parallelStream()
        .filter(file -> containsMarker(file, budget.addAndGet(-file.toFile().length()) < 0))
        .map(Path::toString)
        .toList();
  }

  private boolean containsMarker(Path file, boolean sampled) {
    try {
      return marker.isIn(file, sampled);
    } catch (IOException e) {
      return false; // The running node deleted or truncated the file.
    }
  }

  private static boolean holdsArtifact(Path directory, Artifact artifact, boolean verifiesHash) {
    Path file = directory.resolve("payloads", artifact.hash() + "-" + artifact.size());
    try {
      return Files.size(file) == artifact.size()
          && (!verifiesHash || computeHash(file).equals(artifact.hash()));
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
