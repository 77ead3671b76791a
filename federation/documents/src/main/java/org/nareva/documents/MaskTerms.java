package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.nareva.masking.Modulus;

/**
 * The terms of a spec that a site's mask depends on. They hold neither the model nor a round key.
 *
 * @param length the padded length of a release
 * @param holderPoints the Shamir point of each key holder in the spec
 */
public record MaskTerms(
    ByteString rosterHash, long round, Modulus modulus, int length, List<Integer> holderPoints) {
  /** Returns the seed of the public ring elements, from mechanism 3 on. */
  public byte[] createSeed() {
    return ByteBuffer.allocate(rosterHash.size() + Long.BYTES + Integer.BYTES)
        .put(rosterHash.toByteArray())
        .putLong(round)
        .putInt(modulus.getValue())
        .array();
  }
}
