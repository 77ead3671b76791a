package org.nareva.replication;

import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Checks the peer's certificate again before each batch of decrypted bytes, and closes the
 * connection of a peer that has been revoked since the handshake.
 */
final class TrustHandler extends ChannelInboundHandlerAdapter {
  private final SslHandler tls;
  private final X509ExtendedTrustManager trustManager;
  private boolean batchChecked;

  TrustHandler(SslHandler tls, X509ExtendedTrustManager trustManager) {
    this.tls = tls;
    this.trustManager = trustManager;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    batchChecked = batchChecked || isPeerTrusted();
    if (batchChecked) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
      var _ = context.close();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    batchChecked = false;
    context.fireChannelReadComplete();
  }

  private boolean isPeerTrusted() {
    try {
      var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      trustManager.checkClientTrusted(
          new X509Certificate[] {certificate}, certificate.getPublicKey().getAlgorithm());
      return true;
    } catch (SSLPeerUnverifiedException | CertificateException _) {
      return false;
    }
  }
}
