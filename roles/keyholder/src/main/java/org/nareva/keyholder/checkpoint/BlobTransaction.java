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

  final Map<String, ByteString> writes = new HashMap<>();

  private final CheckpointStore store;
  private final Map<ByteString, ByteString> offeredBlobs = new HashMap<>();

  BlobTransaction(CheckpointStore store, List<ByteString> blobs) {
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
    for (long count = checkpoint.getRecordCount(); count > prefix.getRecordCount(); count--) {
      Version version = Versions.parse(retainBlob(hash));
      if (version.getNumber() != count - 1) {
        throw new RefusedException(
            Reason.MALFORMED,
            "record %d of the checkpoint has number %d".formatted(count - 1, version.getNumber()));
      }
      hash = version.getPreviousHash();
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
    return "blob/" + Hashes.toHex(hash);
  }
}
