package org.nareva.client;

import com.google.protobuf.ByteString;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.BlobId;

/** Converts between the wire's and the store's name of a file. */
public final class Blobs {
  private Blobs() {}

  /** Refuses a wrong hash length or a negative size as {@code MALFORMED}. */
  public static BlobId toId(BlobRef blob) {
    try {
      return BlobId.of(blob.getHash().toByteArray(), blob.getSize());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, "invalid file reference: " + e.getMessage());
    }
  }

  public static BlobRef toRef(BlobId id) {
    return BlobRef.newBuilder()
        .setHash(ByteString.copyFrom(id.getHashBytes()))
        .setSize(id.size())
        .build();
  }
}
