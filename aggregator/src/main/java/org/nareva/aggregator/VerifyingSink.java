package org.nareva.aggregator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.nareva.client.Upstream;
import org.nareva.storage.BlobId;

/** Relays a file, and withholds its last chunk unless the whole content matches its hash. */
final class VerifyingSink implements Upstream.Sink {
  private final BlobId id;
  private final Upstream.Sink target;
  private final MessageDigest digest = BlobId.createDigest();
  private long length;

  VerifyingSink(BlobId id, Upstream.Sink target) {
    this.id = id;
    this.target = target;
  }

  @Override
  public void accept(ByteBuffer data) throws IOException {
    length += data.remaining();
    digest.update(data.duplicate());
    if (length == id.size() && !MessageDigest.isEqual(digest.digest(), id.getHashBytes())) {
      throw new IOException("the relayed content does not match " + id);
    }
    target.accept(data);
  }
}
