package org.nareva.config;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one node's connections have shown about other members. Thread-safe.
 *
 * <p>A format-1 roster pins only a certificate's hash, so its expiry and origin are known only once
 * its owner has presented it.
 */
public final class PeerObservations {
  private final Map<ByteString, KeyMetadata> metadataByCertificateHash = new ConcurrentHashMap<>();
  private final Set<String> unauthenticatedIds = ConcurrentHashMap.newKeySet();

  /** Records {@code certificate}, which the roster pins for {@code owner}. */
  public void recordCertificate(Member owner, X509Certificate certificate) {
    if (owner.keyMetadata().origin() == KeyOrigin.UNKNOWN) {
      metadataByCertificateHash.computeIfAbsent(
          owner.certificateHash(), _ -> KeyMetadata.fromCertificate(certificate, ByteString.EMPTY));
    }
  }

  public KeyMetadata getKeyMetadata(Member member) {
    return metadataByCertificateHash.getOrDefault(member.certificateHash(), member.keyMetadata());
  }

  public Optional<CertificateExpiry> findExpiry(Member member) {
    return Optional.ofNullable(getKeyMetadata(member).expiry())
        .map(time -> new CertificateExpiry(member.id(), CertificateExpiry.Kind.ROSTER, time));
  }

  /** Records that this node and {@code serverId} did not both accept each other's certificate. */
  public void recordAuthenticationFailure(String serverId) {
    unauthenticatedIds.add(serverId);
  }

  /** Returns the servers with an authentication failure since the last call. */
  public Set<String> drainAuthenticationFailures() {
    Set<String> serverIds = Set.copyOf(unauthenticatedIds);
    unauthenticatedIds.removeAll(serverIds);
    return serverIds;
  }
}
