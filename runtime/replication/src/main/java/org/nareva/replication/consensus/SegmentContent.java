package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * The intact prefix of one of Ratis's log segments. Ratis's own reader reports a failed read and a
 * damaged entry alike, so this one reads the whole file before it parses any byte.
 *
 * @param validSize the offset at which {@code entries} end
 * @param isDamaged whether anything but the zeros of Ratis's preallocation follows that offset
 */
record SegmentContent(Path path, List<LogEntryProto> entries, int validSize, boolean isDamaged) {
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  private record StoredEntry(LogEntryProto entry, int size) {}

  /** Throws only if the file cannot be read, which proves nothing about its content. */
  static SegmentContent readFile(LogSegmentPath segment) throws IOException {
    byte[] content;
    try {
      content = Files.readAllBytes(segment.getPath());
    } catch (IOException e) {
      throw new IOException("cannot read " + segment.getPath() + ": " + e, e);
    }
    List<LogEntryProto> entries = new ArrayList<>();
    // A crash can leave a part of the header.
    int offset =
        Arrays.mismatch(
            content, 0, Math.min(content.length, HEADER.length), HEADER, 0, HEADER.length);
    if (offset < 0) {
      offset = HEADER.length;
      for (var next = parseEntry(content, offset);
          next.isPresent();
          next = parseEntry(content, offset)) {
        LogEntryProto entry = next.get().entry;
        if (!entries.isEmpty() && entry.getIndex() != entries.getLast().getIndex() + 1) {
          break;
        }
        entries.add(entry);
        offset += next.get().size;
      }
    }
    boolean isDamaged =
        IntStream.range(offset, content.length).anyMatch(index -> content[index] != 0);
    return new SegmentContent(segment.getPath(), entries, offset, isDamaged);
  }

  /** An entry is stored as a variable-length size, the message and the CRC-32C of both. */
  private static Optional<StoredEntry> parseEntry(byte[] content, int offset) {
    try {
      var input = CodedInputStream.newInstance(content, offset, content.length - offset);
      byte[] message = input.readByteArray();
      int size = input.getTotalBytesRead();
      var checksum = new CRC32C();
      checksum.update(content, offset, size);
      int storedChecksum = ByteBuffer.wrap(input.readRawBytes(Integer.BYTES)).getInt();
      return message.length > 0 && storedChecksum == (int) checksum.getValue()
          ? Optional.of(new StoredEntry(LogEntryProto.parseFrom(message), size + Integer.BYTES))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty(); // The input is an array, so this is a truncated or invalid entry.
    }
  }

  void requireIntact() throws IOException {
    if (isDamaged) {
      throw new IOException(path + " is damaged at offset " + validSize);
    }
  }
}
