package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.nareva.replication.ReplicatedState;

/** Reads the Raft files of a data directory that no replica uses, and verifies their checksums. */
public final class LogReplay {
  private LogReplay() {}

  /** The position of a log's last entry. Both values are -1 for an empty log. */
  public record LastEntry(long term, long index) {}

  /** Returns an index that the replica has recorded as committed, or -1. It may be running. */
  public static long readCommitIndex(Path dataDirectory, boolean hasPeers) throws IOException {
    return new CommitIndexFile(dataDirectory, hasPeers)
        .readIndex()
        .orElse(RaftLog.INVALID_LOG_INDEX);
  }

  /** Gives {@code state} the newest snapshot and every later entry, committed or not. */
  public static LastEntry replayLog(Path dataDirectory, ReplicatedState state) throws IOException {
    List<Path> groups = LogRecovery.listFiles(dataDirectory.resolve("raft"), "*-*");
    if (groups.size() != 1) {
      throw new IOException("raft/ has " + groups.size() + " logs, expected 1");
    }
    try {
      LastEntry last = restoreSnapshot(groups.getFirst(), state);
      for (LogSegmentPath segment : LogRecovery.listSegments(groups.getFirst())) {
        SegmentContent content = SegmentContent.readFile(segment);
        content.requireIntact();
        for (LogEntryProto entry : content.entries()) {
          if (entry.getIndex() > last.index + 1) {
            throw new IOException("log entry " + (last.index + 1) + " is missing");
          }
          if (entry.getIndex() > last.index) {
            EntryFormat.readCommand(entry).ifPresent(state::apply);
            last = new LastEntry(entry.getTerm(), entry.getIndex());
          }
        }
      }
      return last;
    } catch (IllegalStateException e) {
      throw new IOException(e.getMessage(), e); // Ratis reports some damage by an assertion.
    }
  }

  /** Returns the voters of the last configuration in a log that {@link #replayLog} accepts. */
  public static Set<String> readVoterIds(Path dataDirectory) throws IOException {
    Path group = LogRecovery.listFiles(dataDirectory.resolve("raft"), "*-*").getFirst();
    Path file = group.resolve("current/raft-meta.conf");
    LogEntryProto last =
        LogEntryProto.parseFrom(Files.notExists(file) ? new byte[0] : Files.readAllBytes(file));
    for (LogSegmentPath segment : LogRecovery.listSegments(group)) {
      for (LogEntryProto entry : SegmentContent.readFile(segment).entries()) {
        last = entry.hasConfigurationEntry() && entry.getIndex() >= last.getIndex() ? entry : last;
      }
    }
    return last.getConfigurationEntry().getPeersList().stream()
        .map(peer -> peer.getId().toStringUtf8())
        .collect(Collectors.toSet());
  }

  private static LastEntry restoreSnapshot(Path group, ReplicatedState state) throws IOException {
    var last = new LastEntry(-1, RaftLog.INVALID_LOG_INDEX);
    Path newest = null;
    for (Path file : MetadataRecovery.listSnapshotFiles(group)) {
      Matcher name =
          SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getFileName().toString());
      if (name.matches() && Long.parseLong(name.group(2)) > last.index) {
        last = new LastEntry(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
        newest = file;
      }
    }
    if (newest != null) {
      var _ =
          SnapshotFormat.restoreFile(
              newest, MD5FileUtil.readStoredMd5ForFile(newest.toFile()), state);
    }
    return last;
  }
}
