package org.nareva.keyholder.checkpoint;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/**
 * One call's view of the stored records and roster files, by hash, and of those in its request. It
 * collects what the call must write. Records of a replaced history are never deleted.
 */
final class BlobTransaction {
  /** The request must be repeated with a blob. */
  static final class MissingBlobException extends Exception {
    private static final long serialVersionUID = 1;

    final ByteString hash;

    MissingBlobException(ByteString hash) {
      this.hash = hash;
    }
  }

  /**
   * Stored records, which a walk along a chain skips.
   *
   * @param hash of the newest, which is the last of {@code count} records
   * @param nextHash of the predecessor of the oldest, which is the last of {@code nextCount}
   */
  record StoredRange(ByteString hash, long count, ByteString nextHash, long nextCount) {
    static final StoredRange EMPTY = new StoredRange(ByteString.EMPTY, 0, ByteString.EMPTY, 0);
  }

  private static final String KEY_PREFIX = "blob/";

  final Map<String, ByteString> writes = new HashMap<>();

  /** Valid once {@link #writes} are stored. A long chain's next page continues after it. */
  StoredRange storedRange;

  private final CheckpointStore store;
  private final Map<ByteString, ByteString> offeredBlobs = new HashMap<>();

  BlobTransaction(CheckpointStore store, List<ByteString> blobs, StoredRange storedRange) {
    this.storedRange = storedRange;
    this.store = store;
    blobs.forEach(blob -> offeredBlobs.put(Hashes.compute(blob), blob));
  }

  /** Returns a blob without storing it. */
  ByteString readBlob(ByteString hash) throws MissingBlobException {
    ByteString blob = offeredBlobs.getOrDefault(hash, store.get(getKey(hash)));
    if (blob.isEmpty()) {
      throw new MissingBlobException(hash);
    }
    return blob;
  }

  /** Returns a blob and stores it. The caller has authenticated {@code hash}. */
  ByteString retainBlob(ByteString hash) throws MissingBlobException {
    ByteString blob = readBlob(hash);
    if (store.get(getKey(hash)).isEmpty()) {
      writes.put(getKey(hash), blob);
    }
    return blob;
  }

  /**
   * Stores the chain of {@code checkpoint} down to the length of {@code prefix}, and returns
   * whether it contains the last record of {@code prefix}.
   */
  boolean extendsChain(Checkpoint checkpoint, Checkpoint prefix) throws MissingBlobException {
    ByteString hash = checkpoint.getRecordHash();
    StoredRange known = storedRange;
    long count = checkpoint.getRecordCount();
    while (count > prefix.getRecordCount()) {
      if (count == known.count
          && hash.equals(known.hash)
          && known.nextCount >= prefix.getRecordCount()) {
        hash = known.nextHash;
        count = known.nextCount;
        continue;
      }
      Version version = Versions.parse(retainBlob(hash));
      if (version.getNumber() != count - 1) {
        throw new RefusedException(
            Reason.MALFORMED,
            "record %d of the checkpoint has number %d".formatted(count - 1, version.getNumber()));
      }
      hash = version.getPreviousHash();
      count--;
      if (checkpoint.getRecordCount() - count > known.count - known.nextCount) {
        storedRange =
            new StoredRange(checkpoint.getRecordHash(), checkpoint.getRecordCount(), hash, count);
      }
    }
    return checkpoint.getRecordCount() >= prefix.getRecordCount()
        && hash.equals(prefix.getRecordHash());
  }

  /** Stores the whole chain of {@code checkpoint}, given that of {@code stored} is complete. */
  void retainChain(Checkpoint checkpoint, Checkpoint stored) throws MissingBlobException {
    if (!extendsChain(checkpoint, stored)) {
      var _ = extendsChain(checkpoint, Checkpoint.getDefaultInstance());
    }
  }

  static String getKey(ByteString hash) {
    return KEY_PREFIX + Hashes.toHex(hash);
  }

  static boolean isBlobKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }
}
