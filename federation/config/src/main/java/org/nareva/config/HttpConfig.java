package org.nareva.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An aggregator's HTTP read API. Off loopback it needs TLS and a bearer token.
 *
 * @param certificate PEM certificate chain
 * @param key PEM private key
 */
public record HttpConfig(
    Address listen, @Nullable Path certificate, @Nullable Path key, @Nullable String token) {
  private static final int MIN_TOKEN_LENGTH = 16;

  public HttpConfig {
    ConfigException.require(
        (certificate == null) == (key == null), "set both certificate and key, or neither");
    ConfigException.require(
        listen.isLoopback() || (certificate != null && token != null),
        "listen address %s is not loopback, so certificate, key and token are required",
        listen);
    ConfigException.require(
        token == null || listen.isLoopback() || token.length() >= MIN_TOKEN_LENGTH,
        "token must have at least %d characters",
        MIN_TOKEN_LENGTH);
    ConfigException.require(token == null || !token.isBlank(), "token must not be blank");
  }

  /** Returns the URL of the server's root at its listen address. */
  public String getUrl() {
    return (certificate == null ? "http://" : "https://") + listen + "/";
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "HttpConfig[listen=" + listen + ", certificate=" + certificate + "]";
  }
}
