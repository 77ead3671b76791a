package org.nareva.records;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into lines, in bounded memory. Line breaks are found before text is decoded, because
 * the JDK's UTF-16 decoder replaces an unpaired surrogate together with the next unit, which would
 * join two patients' rows. Not thread-safe.
 */
final class LineReader implements Closeable {
  /** In code units. A longer line is cut to this length and one more unit. */
  static final int MAX_LINE_LENGTH = 1 << 20;

  /** UTF-32LE precedes UTF-16LE, whose byte order mark is a prefix of its own. */
  private static final List<Charset> CHARSETS =
      List.of(UTF_8, UTF_32LE, UTF_32BE, UTF_16LE, UTF_16BE);

  private final InputStream input;
  private final ByteBuffer buffer = ByteBuffer.allocate(64 * 1024);
  private byte[] lineBytes = new byte[1024];
  private int lineSize;
  private Charset charset = UTF_8;
  private int unitSize = 1;
  private long lineNumber;
  private boolean followsCarriageReturn;

  /** Text without a byte order mark is UTF-8. */
  LineReader(InputStream input) throws IOException {
    this.input = input;
    fillBuffer();
    for (Charset candidate : CHARSETS) {
      ByteBuffer mark = candidate.encode("\uFEFF");
      if (buffer.slice(0, Math.min(buffer.limit(), mark.limit())).equals(mark)) {
        ByteBuffer space = candidate.encode(" ");
        charset = candidate;
        unitSize = space.limit();
        buffer.order(space.get(0) == 0 ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
        buffer.position(mark.limit());
        break;
      }
    }
  }

  Charset getCharset() {
    return charset;
  }

  /** Returns the number of the last line that was read. */
  long getLineNumber() {
    return lineNumber;
  }

  boolean wasLineTooLong() {
    return lineSize > MAX_LINE_LENGTH * unitSize;
  }

  /** Returns null at the end. A malformed sequence becomes U+FFFD. */
  @Nullable String readLine() throws IOException {
    lineSize = 0;
    while (buffer.hasRemaining() || fillBuffer()) {
      int start = buffer.position();
      int end = findLineBreak(start);
      appendBytes(start, end);
      followsCarriageReturn &= end == start;
      buffer.position(Math.min(buffer.limit(), end + unitSize));
      if (end < buffer.limit()) {
        boolean isLineFeed = getUnit(end) == '\n';
        boolean endsPreviousLine = isLineFeed && followsCarriageReturn;
        followsCarriageReturn = !isLineFeed;
        if (!endsPreviousLine) {
          return decodeLine();
        }
      }
    }
    return lineSize == 0 ? null : decodeLine();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Only the last fill can end inside a unit, since the capacity is a multiple of its size. */
  private boolean fillBuffer() throws IOException {
    buffer.clear().limit(input.readNBytes(buffer.array(), buffer.arrayOffset(), buffer.capacity()));
    return buffer.hasRemaining();
  }

  private int findLineBreak(int start) {
    for (int offset = start; offset + unitSize <= buffer.limit(); offset += unitSize) {
      int unit = getUnit(offset);
      if (unit == '\n' || unit == '\r') {
        return offset;
      }
    }
    return buffer.limit();
  }

  private int getUnit(int offset) {
    return switch (unitSize) {
      case 1 -> buffer.get(offset);
      case 2 -> buffer.getChar(offset);
      default -> buffer.getInt(offset);
    };
  }

  private void appendBytes(int start, int end) {
    int length = Math.min(end - start, (MAX_LINE_LENGTH + 1) * unitSize - lineSize);
    if (lineSize + length > lineBytes.length) {
      lineBytes = Arrays.copyOf(lineBytes, 2 * (lineSize + length));
    }
    buffer.get(start, lineBytes, lineSize, length);
    lineSize += length;
  }

  private String decodeLine() {
    lineNumber++;
    return new String(lineBytes, 0, lineSize, charset);
  }
}
