package org.nareva.tensors;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.nareva.masking.Segment;

/**
 * A vector in unlinked files, which a crash cannot leave behind. A range must be written before it
 * is read. After an {@link IOException}, the content is undefined.
 *
 * <p>Consecutive segments are in different files, because ext4 serializes the writes to one file.
 */
public final class ScratchInts implements IntSource, Closeable {
  private static final int MAX_FILE_COUNT = 16;

  private interface ChunkTransfer {
    /** {@code index} counts from the start of the caller's range. */
    void run(FileChannel channel, long position, int index, int count) throws IOException;
  }

  private final List<FileChannel> channels = new ArrayList<>();
  private final int length;

  public ScratchInts(Path directory, int length) throws IOException {
    this.length = length;
    Files.createDirectories(directory);
    try {
      while (channels.size() < Math.min(MAX_FILE_COUNT, Math.ceilDiv(length, Segment.LENGTH))) {
        Path file = directory.resolve(UUID.randomUUID() + ".scratch");
        channels.add(FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void read(int start, int[] target, int offset, int count) throws IOException {
    transferChunks(
        start,
        count,
        (channel, position, index, chunkLength) ->
            ChannelChunks.readChunk(channel, position, chunkLength * Integer.BYTES)
                .asIntBuffer()
                .get(target, offset + index, chunkLength));
  }

  /** Overwrites {@code count} values from {@code start}. Threads may write disjoint ranges. */
  public void write(int start, int[] source, int offset, int count) throws IOException {
    transferChunks(
        start,
        count,
        (channel, position, index, chunkLength) -> {
          ByteBuffer buffer = ChannelChunks.getBuffer(chunkLength * Integer.BYTES);
          buffer.asIntBuffer().put(source, offset + index, chunkLength);
          ChannelChunks.writeFully(channel, position, buffer);
        });
  }

  /** Frees the disk space. */
  @Override
  public void close() {
    for (FileChannel channel : channels) {
      try {
        channel.close();
      } catch (IOException _) {
        // The descriptor is released anyway, and the content is no longer needed.
      }
    }
  }

  private void transferChunks(int start, int count, ChunkTransfer transfer) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = 0; index < count; ) {
      int segmentIndex = (start + index) / Segment.LENGTH;
      int segmentOffset = (start + index) % Segment.LENGTH;
      int chunkLength =
          Math.min(count - index, Segment.CHUNK_LENGTH - segmentOffset % Segment.CHUNK_LENGTH);
      long fileIndex = (long) (segmentIndex / channels.size()) * Segment.LENGTH + segmentOffset;
      transfer.run(
          channels.get(segmentIndex % channels.size()),
          fileIndex * Integer.BYTES,
          index,
          chunkLength);
      index += chunkLength;
    }
  }
}
