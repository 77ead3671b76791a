package org.nareva.documents;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.nareva.masking.Segment;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.DeltaHeader;
import org.nareva.tensors.ChannelChunks;
import org.nareva.tensors.DeltaCode;
import org.nareva.tensors.FileFloats;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.SafetensorsHeader;
import org.nareva.tensors.SegmentPool;
import org.nareva.tensors.TensorFile;

/**
 * A version's delta, which turns its predecessor's weights file into its own, bit for bit.
 *
 * <p>It is a sequence of frames, each after its size as a little-endian I32: a {@link DeltaHeader},
 * and then the {@link DeltaCode} of each segment.
 */
public final class DeltaFile {
  private static final int MAX_HEADER_SIZE = 2 * SafetensorsHeader.MAX_HEADER_SIZE;
  private static final int MAX_CODE_SIZE =
      Segment.LENGTH / DeltaCode.BLOCK_LENGTH * DeltaCode.MAX_BLOCK_SIZE;

  private record Frame(long offset, int size) {
    long getEnd() {
      return offset + size;
    }
  }

  private DeltaFile() {}

  /** Bounds the size of a delta of {@code dimension} values. */
  public static long computeMaxSize(int dimension) {
    return MAX_HEADER_SIZE
        + (long) Math.ceilDiv(dimension, DeltaCode.BLOCK_LENGTH) * DeltaCode.MAX_BLOCK_SIZE;
  }

  public static void appendFrame(HashedFile file, byte[] content) throws IOException {
    file.append(
        ByteBuffer.allocate(Integer.BYTES + content.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(content.length)
            .put(content)
            .flip());
  }

  /** Throws {@link InvalidTensorFileException} if the header is malformed. */
  public static DeltaHeader readHeader(Path deltaFile) throws IOException {
    try (FileChannel channel = FileChannel.open(deltaFile)) {
      return parseHeader(channel, locateFrame(channel, 0, MAX_HEADER_SIZE));
    }
  }

  /**
   * Creates {@code targetFile}, and returns its hash, which the caller must compare with the signed
   * one. That also detects a wrong or damaged {@code baseFile}.
   *
   * @throws InvalidTensorFileException if {@code baseFile} or {@code deltaFile} is malformed
   */
  public static BlobRef applyDelta(Path baseFile, Path deltaFile, Path targetFile)
      throws IOException {
    try (TensorFile base = TensorFile.open(baseFile);
        FileChannel delta = FileChannel.open(deltaFile);
        var target = new HashedFile(targetFile)) {
      List<Segment> segments = Segment.split(base.getLength());
      Frame frame = locateFrame(delta, 0, MAX_HEADER_SIZE);
      DeltaHeader header = parseHeader(delta, frame);
      Frame[] frames = new Frame[segments.size()];
      for (int index = 0; index < frames.length; index++) {
        frame = locateFrame(delta, frame.getEnd(), MAX_CODE_SIZE);
        frames[index] = frame;
      }
      target.append(header.getSafetensorsHeader().asReadOnlyByteBuffer());
      var weights =
          new FileFloats(
              target.getChannel(), header.getSafetensorsHeader().size(), base.getLength());
      SegmentPool.mapInOrder(
          segments,
          HashedFile.MAX_PENDING_COUNT,
          segment -> {
            applySegment(segment, readFrame(delta, frames[segment.index()]), base, weights);
            return segment;
          },
          (segment, _) -> target.completeBytes((long) Float.BYTES * segment.length()));
      return target.finish();
    }
  }

  private static void applySegment(
      Segment segment, ByteBuffer code, TensorFile base, FileFloats target) throws IOException {
    var decoder = new DeltaCode();
    float[] weights = new float[Segment.CHUNK_LENGTH];
    for (int start = segment.start(); start < segment.end(); start += weights.length) {
      int count = Math.min(weights.length, segment.end() - start);
      base.read(start, weights, 0, count);
      try {
        for (int offset = 0; offset < count; offset += DeltaCode.BLOCK_LENGTH) {
          decoder.applyBlock(
              code, weights, offset, Math.min(DeltaCode.BLOCK_LENGTH, count - offset));
        }
      } catch (IllegalArgumentException e) {
        throw new InvalidTensorFileException(
            "segment %d of the delta is malformed: %s".formatted(segment.index(), e.getMessage()));
      }
      target.write(start, weights, 0, count);
    }
  }

  private static DeltaHeader parseHeader(FileChannel channel, Frame frame) throws IOException {
    try {
      return DeltaHeader.parseFrom(readFrame(channel, frame));
    } catch (InvalidProtocolBufferException _) {
      throw new InvalidTensorFileException("the delta's header is malformed");
    }
  }

  private static Frame locateFrame(FileChannel channel, long position, int maxSize)
      throws IOException {
    long remainingSize = channel.size() - position - Integer.BYTES;
    int size =
        remainingSize < 0 ? -1 : ChannelChunks.readChunk(channel, position, Integer.BYTES).getInt();
    if (size < 0 || size > Math.min(maxSize, remainingSize)) {
      throw new InvalidTensorFileException("the delta has no valid frame at byte " + position);
    }
    return new Frame(position + Integer.BYTES, size);
  }

  private static ByteBuffer readFrame(FileChannel channel, Frame frame) throws IOException {
    ByteBuffer content = DeltaCode.allocateCode(frame.size());
    ChannelChunks.readFully(channel, frame.offset(), content);
    return content.flip();
  }
}
