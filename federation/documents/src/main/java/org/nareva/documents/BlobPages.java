package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.nareva.protocol.RefusedException;

/** Splits a chain of records into messages. */
public final class BlobPages {
  /** In bytes: about 1,000 records. */
  private static final int MAX_PAGE_SIZE = 512 << 10;

  private BlobPages() {}

  /**
   * Returns the blob with {@code hash} and, if it is a record, as many predecessors as fit.
   *
   * @param getBlob returns no bytes for an unknown hash
   */
  public static List<ByteString> createPage(ByteString hash, UnaryOperator<ByteString> getBlob) {
    List<ByteString> page = new ArrayList<>();
    ByteString blob = getBlob.apply(hash);
    for (int size = 0; !blob.isEmpty() && size < MAX_PAGE_SIZE; ) {
      page.add(blob);
      size += blob.size();
      try {
        blob = getBlob.apply(Versions.parse(blob).getPreviousHash());
      } catch (RefusedException _) {
        break; // A roster file has no predecessor.
      }
    }
    return page;
  }
}
