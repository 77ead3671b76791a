package org.nareva.protocol;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256, the hash of every document. */
public final class Hashes {
  /** The length of a hash in bytes. */
  public static final int LENGTH = 32;

  private Hashes() {}

  public static ByteString compute(ByteString bytes) {
    MessageDigest digest = createDigest();
    bytes.asReadOnlyByteBufferList().forEach(digest::update);
    return ByteString.copyFrom(digest.digest());
  }

  public static ByteString compute(byte[] bytes) {
    return ByteString.copyFrom(createDigest().digest(bytes));
  }

  public static String toHex(ByteString hash) {
    return HexFormat.of().formatHex(hash.toByteArray());
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java runtime has no SHA-256 provider", e);
    }
  }
}
