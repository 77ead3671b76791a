package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/**
 * Gives gRPC the engines of Netty's own handlers, which decrypt all records of a read in one call.
 * Those of {@code newEngine} imitate the JDK's, and pass each record through the whole pipeline.
 * journal/performance/regional-cost.md has the gain.
 */
final class BatchingSslContext extends SslContext {
  private final SslContext delegate;

  BatchingSslContext(SslContext delegate) {
    this.delegate = delegate;
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return delegate.newHandler(allocator).engine();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return delegate.newHandler(allocator, peerHost, peerPort).engine();
  }

  @Override
  public boolean isClient() {
    return delegate.isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return delegate.cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // gRPC reads the protocols from it.
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return delegate.applicationProtocolNegotiator();
  }

  @Override
  public SSLSessionContext sessionContext() {
    return delegate.sessionContext();
  }
}
