package org.nareva.config;

import com.google.protobuf.ByteString;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.nareva.protocol.v1.Signed;

/**
 * Ed25519 (RFC 8032). A document's message is the UTF-8 domain tag, a zero byte, and the body. The
 * only raw message is that of an X.509 certificate, which starts with 0x30, as no domain tag does.
 */
final class Signatures {
  /** RFC 8410, section 3. */
  static final AlgorithmIdentifier ALGORITHM =
      new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.3.101.112"));

  private Signatures() {}

  static Signed sign(Ed25519PrivateKeyParameters key, String domain, ByteString body) {
    byte[] signature = signRaw(key, createMessage(domain, body));
    return Signed.newBuilder().setBody(body).setSignature(ByteString.copyFrom(signature)).build();
  }

  static byte[] signRaw(Ed25519PrivateKeyParameters key, byte[] message) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    key.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
    return signature;
  }

  static boolean verify(ByteString publicKey, String domain, Signed signed) {
    return verifyRaw(
        publicKey, createMessage(domain, signed.getBody()), signed.getSignature().toByteArray());
  }

  static boolean verifyRaw(ByteString publicKey, byte[] message, byte[] signature) {
    return publicKey.size() == Ed25519.PUBLIC_KEY_SIZE
        && signature.length == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(signature, 0, publicKey.toByteArray(), 0, message, 0, message.length);
  }

  static ByteString getPublicKey(Ed25519PrivateKeyParameters key) {
    return ByteString.copyFrom(key.generatePublicKey().getEncoded());
  }

  private static byte[] createMessage(String domain, ByteString body) {
    return ByteString.copyFromUtf8(domain + '\0').concat(body).toByteArray();
  }
}
