package org.nareva.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.Signed;

/**
 * A node's Ed25519 key, which signs its documents and its TLS certificates. A TLS key exists only
 * in memory. Thread-safe.
 */
public final class Identity {
  private static final String SIGNING_KEY_FILE = "signing.key";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String id;
  private final Ed25519PrivateKeyParameters signingKey;
  private @Nullable PrivateKeyEntry tlsCredentials;
  private Instant tlsIssueTime = Instant.EPOCH;

  private Identity(String id, Ed25519PrivateKeyParameters signingKey) {
    this.id = id;
    this.signingKey = signingKey;
  }

  public static Identity generate(String id) {
    return new Identity(Member.requireId(id), new Ed25519PrivateKeyParameters(RANDOM));
  }

  static Identity load(String id, Path directory) {
    return new Identity(id, PemFiles.readSigningKey(directory.resolve(SIGNING_KEY_FILE)));
  }

  void save(Path directory) throws IOException {
    PemFiles.writeSigningKey(directory.resolve(SIGNING_KEY_FILE), signingKey);
  }

  public String getId() {
    return id;
  }

  /**
   * Returns the TLS key and certificate for a handshake at {@code now}. Both are replaced once the
   * clock has moved by a day in either direction, so a renewal needs no timer, file or peer.
   */
  public synchronized PrivateKeyEntry getTlsCredentials(Instant now) {
    if (tlsCredentials == null
        || Duration.between(tlsIssueTime, now).abs().compareTo(TlsCertificate.RENEWAL_INTERVAL)
            >= 0) {
      tlsCredentials = TlsCertificate.issueCredentials(id, signingKey, now);
      tlsIssueTime = now;
    }
    return tlsCredentials;
  }

  public ByteString getPublicSigningKey() {
    return Signatures.getPublicKey(signingKey);
  }

  /** Signs the serialized {@code body}. The result is deterministic. */
  public Signed sign(String domain, MessageLite body) {
    return sign(domain, body.toByteString());
  }

  /** Returns whether this key signed {@code signed} in {@code domain}. */
  public boolean verify(String domain, Signed signed) {
    return Signatures.verify(getPublicSigningKey(), domain, signed);
  }

  public Signed sign(String domain, ByteString body) {
    return Signatures.sign(signingKey, domain, body);
  }
}
