package org.nareva.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;

/** Edits the Raft files of a stopped replica. */
final class TestLogs {
  private static final int BUFFER_SIZE = 1 << 20;

  private TestLogs() {}

  static List<Path> findFiles(Path dataDirectory, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory.resolve("raft"))) {
      return paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
    }
  }

  static Path findOpenSegment(Path dataDirectory) throws IOException {
    return findFiles(dataDirectory, "log_inprogress_.*").getFirst();
  }

  /** Appends {@code count} entries in the term, and with the client id, of the last one. */
  static void appendEntries(Path dataDirectory, ByteString data, int count) throws IOException {
    Path segment = findOpenSegment(dataDirectory);
    List<LogEntryProto> entries = new ArrayList<>();
    LogSegment.readSegmentFile(
        segment.toFile(),
        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
        SizeInBytes.valueOf(BUFFER_SIZE),
        Log.CorruptionPolicy.EXCEPTION,
        null,
        entries::add);
    ByteString clientId =
        entries.getLast().hasStateMachineLogEntry()
            ? entries.getLast().getStateMachineLogEntry().getClientId()
            : ClientId.randomId().toByteString();
    try (SegmentedRaftLogOutputStream output =
        new SegmentedRaftLogOutputStream(
            segment.toFile(), true, BUFFER_SIZE, 1, ByteBuffer.allocateDirect(BUFFER_SIZE))) {
      for (int offset = 1; offset <= count; offset++) {
        output.write(
            LogEntryProto.newBuilder()
                .setTerm(entries.getLast().getTerm())
                .setIndex(entries.getLast().getIndex() + offset)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder().setLogData(data).setClientId(clientId))
                .build());
      }
    }
  }
}
