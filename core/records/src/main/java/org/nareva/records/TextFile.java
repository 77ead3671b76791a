package org.nareva.records;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;

/**
 * A seekable sequence of a file's Unicode code units. Delimiters are found before text is decoded,
 * because the JDK's UTF-16 decoder replaces an unpaired surrogate together with the next unit,
 * which may be a delimiter. Not thread-safe.
 */
final class TextFile implements Closeable {
  static final int END_OF_FILE = -1;

  /** UTF-32LE precedes UTF-16LE, whose byte order mark is a prefix of its own. */
  private static final List<Charset> CHARSETS =
      List.of(UTF_8, UTF_32LE, UTF_32BE, UTF_16LE, UTF_16BE);

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocate(64 * 1024).limit(0);
  private long bufferOffset;
  private Charset charset = UTF_8;
  private int unitSize = 1;

  private TextFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path);
  }

  /** Opens {@code path} after its byte order mark. A file without one is UTF-8. */
  static TextFile open(Path path) throws IOException {
    var file = new TextFile(path);
    try {
      file.readByteOrderMark();
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the next code unit without consuming it, or {@link #END_OF_FILE}. */
  int peekUnit() throws IOException {
    if (buffer.remaining() < unitSize) {
      bufferOffset = getOffset();
      readBytes(buffer.clear(), bufferOffset);
      if (buffer.remaining() < unitSize) {
        return buffer.hasRemaining() ? '\uFFFD' : END_OF_FILE;
      }
    }
    return switch (unitSize) {
      case 1 -> Byte.toUnsignedInt(buffer.get(buffer.position()));
      case 2 -> buffer.getChar(buffer.position());
      default -> {
        int unit = buffer.getInt(buffer.position());
        yield unit < 0 ? '\uFFFD' : unit;
      }
    };
  }

  /** Consumes the unit that {@link #peekUnit} returned. */
  void skipUnit() {
    buffer.position(Math.min(buffer.limit(), buffer.position() + unitSize));
  }

  /** Returns the byte offset of the next unit. */
  long getOffset() {
    return bufferOffset + buffer.position();
  }

  void setOffset(long offset) {
    if (offset >= bufferOffset && offset <= bufferOffset + buffer.limit()) {
      buffer.position((int) (offset - bufferOffset));
    } else {
      bufferOffset = offset;
      buffer.limit(0);
    }
  }

  /** Decodes the consumed bytes in [start, end). A malformed sequence becomes U+FFFD. */
  String decodeText(long start, long end) throws IOException {
    int length = Math.toIntExact(end - start);
    if (start >= bufferOffset) {
      int index = buffer.arrayOffset() + (int) (start - bufferOffset);
      return new String(buffer.array(), index, length, charset);
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    readBytes(bytes, start);
    return charset.decode(bytes).toString();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void readByteOrderMark() throws IOException {
    readBytes(buffer.clear(), 0);
    for (Charset candidate : CHARSETS) {
      ByteBuffer mark = candidate.encode("\uFEFF");
      if (buffer.slice(0, Math.min(buffer.limit(), mark.limit())).equals(mark)) {
        ByteBuffer space = candidate.encode(" ");
        charset = candidate;
        unitSize = space.limit();
        buffer.order(space.get(0) == 0 ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
        buffer.position(mark.limit());
        return;
      }
    }
  }

  /** Fills {@code target} from {@code offset}, as far as the file reaches, and flips it. */
  private void readBytes(ByteBuffer target, long offset) throws IOException {
    try {
      int byteCount = 0;
      while (target.hasRemaining() && byteCount >= 0) {
        byteCount = channel.read(target, offset + target.position());
      }
    } catch (IOException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
    target.flip();
  }
}
