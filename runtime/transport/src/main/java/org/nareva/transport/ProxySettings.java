package org.nareva.transport;

import com.google.common.base.Splitter;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ProxiedSocketAddress;
import io.grpc.ProxyDetector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Address;
import org.nareva.config.ConfigException;

/**
 * The HTTP CONNECT proxy in {@code HTTPS_PROXY}, for hosts outside loopback and {@code NO_PROXY}.
 */
final class ProxySettings implements ProxyDetector {
  private static final int DEFAULT_PORT = 80;

  private final @Nullable URI proxy;
  private final List<String> directHosts;

  private ProxySettings(@Nullable URI proxy, List<String> directHosts) {
    this.proxy = proxy;
    this.directHosts = directHosts;
  }

  static ProxySettings parse(Map<String, String> environment) {
    String proxy = getVariable(environment, "HTTPS_PROXY");
    return new ProxySettings(
        proxy.isEmpty() ? null : parseProxy(proxy),
        Splitter.onPattern("[,\\s]")
            .omitEmptyStrings()
            .splitToStream(getVariable(environment, "NO_PROXY").toLowerCase(Locale.ROOT))
            .map(host -> host.replaceFirst("^\\*?\\.", ""))
            .toList());
  }

  @Override
  public @Nullable ProxiedSocketAddress proxyFor(SocketAddress address) throws IOException {
    if (proxy == null || !(address instanceof InetSocketAddress target) || isDirect(target)) {
      return null;
    }
    InetSocketAddress proxyAddress =
        new InetSocketAddress(
            proxy.getHost(), proxy.getPort() < 0 ? DEFAULT_PORT : proxy.getPort());
    if (proxyAddress.isUnresolved()) {
      throw new UnknownHostException("cannot resolve HTTPS_PROXY host " + proxy.getHost());
    }
    var builder =
        HttpConnectProxiedSocketAddress.newBuilder()
            .setProxyAddress(proxyAddress)
            .setTargetAddress(target);
    if (proxy.getUserInfo() != null) {
      List<String> credentials = Splitter.on(':').limit(2).splitToList(proxy.getUserInfo());
      builder.setUsername(credentials.getFirst());
      builder.setPassword(credentials.size() == 2 ? credentials.getLast() : "");
    }
    return builder.build();
  }

  boolean isProxied(Address target) {
    return proxy != null
        && !isDirect(InetSocketAddress.createUnresolved(target.host(), target.port()));
  }

  private boolean isDirect(InetSocketAddress target) {
    String host = target.getHostString().toLowerCase(Locale.ROOT).replaceAll("[\\[\\]]", "");
    return new Address(host, target.getPort()).isLoopback()
        || directHosts.stream()
            .anyMatch(
                entry -> entry.equals("*") || host.equals(entry) || host.endsWith("." + entry));
  }

  private static String getVariable(Map<String, String> environment, String name) {
    return environment
        .getOrDefault(name.toLowerCase(Locale.ROOT), environment.getOrDefault(name, ""))
        .strip();
  }

  /** The error omits the value, which may hold a password. */
  private static URI parseProxy(String value) {
    String error = "HTTPS_PROXY must have the form http://[user:password@]host[:port]";
    try {
      URI uri = new URI(value.contains("://") ? value : "http://" + value);
      if (!"http".equalsIgnoreCase(uri.getScheme()) || uri.getHost() == null) {
        throw new ConfigException(error);
      }
      return uri;
    } catch (URISyntaxException _) {
      throw new ConfigException(error);
    }
  }
}
