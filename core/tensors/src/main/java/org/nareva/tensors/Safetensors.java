package org.nareva.tensors;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.nareva.tensors.SafetensorsHeader.Entry;
import org.nareva.tensors.TensorLayout.Tensor;

/**
 * Reads and writes the <a href="https://github.com/huggingface/safetensors">safetensors</a> format.
 *
 * <p>Readers validate the whole header against the file's size before they allocate a vector, and
 * throw {@link InvalidTensorFileException} for any malformed file. Writers are deterministic.
 * Streams are never closed, and need no buffering.
 */
public final class Safetensors {
  private static final int CHUNK_VALUE_COUNT = 16 * 1024;

  /** Copies {@code count} values between a chunk and a vector, starting at the vector's index. */
  private interface ChunkCopier {
    void copy(ByteBuffer chunk, int index, int count) throws IOException;
  }

  private Safetensors() {}

  /** Reads the F16, BF16, F32 and F64 tensors as floats, and skips integer and Boolean ones. */
  public static FloatTensors readFloats(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return readFloats(input, Files.size(file));
    }
  }

  /** As {@link #readFloats(Path)}, from a stream of {@code size} bytes. */
  public static FloatTensors readFloats(InputStream input, long size) throws IOException {
    SafetensorsHeader header = SafetensorsHeader.read(input, size);
    TensorLayout layout = createFloatLayout(header);
    float[] values = new float[layout.getValueCount()];
    copyValues(input, header, FloatSink.wrap(values));
    return new FloatTensors(layout, values, header.metadata());
  }

  /** As {@link #readFloats(InputStream, long)}, into {@code target}. Returns the metadata. */
  public static Map<String, String> copyFloats(InputStream input, long size, FloatSink target)
      throws IOException {
    SafetensorsHeader header = SafetensorsHeader.read(input, size);
    copyValues(input, header, target);
    return header.metadata();
  }

  /** As {@link #copyFloats}, without rounding F64 values. Zeroes the {@code frozen} ones. */
  public static Map<String, String> copyDoubles(
      InputStream input, long size, FrozenTensors frozen, FileDoubles target) throws IOException {
    SafetensorsHeader header = SafetensorsHeader.read(input, size);
    float[] floats = new float[CHUNK_VALUE_COUNT];
    double[] values = new double[CHUNK_VALUE_COUNT];
    readFloatChunks(
        input,
        header,
        type ->
            (chunk, index, count) -> {
              if (type == DataType.F64) {
                chunk.asDoubleBuffer().get(values, 0, count);
              } else {
                decodeFloats(type, chunk, floats, 0, count);
                Arrays.setAll(values, i -> floats[i]);
              }
              frozen.clearValues(values, index, count);
              target.write(index, values, count);
            });
    return header.metadata();
  }

  private static void copyValues(InputStream input, SafetensorsHeader header, FloatSink target)
      throws IOException {
    float[] values = new float[CHUNK_VALUE_COUNT];
    readFloatChunks(
        input,
        header,
        type ->
            (chunk, index, count) -> {
              decodeFloats(type, chunk, values, 0, count);
              target.write(index, values, 0, count);
            });
  }

  /** Passes on the chunks of the floating-point tensors, with their indices in the flat vector. */
  private static void readFloatChunks(
      InputStream input, SafetensorsHeader header, Function<DataType, ChunkCopier> copiers)
      throws IOException {
    Map<String, Integer> startsByName = new HashMap<>();
    int valueCount = 0;
    for (Tensor tensor : createFloatLayout(header).tensors()) {
      startsByName.put(tensor.name(), valueCount);
      valueCount += tensor.getValueCount();
    }
    for (Entry entry : header.entries()) {
      Integer start = startsByName.get(entry.tensor().name());
      if (start == null) {
        input.skipNBytes(entry.getSize());
      } else {
        ChunkCopier copier = copiers.apply(entry.type());
        readChunks(input, entry, (chunk, index, count) -> copier.copy(chunk, start + index, count));
      }
    }
  }

  /** Reads only the names and shapes of the floating-point tensors. */
  public static TensorLayout readLayout(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return createFloatLayout(SafetensorsHeader.read(input, Files.size(file)));
    }
  }

  /** As {@link #readLayout}, from a stream of {@code size} bytes, whose position it restores. */
  public static TensorLayout peekLayout(BufferedInputStream input, long size) throws IOException {
    input.mark(Long.BYTES + SafetensorsHeader.MAX_HEADER_SIZE);
    TensorLayout layout = createFloatLayout(SafetensorsHeader.read(input, size));
    input.reset();
    return layout;
  }

  /**
   * Returns the size of the largest file with {@code valueCount} values of {@code valueSize} bytes.
   */
  public static long computeMaxSize(int valueCount, int valueSize) {
    return Long.BYTES + SafetensorsHeader.MAX_HEADER_SIZE + (long) valueCount * valueSize;
  }

  /** Reads the I32 tensor called {@code name}. */
  public static int[] readInts(Path file, String name) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return readInts(input, Files.size(file), name);
    }
  }

  /** As {@link #readInts(Path, String)}, from a stream of {@code size} bytes. */
  public static int[] readInts(InputStream input, long size, String name) throws IOException {
    Entry entry =
        SafetensorsHeader.read(input, size).entries().stream()
            .filter(candidate -> candidate.type() == DataType.I32)
            .filter(candidate -> candidate.tensor().name().equals(name))
            .findFirst()
            .orElseThrow(() -> new InvalidTensorFileException("no I32 tensor \"" + name + "\""));
    input.skipNBytes(entry.offset());
    int[] values = new int[entry.tensor().getValueCount()];
    readChunks(
        input, entry, (chunk, index, count) -> chunk.asIntBuffer().get(values, index, count));
    return values;
  }

  /** Writes every tensor as F32. */
  public static void writeFloats(OutputStream output, FloatTensors tensors) throws IOException {
    writeFloats(output, tensors.layout(), tensors.metadata(), FloatSource.wrap(tensors.values()));
  }

  /** As {@link #writeFloats(OutputStream, FloatTensors)}, in bounded memory. */
  public static void writeFloats(
      OutputStream output, TensorLayout layout, Map<String, String> metadata, FloatSource source)
      throws IOException {
    SafetensorsHeader.write(output, layout, DataType.F32, metadata);
    float[] values = new float[Math.min(CHUNK_VALUE_COUNT, source.getLength())];
    writeChunks(
        output,
        source.getLength(),
        (chunk, index, count) -> {
          source.read(index, values, 0, count);
          chunk.asFloatBuffer().put(values, 0, count);
        });
  }

  /** Returns the bytes that precede the values in the output of {@link #writeFloats}. */
  public static byte[] createFloatHeader(TensorInfo tensors) throws IOException {
    var output = new ByteArrayOutputStream();
    SafetensorsHeader.write(output, tensors.layout(), DataType.F32, tensors.metadata());
    return output.toByteArray();
  }

  /** Returns the bytes that precede the values in a file with one I8 tensor. */
  public static byte[] createByteHeader(
      String name, List<Integer> shape, Map<String, String> metadata) throws IOException {
    var output = new ByteArrayOutputStream();
    SafetensorsHeader.write(
        output, new TensorLayout(List.of(new Tensor(name, shape))), DataType.I8, metadata);
    return output.toByteArray();
  }

  /** Writes a file with one I32 vector. */
  public static void writeInts(OutputStream output, String name, int[] values) throws IOException {
    writeInts(output, name, IntSource.wrap(values));
  }

  public static void writeInts(OutputStream output, String name, IntSource values)
      throws IOException {
    int length = values.getLength();
    SafetensorsHeader.write(output, TensorLayout.ofVector(name, length), DataType.I32, Map.of());
    values.writeBytes(output);
  }

  static TensorLayout createFloatLayout(SafetensorsHeader header)
      throws InvalidTensorFileException {
    try {
      return new TensorLayout(
          header.entries().stream()
              .filter(entry -> entry.type().isFloat())
              .map(Entry::tensor)
              .toList());
    } catch (IllegalArgumentException e) {
      throw new InvalidTensorFileException(String.valueOf(e.getMessage()));
    }
  }

  static void decodeFloats(DataType type, ByteBuffer chunk, float[] values, int start, int count) {
    if (type == DataType.F32) {
      chunk.asFloatBuffer().get(values, start, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      values[start + i] =
          switch (type) {
            case F16 -> Float.float16ToFloat(chunk.getShort(i * Short.BYTES));
            case BF16 -> Float.intBitsToFloat(chunk.getShort(i * Short.BYTES) << Short.SIZE);
            case F64 -> (float) chunk.getDouble(i * Double.BYTES);
            default -> throw new IllegalArgumentException(type + " is not a float type");
          };
    }
  }

  private static void readChunks(InputStream input, Entry entry, ChunkCopier copier)
      throws IOException {
    int valueCount = entry.tensor().getValueCount();
    int valueSize = entry.type().getByteCount();
    ByteBuffer chunk = allocateChunk(valueCount, valueSize);
    for (int index = 0; index < valueCount; ) {
      int count = Math.min(CHUNK_VALUE_COUNT, valueCount - index);
      if (input.readNBytes(chunk.array(), chunk.arrayOffset(), count * valueSize)
          < count * valueSize) {
        throw new InvalidTensorFileException(
            "data ends inside tensor \"" + entry.tensor().name() + "\"");
      }
      copier.copy(chunk, index, count);
      index += count;
    }
  }

  private static void writeChunks(OutputStream output, int valueCount, ChunkCopier copier)
      throws IOException {
    ByteBuffer chunk = allocateChunk(valueCount, Integer.BYTES);
    for (int index = 0; index < valueCount; ) {
      int count = Math.min(CHUNK_VALUE_COUNT, valueCount - index);
      copier.copy(chunk, index, count);
      output.write(chunk.array(), chunk.arrayOffset(), count * Integer.BYTES);
      index += count;
    }
  }

  private static ByteBuffer allocateChunk(int valueCount, int valueSize) {
    return ByteBuffer.allocate(Math.min(CHUNK_VALUE_COUNT, valueCount) * valueSize)
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
