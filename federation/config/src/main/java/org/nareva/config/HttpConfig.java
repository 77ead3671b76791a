package org.nareva.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An aggregator's HTTP read API. Off loopback it needs TLS, and each request a reader's token.
 *
 * @param certificate PEM certificate chain
 * @param key PEM private key
 * @param requiresToken true off loopback, whatever the argument
 */
public record HttpConfig(
    Address listen, @Nullable Path certificate, @Nullable Path key, boolean requiresToken) {
  public HttpConfig {
    ConfigException.require(
        (certificate == null) == (key == null), "set both certificate and key, or neither");
    ConfigException.require(
        listen.isLoopback() || certificate != null,
        "listen address %s is not loopback, so certificate and key are required",
        listen);
    requiresToken = requiresToken || !listen.isLoopback();
  }

  public HttpConfig(Address listen, @Nullable Path certificate, @Nullable Path key) {
    this(listen, certificate, key, /* requiresToken= */ false);
  }

  /** Returns the URL of the server's root at its listen address. */
  public String getUrl() {
    return (certificate == null ? "http://" : "https://") + listen + "/";
  }
}
