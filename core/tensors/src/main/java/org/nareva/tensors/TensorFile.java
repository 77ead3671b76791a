package org.nareva.tensors;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.nareva.masking.Segment;
import org.nareva.tensors.SafetensorsHeader.Entry;

/**
 * The floating-point tensors of an open safetensors file as one vector, in name order. It holds
 * only the header in memory. Thread-safe.
 */
public final class TensorFile implements TensorInfo, FloatSource, Closeable {
  private final FileChannel channel;
  private final TensorLayout layout;
  private final Map<String, String> metadata;
  private final long dataOffset;
  private final int length;

  /** The tensors that have values, by the index of their first. */
  private final NavigableMap<Integer, Entry> entriesByStart = new TreeMap<>();

  private TensorFile(FileChannel channel) throws IOException {
    this.channel = channel;
    var header = SafetensorsHeader.read(Channels.newInputStream(channel), channel.size());
    dataOffset = channel.position();
    layout = Safetensors.createFloatLayout(header);
    metadata = Map.copyOf(header.metadata());
    Map<String, Entry> entriesByName = new HashMap<>();
    header.entries().forEach(entry -> entriesByName.put(entry.tensor().name(), entry));
    int start = 0;
    for (TensorLayout.Tensor tensor : layout.tensors()) {
      if (tensor.getValueCount() > 0) {
        entriesByStart.put(start, Objects.requireNonNull(entriesByName.get(tensor.name())));
        start += tensor.getValueCount();
      }
    }
    length = start;
  }

  /** Throws {@link InvalidTensorFileException} if the header is malformed. */
  public static TensorFile open(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file);
    try {
      return new TensorFile(channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Reads only the header. */
  public static TensorInfo readInfo(Path file) throws IOException {
    try (TensorFile tensors = open(file)) {
      return TensorInfo.of(tensors.layout, tensors.metadata);
    }
  }

  @Override
  public TensorLayout layout() {
    return layout;
  }

  @Override
  public Map<String, String> metadata() {
    return metadata;
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void read(int start, float[] target, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = start; index < start + count; ) {
      Map.Entry<Integer, Entry> found = Objects.requireNonNull(entriesByStart.floorEntry(index));
      Entry entry = found.getValue();
      int valueSize = entry.type().getByteCount();
      int tensorIndex = index - found.getKey();
      int chunkLength =
          Math.min(
              Math.min(start + count - index, entry.tensor().getValueCount() - tensorIndex),
              ChannelChunks.MAX_SIZE / valueSize);
      long position = dataOffset + entry.offset() + (long) tensorIndex * valueSize;
      Safetensors.decodeFloats(
          entry.type(),
          ChannelChunks.readChunk(channel, position, chunkLength * valueSize),
          target,
          offset + index - start,
          chunkLength);
      index += chunkLength;
    }
  }

  /** Requires at least one value, and no NaN or infinity. */
  public void requireFinite() throws IOException {
    if (length == 0) {
      throw new InvalidTensorFileException("no floating-point tensor has a value");
    }
    SegmentPool.forEach(Segment.split(length), this::requireFinite);
  }

  private void requireFinite(Segment segment) throws IOException {
    float[] values = new float[Segment.CHUNK_LENGTH];
    for (int start = segment.start(); start < segment.end(); start += values.length) {
      int count = Math.min(values.length, segment.end() - start);
      read(start, values, 0, count);
      for (int index = 0; index < count; index++) {
        if (!Float.isFinite(values[index])) {
          Entry entry = Objects.requireNonNull(entriesByStart.floorEntry(start + index)).getValue();
          throw new InvalidTensorFileException(
              "tensor \"" + entry.tensor().name() + "\" holds " + values[index]);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
