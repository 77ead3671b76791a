package org.nareva.documents;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.tensors.ChannelChunks;

/**
 * The packed residues at the start of a file, in ranges of whole blocks. The caller closes {@code
 * channel}. Thread-safe.
 */
public record PackedVector(FileChannel channel, Packing packing) {
  /**
   * Stores the residues {@code [start, start + count)} at {@code values[offset]}.
   *
   * @throws RefusedException with MALFORMED, for a truncated file or a value outside the modulus
   */
  public void read(int start, int[] values, int offset, int count) throws IOException {
    for (int index = 0; index < count; index += Segment.CHUNK_LENGTH) {
      int chunkLength = Math.min(Segment.CHUNK_LENGTH, count - index);
      long position = packing.getPackedSize(start + index);
      int size = (int) packing.getPackedSize(chunkLength);
      try {
        ByteBuffer chunk = ChannelChunks.readChunk(channel, position, size);
        packing.unpack(chunk, values, offset + index, chunkLength);
      } catch (EOFException e) {
        throw new RefusedException(Reason.MALFORMED, "in the payload, " + e.getMessage());
      } catch (IllegalArgumentException _) {
        throw new RefusedException(
            Reason.MALFORMED,
            "the payload has a value outside the modulus at or after index " + (start + index));
      }
    }
  }

  /** Overwrites the residues {@code [start, start + count)} from {@code values[offset]}. */
  public void write(int start, int[] values, int offset, int count) throws IOException {
    for (int index = 0; index < count; index += Segment.CHUNK_LENGTH) {
      int chunkLength = Math.min(Segment.CHUNK_LENGTH, count - index);
      ByteBuffer chunk = ChannelChunks.getBuffer((int) packing.getPackedSize(chunkLength));
      packing.pack(values, offset + index, chunkLength, chunk);
      ChannelChunks.writeFully(channel, packing.getPackedSize(start + index), chunk.flip());
    }
  }
}
