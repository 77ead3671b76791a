package org.nareva.config;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int MAX_HOST_NAME_LENGTH = 253;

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

  /**
   * Requires that other nodes can dial this address. The constructor accepts more, because listen
   * addresses and stored rosters use it too.
   */
  void requireDialable() {
    if (InetAddresses.isInetAddress(host) && !host.contains("%")) {
      InetAddress literal = InetAddresses.forString(host);
      ConfigException.require(
          !literal.isAnyLocalAddress()
              && !literal.isMulticastAddress()
              && !InetAddresses.isMaximum(literal)
              && !(literal instanceof Inet6Address && literal.isLinkLocalAddress()),
          "other nodes cannot dial the wildcard, multicast, broadcast or link-local host \"%s\";"
              + " give the machine's own name or address, and set the listen host separately",
          host);
    } else {
      ConfigException.require(
          isValidHostName(),
          "host \"%s\" is not an IP address without a zone, or a host name of RFC 1123: labels of"
              + " 1 to 63 letters, digits and inner hyphens, without _",
          host);
    }
  }

  /** gRPC parses a host as {@link URI} does. DNS limits the lengths. */
  private boolean isValidHostName() {
    try {
      var _ = new URI(null, null, host, port, null, null, null);
    } catch (URISyntaxException _) {
      return false;
    }
    return host.length() <= MAX_HOST_NAME_LENGTH && !host.matches("[\\d.]+|.*(:|[^.]{64}).*");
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
