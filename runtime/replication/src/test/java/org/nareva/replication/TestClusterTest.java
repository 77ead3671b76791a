package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class TestClusterTest {
  @Test
  void allocatedAddressStaysFreeWhenAnotherSocketTakesItsPortNumber() throws IOException {
    InetSocketAddress address = TestCluster.allocateAddress();
    try (var other = new ServerSocket();
        var replica = new ServerSocket()) {
      try {
        other.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort()));
      } catch (BindException _) {
        // Another process has taken the port number already.
      }
      replica.bind(address);

      assertThat(replica.getLocalSocketAddress()).isEqualTo(address);
    }
  }
}
