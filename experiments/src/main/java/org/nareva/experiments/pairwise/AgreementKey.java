package org.nareva.experiments.pairwise;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** An X25519 private key that serves one round. */
final class AgreementKey {
  private static final byte[] LABEL = "nareva/pairwise/agreement/v1".getBytes(UTF_8);

  private final byte[] secret;

  AgreementKey(byte[] secret) {
    this.secret = secret.clone();
  }

  ByteString computePublicKey() {
    byte[] publicKey = new byte[X25519.POINT_SIZE];
    X25519.generatePublicKey(secret, 0, publicKey, 0);
    return ByteString.copyFrom(publicKey);
  }

  /** Returns the AES-256 key that the owner of {@code peerKey} also derives. */
  SecretKeySpec deriveSharedKey(ByteString peerKey) {
    byte[] point = new byte[X25519.POINT_SIZE];
    if (peerKey.size() != point.length
        || !X25519.calculateAgreement(secret, 0, peerKey.toByteArray(), 0, point, 0)) {
      throw new RefusedException(Reason.MALFORMED, "peerKey is not an X25519 key of full order");
    }
    var generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(point, null, LABEL));
    byte[] key = new byte[32];
    generator.generateBytes(key, 0, key.length);
    return new SecretKeySpec(key, "AES");
  }

  /**
   * Applies AES-GCM in the given {@link Cipher} mode. A key protects one message in each direction,
   * so the sender's index is a unique nonce. Both sites must have the same {@code cohortHash}.
   */
  static ByteString applyCipher(
      int mode, SecretKeySpec key, int sender, ByteString cohortHash, ByteString input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      byte[] nonce = ByteBuffer.allocate(12).putInt(sender).array();
      cipher.init(mode, key, new GCMParameterSpec(128, nonce));
      cipher.updateAAD(cohortHash.toByteArray());
      return ByteString.copyFrom(cipher.doFinal(input.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new RefusedException(
          Reason.INVALID_SHARES, "AES-GCM failed for the shares of site " + sender + ": " + e);
    }
  }
}
