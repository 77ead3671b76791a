package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An immutable page of byte strings, whose memory may be a mapped file. A read copies one element
 * to the heap and verifies it.
 *
 * <p>A page has a 4-byte offset and a 4-byte checksum for each element, the offset of its end, and
 * the elements.
 */
public final class Pages {
  private static final int HEADER_SIZE = 2 * Integer.BYTES;

  private Pages() {}

  public static ByteString encode(List<ByteString> elements) {
    int tableSize = elements.size() * HEADER_SIZE + Integer.BYTES;
    byte[] page = new byte[tableSize + elements.stream().mapToInt(ByteString::size).sum()];
    ByteBuffer table = ByteBuffer.wrap(page);
    int offset = tableSize;
    for (ByteString element : elements) {
      element.copyTo(page, offset);
      table.putInt(offset).putInt(computeChecksum(ByteBuffer.wrap(page, offset, element.size())));
      offset += element.size();
    }
    table.putInt(offset);
    return UnsafeByteOperations.unsafeWrap(page);
  }

  /**
   * Returns element {@code index} of {@code page}.
   *
   * @throws IOError if the page is damaged. No caller may take that for an absent element.
   */
  public static ByteString readElement(ByteString page, int index) {
    ByteBuffer buffer = page.asReadOnlyByteBuffer().slice();
    int start = buffer.getInt(index * HEADER_SIZE);
    int end = buffer.getInt((index + 1) * HEADER_SIZE);
    requireIntact(start > 0 && start <= end && end <= page.size(), index);
    byte[] element = new byte[end - start];
    buffer.get(start, element);
    requireIntact(
        computeChecksum(ByteBuffer.wrap(element))
            == buffer.getInt(index * HEADER_SIZE + Integer.BYTES),
        index);
    return UnsafeByteOperations.unsafeWrap(element);
  }

  private static int computeChecksum(ByteBuffer element) {
    var checksum = new CRC32C();
    checksum.update(element);
    return ~(int) checksum.getValue();
  }

  private static void requireIntact(boolean isIntact, int index) {
    if (!isIntact) {
      throw new IOError(
          new IOException(
              "element %d of a history page is damaged; a restart reloads it".formatted(index)));
    }
  }
}
