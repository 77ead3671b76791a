package org.nareva.replication.consensus;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs what a crash can leave in Ratis's directory and Ratis cannot start from. */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
  private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";

  private LogRecovery() {}

  /** Deletes the temporary files of snapshots and checksums whose write a crash interrupted. */
  static void deleteTemporarySnapshots(RaftStorageDirectory storage) throws IOException {
    Path directory = storage.getStateMachineDir().toPath();
    for (Path file : listFiles(directory, "*" + DurableFiles.TEMPORARY_SUFFIX)) {
      Files.delete(file);
    }
  }

  /** Installing a snapshot renames its directory twice. This undoes a first rename on its own. */
  static void restoreSnapshotDirectory(RaftStorageDirectory storage) throws IOException {
    Path current = storage.getStateMachineDir().toPath();
    for (Path renamed : listFiles(storage.getRoot().toPath(), current.getFileName() + ".tmp*")) {
      if (Files.notExists(current) || listFiles(current, "*").isEmpty()) {
        DurableFiles.move(renamed, current);
      } else {
        DurableFiles.deleteRecursively(renamed);
      }
    }
    DurableFiles.deleteRecursively(storage.getTmpDir().toPath());
  }

  /** A segment's intact prefix. {@code lastIndex} is -1 if it has no entry. */
  private record Segment(Path path, int entryCount, long lastIndex, long validSize) {
    boolean isOpen() {
      return path.getFileName().toString().startsWith(OPEN_SEGMENT_PREFIX);
    }
  }

  /**
   * Deletes the leftover segments that an installed snapshot supersedes, and cuts off a torn write.
   * Returns an index of the remaining log that is known to be committed, or -1.
   *
   * @throws IOException if a segment is unreadable, or a group of one replica lacks a committed
   *     entry; no file is changed
   */
  static long repairLog(
      RaftStorage storage, long snapshotIndex, CommitIndexFile indexFile, StaleMarker staleMarker)
      throws IOException {
    OptionalLong storedIndex = indexFile.readIndex();
    boolean allowsCut = indexFile.hasPeers || storedIndex.isPresent();
    List<Segment> segments = new ArrayList<>();
    long lastIndex = snapshotIndex;
    for (LogSegmentPath path : listSegments(storage.getStorageDir().getRoot().toPath())) {
      Segment segment = readSegment(path, allowsCut);
      segments.add(segment);
      if (segment.lastIndex - segment.entryCount <= lastIndex) {
        lastIndex = Math.max(lastIndex, segment.lastIndex);
      }
    }
    // Entries that were zeroed from a boundary, or deleted with their segment, leave no other sign.
    long committedIndex = storedIndex.orElse(RaftLog.INVALID_LOG_INDEX);
    if (lastIndex < committedIndex && !indexFile.hasPeers) {
      throw new IOException(
          ("committed entry %d in %s is damaged or missing, and the group has no other replica."
                  + " Move the data directory aside, and restore a backup")
              .formatted(lastIndex + 1, storage.getStorageDir().getCurrentDir()));
    }
    int leftoverCount = countLeftoverSegments(segments, snapshotIndex);
    for (Segment segment : segments.subList(0, leftoverCount)) {
      Files.delete(segment.path);
    }
    for (Segment segment : segments.subList(leftoverCount, segments.size())) {
      if (segment.isOpen()) {
        cutSegment(segment, snapshotIndex);
      }
    }
    if (lastIndex < 0) {
      staleMarker.writeCause("started with an empty log");
    }
    if (lastIndex < committedIndex) {
      staleMarker.writeCause("lost committed log entries");
      // The log may be older than the file, and end in entries that were later replaced.
      indexFile.deleteFile();
      return RaftLog.INVALID_LOG_INDEX;
    }
    return committedIndex;
  }

  /**
   * Counts the segments before the last gap that the snapshot covers. Ratis only logs a failure to
   * delete a purged segment, and refuses the resulting gap at its next start.
   */
  private static int countLeftoverSegments(List<Segment> segments, long snapshotIndex) {
    for (int index = segments.size() - 1; index > 0; index--) {
      long precedingIndex = segments.get(index).lastIndex - segments.get(index).entryCount;
      if (precedingIndex <= snapshotIndex && precedingIndex > segments.get(index - 1).lastIndex) {
        return index;
      }
    }
    return 0;
  }

  private static Segment readSegment(LogSegmentPath segment, boolean allowsDamage)
      throws IOException {
    SegmentContent content = SegmentContent.readFile(segment);
    if (!allowsDamage) {
      content.requireIntact();
    } else if (content.isDamaged()) {
      LOGGER.warn("{} is damaged at offset {}", content.path(), content.validSize());
    }
    List<LogEntryProto> entries = content.entries();
    return new Segment(
        content.path(),
        entries.size(),
        entries.isEmpty() ? RaftLog.INVALID_LOG_INDEX : entries.getLast().getIndex(),
        content.validSize());
  }

  private static void cutSegment(Segment segment, long snapshotIndex) throws IOException {
    if (segment.entryCount == 0 || segment.lastIndex < snapshotIndex) {
      Files.delete(segment.path);
    } else {
      try (FileChannel channel = FileChannel.open(segment.path, WRITE)) {
        channel.truncate(segment.validSize);
      }
    }
  }

  /** Returns the segments of the log in the directory {@code group}, in ascending order. */
  static List<LogSegmentPath> listSegments(Path group) throws IOException {
    return listFiles(group.resolve("current"), "log_*").stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  static List<Path> listFiles(Path directory, String glob) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      files.forEach(paths::add);
    }
    return paths;
  }
}
