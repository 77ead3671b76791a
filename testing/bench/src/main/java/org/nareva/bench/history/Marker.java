package org.nareva.bench.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.nareva.tensors.FloatSource;

/**
 * A random 16-character value that exists only at the sites. Read as little-endian floats it is
 * four values under 1e-8, so the same bytes can be planted in records and in a raw update.
 */
public final class Marker {
  private static final int LENGTH = 16;
  // Shorter updates would lose a noticeable share of their values.
  private static final int MIN_UPDATE_LENGTH = 1024;
  private static final int WINDOW_SIZE = 256 * 1024;
  private static final int FULL_SCAN_SIZE = 4 << 20;
  private static final int SAMPLING_INTERVAL = 16;

  private final String text;

  Marker(long seed) {
    var random = new SplittableRandom(seed);
    var builder = new StringBuilder();
    for (int index = 0; index < LENGTH; index++) {
      // '0' is the byte that holds a float's sign and exponent.
      builder.append(index % Float.BYTES == 3 ? '0' : (char) ('a' + random.nextInt(26)));
    }
    text = builder.toString();
  }

  /** Returns the marker of the run with this secret. */
  public static Marker create(long secret) {
    return new Marker(~secret);
  }

  public String getText() {
    return text;
  }

  /** Overwrites the last values of {@code update}. */
  void plant(float[] update) {
    plantRange(update.length, 0, update, 0, update.length);
  }

  /** Returns a view of {@code update} with the last values of {@link #plant}. */
  FloatSource plantIn(FloatSource update) {
    return new FloatSource() {
      @Override
      public int getLength() {
        return update.getLength();
      }

      @Override
      public void read(int start, float[] target, int offset, int count) throws IOException {
        update.read(start, target, offset, count);
        plantRange(getLength(), start, target, offset, count);
      }
    };
  }

  private void plantRange(int length, int start, float[] target, int offset, int count) {
    int first = length - LENGTH / Float.BYTES;
    if (length >= MIN_UPDATE_LENGTH && start + count > first) {
      var bytes = ByteBuffer.wrap(text.getBytes(ISO_8859_1)).order(ByteOrder.LITTLE_ENDIAN);
      for (int index = Math.max(first, start); index < start + count; index++) {
        target[offset + index - start] = bytes.getFloat((index - first) * Float.BYTES);
      }
    }
  }

  boolean isIn(ByteString bytes) {
    return bytes.toString(ISO_8859_1).contains(text);
  }

  /**
   * Scans {@code file}; if {@code sampled}, a file over 4 MiB only at its ends and at intervals.
   */
  boolean isIn(Path file, boolean sampled) throws IOException {
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      long size = input.length();
      byte[] window = new byte[(int) Math.min(size, WINDOW_SIZE + LENGTH)];
      long stride = WINDOW_SIZE * (sampled && size > FULL_SCAN_SIZE ? SAMPLING_INTERVAL : 1L);
      for (long offset = 0; offset < size + stride - window.length; offset += stride) {
        input.seek(Math.min(offset, size - window.length));
        input.readFully(window);
        if (new String(window, ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }
}
