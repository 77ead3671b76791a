package org.nareva.protocol.config;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  public Address {
    ConfigException.require(
        host.matches("[\\w.:%-]+"), "host must be a name or an IP address, not \"%s\"", host);
    ConfigException.require(port >= 1 && port <= 65_535, "port must be 1 to 65535, not %d", port);
  }

  public static Address createLoopback(int port) {
    return new Address(LOOPBACK_HOST, port);
  }

  /** Parses {@code host:port} or {@code [ipv6]:port}. */
  public static Address parse(String text) {
    HostAndPort parsed = HostAndPort.fromString(text.strip());
    ConfigException.require(parsed.hasPort(), "expected \"host:port\", not \"%s\"", text);
    return new Address(parsed.getHost(), parsed.getPort());
  }

  /** Resolves the host, anew at each call. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  /** Decides without a DNS query, so any name other than {@code localhost} is not loopback. */
  public boolean isLoopback() {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
