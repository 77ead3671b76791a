package org.nareva.protocol.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds unused loopback ports for a federation on one machine.
 *
 * <p>The ports lie below the ephemeral range, so that no outgoing connection takes one while its
 * server is stopped. One process gets a port again only after it has tried all the others.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 32_768 - FIRST_PORT;

  private static int cursor = ThreadLocalRandom.current().nextInt(PORT_COUNT);

  private FreePorts() {}

  public static synchronized Address allocateAddress() {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      cursor = (cursor + 1) % PORT_COUNT;
      Address address = Address.createLoopback(FIRST_PORT + cursor);
      if (isFree(address)) {
        return address;
      }
    }
    throw new IllegalStateException("no free port from " + FIRST_PORT + " to 32767");
  }

  /** Returns whether a server can bind {@code address} now. */
  public static boolean isFree(Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.toSocketAddress());
      return true;
    } catch (BindException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot bind " + address, e);
    }
  }
}
