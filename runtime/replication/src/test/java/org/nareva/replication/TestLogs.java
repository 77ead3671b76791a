package org.nareva.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** Returns the open segment, which then looks like one entry and preallocated space. */
  static Path zeroEntriesAfterFirst(Path dataDirectory) throws IOException {
    Path segment = findOpenSegment(dataDirectory);
    byte[] content = Files.readAllBytes(segment);
    // The 8-byte header, then the first entry: a 1-byte size, the message and a checksum.
    Arrays.fill(content, 8 + 1 + content[8] + Integer.BYTES, content.length, (byte) 0);
    return Files.write(segment, content);
  }

  /** Appends {@code count} entries in the term, and with the client id, of the last one. */
  static void appendEntries(Path dataDirectory, ByteString data, int count) throws IOException {
    Path segment = findOpenSegment(dataDirectory);
    LogEntryProto last = readEntries(segment).getLast();
    ByteString clientId =
        last.hasStateMachineLogEntry()
            ? last.getStateMachineLogEntry().getClientId()
            : ClientId.randomId().toByteString();
    try (SegmentedRaftLogOutputStream output = openForAppend(segment)) {
      for (int offset = 1; offset <= count; offset++) {
        output.write(
            LogEntryProto.newBuilder()
                .setTerm(last.getTerm())
                .setIndex(last.getIndex() + offset)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder().setLogData(data).setClientId(clientId))
                .build());
      }
    }
  }

  /** Appends the configuration entry with which a leader begins {@code term}. */
  static void appendFirstEntryOfTerm(Path dataDirectory, long term) throws IOException {
    Path segment = findOpenSegment(dataDirectory);
    List<LogEntryProto> entries = readEntries(segment);
    long index = entries.getLast().getIndex() + 1;
    try (SegmentedRaftLogOutputStream output = openForAppend(segment)) {
      output.write(entries.getFirst().toBuilder().setTerm(term).setIndex(index).build());
    }
  }

  private static List<LogEntryProto> readEntries(Path segment) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    LogSegment.readSegmentFile(
        segment.toFile(),
        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
        SizeInBytes.valueOf(BUFFER_SIZE),
        Log.CorruptionPolicy.EXCEPTION,
        null,
        entries::add);
    return entries;
  }

  private static SegmentedRaftLogOutputStream openForAppend(Path segment) throws IOException {
    return new SegmentedRaftLogOutputStream(
        segment.toFile(), true, BUFFER_SIZE, 1, ByteBuffer.allocateDirect(BUFFER_SIZE));
  }
}
