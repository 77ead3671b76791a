package org.nareva.aggregator.checkpoint;

import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.UnaryOperator;
import org.nareva.documents.Versions;

/**
 * The last records of a chain at the key holders, oldest first. A record names only its
 * predecessor, so this walks the chain once, and fetches each block again when it is read. Not
 * thread-safe.
 */
final class FetchedRecords extends AbstractList<ByteString> implements RandomAccess {
  private static final int BLOCK_LENGTH = 512;

  private final UnaryOperator<ByteString> fetchBlob;
  private final int size;

  /** The hash of each block's newest record. Both are ordered from the chain's end. */
  private final List<ByteString> blockHashes = new ArrayList<>();

  private List<ByteString> block = List.of();
  private int blockIndex;

  FetchedRecords(ByteString lastHash, int size, UnaryOperator<ByteString> fetchBlob) {
    this.fetchBlob = fetchBlob;
    this.size = size;
    for (ByteString hash = lastHash; blockHashes.size() * BLOCK_LENGTH < size; ) {
      blockHashes.add(hash);
      hash = fetchBlock(blockHashes.size() - 1);
    }
  }

  @Override
  public ByteString get(int index) {
    int distance = size - 1 - Objects.checkIndex(index, size);
    if (distance / BLOCK_LENGTH != blockIndex) {
      var _ = fetchBlock(distance / BLOCK_LENGTH);
    }
    return block.get(distance % BLOCK_LENGTH);
  }

  @Override
  public int size() {
    return size;
  }

  /** Returns the hash of the record before the block. */
  private ByteString fetchBlock(int index) {
    List<ByteString> records = new ArrayList<>();
    ByteString hash = blockHashes.get(index);
    while (records.size() < Math.min(BLOCK_LENGTH, size - index * BLOCK_LENGTH)) {
      records.add(fetchBlob.apply(hash));
      hash = Versions.parse(records.getLast()).getPreviousHash();
    }
    block = records;
    blockIndex = index;
    return hash;
  }
}
