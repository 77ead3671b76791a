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

  /**
   * Deletes an open segment that an installed snapshot supersedes, and cuts off a torn write.
   *
   * @param requiredIndex the last entry that must not be cut off, or empty if that is unknown. With
   *     peers it is -1, since the fence covers any rollback.
   */
  static void repairOpenSegment(
      RaftStorage storage, long snapshotIndex, OptionalLong requiredIndex, StaleMarker staleMarker)
      throws IOException {
    for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
      String name = segment.getPath().getFileName().toString();
      if (!name.startsWith(OPEN_SEGMENT_PREFIX)) {
        continue;
      }
      AtomicLong validSize = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
      AtomicLong lastIndex =
          new AtomicLong(Long.parseLong(name.substring(OPEN_SEGMENT_PREFIX.length())) - 1);
      int entryCount =
          LogSegment.readSegmentFile(
              segment.getPath().toFile(),
              segment.getStartEnd(),
              SizeInBytes.valueOf(RaftSettings.MAX_ENTRY_SIZE),
              requiredIndex.isPresent()
                  ? Log.CorruptionPolicy.WARN_AND_RETURN
                  : Log.CorruptionPolicy.EXCEPTION,
              null,
              entry -> {
                validSize.addAndGet(computeStoredSize(entry));
                lastIndex.set(entry.getIndex());
              });
      if (hasDataAfter(segment.getPath(), validSize.get())) {
        if (lastIndex.get() < requiredIndex.orElse(-1)) {
          throw new IOException(
              "committed entry %d in %s is damaged, and the group has no other replica"
                  .formatted(lastIndex.get() + 1, segment.getPath()));
        }
        staleMarker.writeCause("had a torn or damaged log entry");
      }
      if (entryCount == 0 || lastIndex.get() < snapshotIndex) {
        Files.delete(segment.getPath());
      } else {
        try (FileChannel channel = FileChannel.open(segment.getPath(), WRITE)) {
          channel.truncate(validSize.get());
        }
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
