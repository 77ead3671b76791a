package org.nareva.config;

import com.google.protobuf.ByteString;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.nareva.protocol.v1.Signed;

/** Ed25519 (RFC 8032) over the UTF-8 domain tag, a zero byte, and the body. */
final class Signatures {
  private Signatures() {}

  static Signed sign(Ed25519PrivateKeyParameters key, String domain, ByteString body) {
    byte[] message = createMessage(domain, body);
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    key.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
    return Signed.newBuilder().setBody(body).setSignature(ByteString.copyFrom(signature)).build();
  }

  static boolean verify(ByteString publicKey, String domain, Signed signed) {
    if (publicKey.size() != Ed25519.PUBLIC_KEY_SIZE
        || signed.getSignature().size() != Ed25519.SIGNATURE_SIZE) {
      return false;
    }
    byte[] message = createMessage(domain, signed.getBody());
    byte[] signature = signed.getSignature().toByteArray();
    return Ed25519.verify(signature, 0, publicKey.toByteArray(), 0, message, 0, message.length);
  }

  static ByteString getPublicKey(Ed25519PrivateKeyParameters key) {
    return ByteString.copyFrom(key.generatePublicKey().getEncoded());
  }

  private static byte[] createMessage(String domain, ByteString body) {
    return ByteString.copyFromUtf8(domain + '\0').concat(body).toByteArray();
  }
}
