package org.nareva.aggregator.state;

import com.google.common.collect.MapMaker;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * An immutable list of byte strings, whose memory may be a mapped file. A read copies one element
 * to the heap and verifies it.
 *
 * <p>Its content has a 4-byte offset and a 4-byte checksum for each element, the offset of its end,
 * and the elements.
 */
public final class Page {
  private static final int HEADER_SIZE = 2 * Integer.BYTES;

  /**
   * A Protocol Buffers message can hold only heap bytes, so a state holds a handle for each page.
   * The keys are compared by identity, and a page lasts as long as its handle is reachable.
   */
  private static final Map<ByteString, Page> PAGES_BY_HANDLE = new MapMaker().weakKeys().makeMap();

  /** Returns a buffer with the given content, which may be off the heap. */
  @FunctionalInterface
  public interface Store extends Function<byte[], ByteBuffer> {}

  private final ByteBuffer buffer;
  private final int checksum;

  public Page(byte[] content, Store store) {
    checksum = computeChecksum(content, 0, content.length);
    buffer = store.apply(content);
  }

  public static Page create(List<ByteString> elements, Store store) {
    int offset = elements.size() * HEADER_SIZE + Integer.BYTES;
    byte[] content = new byte[offset + elements.stream().mapToInt(ByteString::size).sum()];
    ByteBuffer table = ByteBuffer.wrap(content);
    for (ByteString element : elements) {
      element.copyTo(content, offset);
      table.putInt(offset).putInt(computeChecksum(content, offset, element.size()));
      offset += element.size();
    }
    table.putInt(offset);
    return new Page(content, store);
  }

  /** Returns bytes that stand for this page in this process. Equal pages have equal handles. */
  public ByteString createHandle() {
    ByteString handle =
        ByteString.copyFrom(Longs.toByteArray((long) checksum << Integer.SIZE | buffer.limit()));
    PAGES_BY_HANDLE.put(handle, this);
    return handle;
  }

  public static Page fromHandle(ByteString handle) {
    return Objects.requireNonNull(
        PAGES_BY_HANDLE.get(handle), "a state with pages was serialized without them");
  }

  /**
   * Returns element {@code index}.
   *
   * @throws IOError if the page is damaged. No caller may take that for an absent element.
   */
  public ByteString readElement(int index) {
    int start = buffer.getInt(index * HEADER_SIZE);
    int end = buffer.getInt((index + 1) * HEADER_SIZE);
    requireIntact(start > 0 && start <= end && end <= buffer.limit());
    return UnsafeByteOperations.unsafeWrap(
        readVerified(start, end - start, buffer.getInt(index * HEADER_SIZE + Integer.BYTES)));
  }

  /** Returns the whole content, or throws as {@link #readElement} does. */
  public byte[] readContent() {
    return readVerified(0, buffer.limit(), checksum);
  }

  private byte[] readVerified(int offset, int size, int expectedChecksum) {
    byte[] bytes = new byte[size];
    buffer.get(offset, bytes);
    requireIntact(computeChecksum(bytes, 0, size) == expectedChecksum);
    return bytes;
  }

  private static int computeChecksum(byte[] bytes, int offset, int size) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, size);
    return ~(int) checksum.getValue();
  }

  private static void requireIntact(boolean isIntact) {
    if (!isIntact) {
      throw new IOError(new IOException("a page of the history is damaged; a restart reloads it"));
    }
  }
}
