package org.nareva.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An aggregator's HTTP read API. Off loopback it needs TLS, and each request a reader's token.
 *
 * @param certificate PEM certificate chain
 * @param key PEM private key
 * @param token the one token of a deployment before 0.5.0, which has every scope until it is
 *     imported as a reader
 * @param requiresToken true off loopback and with a {@code token}, whatever the argument
 */
public record HttpConfig(
    Address listen,
    @Nullable Path certificate,
    @Nullable Path key,
    @Nullable String token,
    boolean requiresToken) {
  public static final int MIN_TOKEN_LENGTH = 16;

  /** How to replace {@code token}. */
  public static final String TOKEN_ADVICE =
      "node.toml has http.token, which everyone shares; import it with 'nareva reader add --token-file', and replace that line by http.require_token = true";

  public HttpConfig {
    ConfigException.require(
        (certificate == null) == (key == null), "set both certificate and key, or neither");
    ConfigException.require(
        listen.isLoopback() || certificate != null,
        "listen address %s is not loopback, so certificate and key are required",
        listen);
    ConfigException.require(
        token == null || listen.isLoopback() || token.length() >= MIN_TOKEN_LENGTH,
        "token must have at least %d characters",
        MIN_TOKEN_LENGTH);
    ConfigException.require(token == null || !token.isBlank(), "token must not be blank");
    requiresToken = requiresToken || token != null || !listen.isLoopback();
  }

  public HttpConfig(
      Address listen, @Nullable Path certificate, @Nullable Path key, @Nullable String token) {
    this(listen, certificate, key, token, /* requiresToken= */ false);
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
