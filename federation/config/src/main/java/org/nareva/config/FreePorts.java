package org.nareva.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Finds unused loopback ports for a federation on one machine.
 *
 * <p>The ports lie below the default ephemeral range, so that no outgoing connection takes one
 * while its server is stopped. A process takes them from blocks, each of which it reserves against
 * other processes by keeping its first port bound. Only its newest blocks stay reserved.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 16_384;
  private static final int BLOCK_SIZE = 64;
  private static final int BLOCK_COUNT = (32_768 - FIRST_PORT) / BLOCK_SIZE;
  private static final int MAX_RESERVED_BLOCKS = 8;

  private static final Queue<ServerSocket> RESERVATIONS = new ArrayDeque<>();
  private static final Queue<ServerSocket> GUARD_SOCKETS = new ArrayDeque<>();
  private static final int FIRST_EPHEMERAL_PORT = readFirstEphemeralPort();
  private static int blockIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
  private static int nextOffset = BLOCK_SIZE;

  private FreePorts() {}

  public static synchronized Address allocateAddress() {
    for (int attempt = 0; attempt <= BLOCK_COUNT; attempt++) {
      while (nextOffset < BLOCK_SIZE) {
        Address address = getAddress(nextOffset++);
        if (isFree(address) && excludeFromEphemeralPorts(address)) {
          return address;
        }
      }
      reserveNextBlock();
    }
    throw new IllegalStateException("no free port from " + FIRST_PORT + " to 32767");
  }

  /** Returns whether a server can bind {@code address} now. */
  public static boolean isFree(Address address) {
    try (ServerSocket socket = tryBind(address)) {
      return socket != null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot bind " + address, e);
    }
  }

  /**
   * Linux gives an outgoing connection no port that is bound on any address, so this binds the port
   * on a second loopback address. Returns whether {@code address} is still free.
   */
  private static boolean excludeFromEphemeralPorts(Address address) {
    if (address.port() < FIRST_EPHEMERAL_PORT) {
      return true;
    }
    var guardAddress = new Address("127.0.0.2", address.port());
    try {
      ServerSocket guard = tryBind(guardAddress);
      if (guard == null) {
        return false;
      }
      GUARD_SOCKETS.add(guard);
      if (GUARD_SOCKETS.size() > MAX_RESERVED_BLOCKS * BLOCK_SIZE) {
        GUARD_SOCKETS.remove().close();
      }
      return isFree(address);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot bind " + guardAddress, e);
    }
  }

  private static int readFirstEphemeralPort() {
    try (var scanner =
        new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), StandardCharsets.US_ASCII)) {
      return scanner.hasNextInt() ? scanner.nextInt() : Integer.MAX_VALUE;
    } catch (IOException _) {
      return Integer.MAX_VALUE; // Not Linux.
    }
  }

  private static Address getAddress(int offset) {
    return Address.createLoopback(FIRST_PORT + blockIndex * BLOCK_SIZE + offset);
  }

  /** Skips the next block if another process has it. */
  private static void reserveNextBlock() {
    blockIndex = (blockIndex + 1) % BLOCK_COUNT;
    try {
      ServerSocket reservation = tryBind(getAddress(0));
      if (reservation != null) {
        nextOffset = 1;
        RESERVATIONS.add(reservation);
        if (RESERVATIONS.size() > MAX_RESERVED_BLOCKS) {
          RESERVATIONS.remove().close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot bind " + getAddress(0), e);
    }
  }

  /** Returns null if {@code address} is in use. */
  private static @Nullable ServerSocket tryBind(Address address) throws IOException {
    ServerSocket socket = new ServerSocket();
    try {
      socket.bind(address.toSocketAddress());
      return socket;
    } catch (BindException _) {
      return null;
    } finally {
      if (!socket.isBound()) {
        socket.close();
      }
    }
  }
}
