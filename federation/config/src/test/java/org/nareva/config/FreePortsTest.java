package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  /** Can fail only where {@code net.ipv4.ip_local_port_range} starts below 32768. */
  @Test
  void outgoingConnectionsTakeNoAllocatedPort() throws IOException {
    List<Integer> ports =
        Stream.generate(FreePorts::allocateAddress).limit(400).map(Address::port).toList();
    try (var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index < 1000; index++) {
        try (var client = new Socket(server.getInetAddress(), server.getLocalPort());
            var _ = server.accept()) {
          assertThat(ports).doesNotContain(client.getLocalPort());
        }
      }
    }
  }
}
