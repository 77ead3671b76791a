package org.nareva.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.X509ExtendedKeyManager;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.RosterExcerpt;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.transport.LeafTrustManager.LeafCheck;

/**
 * Opens channels that carry only a roster, between nodes whose rosters pin different certificates.
 * The server authenticates {@code identity} as on any connection. The client checks the server
 * less, because the root's signature authenticates a roster.
 */
public final class RosterChannels {
  private RosterChannels() {}

  /**
   * Permits {@code GetRoster}. Accepts any certificate, which only a newer roster may list, and
   * passes it to {@code certificateListener}.
   */
  public static ManagedChannel openToReplica(
      NodeConfig config,
      Member replica,
      Identity identity,
      Consumer<X509Certificate> certificateListener) {
    return openChannel(
        config,
        replica,
        Tls.createKeyManager(identity),
        chain -> certificateListener.accept(chain[0]),
        List.of(AggregatorGrpc.getGetRosterMethod()));
  }

  /**
   * Permits {@code GetStatus} and {@code SetRoster}. Accepts the holder's listed certificate and
   * the one that it renewed, also after their expiry. Presents the {@link RosterExcerpt}.
   */
  public static ManagedChannel openToKeyHolder(
      NodeConfig config, Member holder, Identity identity) {
    LeafCheck check =
        chain -> {
          if (!List.of(holder.certificateHash(), holder.keyMetadata().renewedCertificateHash())
              .contains(Member.computeCertificateHash(chain[0]))) {
            throw new CertificateException("peer certificate is not one of " + holder.id());
          }
        };
    var entry =
        new PrivateKeyEntry(
            identity.getTlsKey(), RosterExcerpt.createChain(config.getRoster(), identity));
    return openChannel(
        config,
        holder,
        Tls.createKeyManager(() -> entry),
        check,
        List.of(KeyHolderGrpc.getGetStatusMethod(), KeyHolderGrpc.getSetRosterMethod()));
  }

  private static ManagedChannel openChannel(
      NodeConfig config,
      Member server,
      X509ExtendedKeyManager keys,
      LeafCheck serverCheck,
      List<MethodDescriptor<?, ?>> permittedMethods) {
    return Channels.dialMember(
        config,
        server,
        ProxySettings.parse(System.getenv()),
        Tls.createClientContext(keys, serverCheck),
        new MethodFilter(permittedMethods),
        new StallPolicy());
  }

  private record MethodFilter(List<MethodDescriptor<?, ?>> permittedMethods)
      implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      if (!permittedMethods.contains(method)) {
        throw new IllegalArgumentException(
            "a roster channel does not permit " + method.getFullMethodName());
      }
      return next.newCall(method, options);
    }
  }
}
