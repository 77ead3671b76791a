package org.nareva.replication.consensus;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.nareva.storage.DurableFiles;

/** Repairs what a crash can leave in Ratis's directory and Ratis cannot start from. */
final class LogRecovery {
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
   * @throws IOException if a group of one replica lacks a committed entry; no file is changed
   */
  static long repairLog(
      RaftStorage storage, long snapshotIndex, CommitIndexFile indexFile, StaleMarker staleMarker)
      throws IOException {
    OptionalLong storedIndex = indexFile.readIndex();
    boolean allowsCut = indexFile.hasPeers || storedIndex.isPresent();
    List<Segment> segments = new ArrayList<>();
    long lastIndex = snapshotIndex;
    for (LogSegmentPath path : LogSegmentPath.getLogSegmentPaths(storage)) {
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
    AtomicLong validSize = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
    AtomicLong lastIndex = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
    int entryCount =
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(RaftSettings.MAX_ENTRY_SIZE),
            allowsDamage ? Log.CorruptionPolicy.WARN_AND_RETURN : Log.CorruptionPolicy.EXCEPTION,
            null,
            entry -> {
              validSize.addAndGet(computeStoredSize(entry));
              lastIndex.set(entry.getIndex());
            });
    return new Segment(segment.getPath(), entryCount, lastIndex.get(), validSize.get());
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

  /** Ratis preallocates a segment with zeros. */
  static boolean hasDataAfter(Path segment, long offset) throws IOException {
    byte[] content = Files.readAllBytes(segment);
    return IntStream.range((int) offset, content.length).anyMatch(index -> content[index] != 0);
  }

  /** An entry is stored as a variable-length size, the message and a 4-byte checksum. */
  static int computeStoredSize(LogEntryProto entry) {
    return CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
  }

  static List<Path> listFiles(Path directory, String glob) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      files.forEach(paths::add);
    }
    return paths;
  }
}
