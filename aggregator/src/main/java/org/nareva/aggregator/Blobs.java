package org.nareva.aggregator;

import com.google.protobuf.ByteString;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.BlobId;

/** Converts between the wire's and the store's name of a file. */
final class Blobs {
  private Blobs() {}

  static BlobId toId(BlobRef blob) {
    try {
      return BlobId.of(blob.getHash().toByteArray(), blob.getSize());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, "invalid file reference: " + e.getMessage());
    }
  }

  static BlobRef toRef(BlobId id) {
    return BlobRef.newBuilder()
        .setHash(ByteString.copyFrom(id.getHashBytes()))
        .setSize(id.size())
        .build();
  }
}
