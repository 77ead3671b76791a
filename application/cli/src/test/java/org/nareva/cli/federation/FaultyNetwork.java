package org.nareva.cli.federation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.nareva.config.Address;
import org.nareva.config.FederationFile;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;

/** A loopback TCP proxy from each node to each aggregator, with faults for each link. */
final class FaultyNetwork implements AutoCloseable {
  enum Fault {
    NONE,
    /** Connections are closed at their next byte. */
    REFUSE,
    /** Bytes and closes are withheld until the fault ends, as when packets are dropped. */
    DROP
  }

  private final List<Link> links = new CopyOnWriteArrayList<>();

  /** Returns {@code plan} with API dial addresses that lead through this network. */
  FederationFile routeNodes(FederationFile plan) {
    return plan.mapNodes(
        client ->
            client.withDial(
                openLinks(
                    plan,
                    client,
                    server -> client.role().isAggregator() || client.group().equals(server.group()),
                    NodePlan::api),
                client.raftDial()));
  }

  /** Returns {@code plan} with the links between the replicas of each group in this network. */
  FederationFile routeRaftPorts(FederationFile plan) {
    return plan.mapNodes(
        client ->
            client.withDial(
                client.apiDial(),
                openLinks(
                    plan,
                    client,
                    server ->
                        client.role() == server.role() && client.group().equals(server.group()),
                    NodePlan::raft)));
  }

  private Map<String, Address> openLinks(
      FederationFile plan,
      NodePlan client,
      Predicate<NodePlan> isDialled,
      Function<NodePlan, Endpoint> getEndpoint) {
    Map<String, Address> addresses = new HashMap<>();
    for (NodePlan server : plan.nodes()) {
      if (server.role().isAggregator() && isDialled.test(server)) {
        Link link = new Link(client, server, getEndpoint.apply(server));
        links.add(link);
        addresses.put(server.id(), link.startListening());
      }
    }
    return addresses;
  }

  /** Returns the links whose ends satisfy {@code filter} in either order. */
  List<Link> findLinks(BiPredicate<NodePlan, NodePlan> filter) {
    return links.stream()
        .filter(
            link -> filter.test(link.client, link.server) || filter.test(link.server, link.client))
        .toList();
  }

  List<Link> findInboundLinks(String serverId) {
    return links.stream().filter(link -> link.server.id().equals(serverId)).toList();
  }

  void clearFaults() {
    links.forEach(link -> link.fault = Fault.NONE);
  }

  @Override
  public void close() throws IOException {
    for (Link link : links) {
      link.fault = Fault.REFUSE;
      link.listener.close();
    }
  }

  static final class Link {
    final AtomicInteger connectionCount = new AtomicInteger();
    final AtomicLong byteCount = new AtomicLong();
    volatile Fault fault = Fault.NONE;

    /** Each connection's rate in each direction; 0 for no limit. */
    volatile int bytesPerSecond;

    /** Receives the size of each block that the client sends. */
    volatile IntConsumer uploadListener = _ -> {};

    private final NodePlan client;
    private final NodePlan server;
    private final Endpoint endpoint;
    private final ServerSocket listener;
    private volatile int stalledConnectionCount;

    private Link(NodePlan client, NodePlan server, Endpoint endpoint) {
      this.endpoint = endpoint;
      this.client = client;
      this.server = server;
      try {
        listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Stalls the existing connections only, as a firewall does that has lost its state. */
    void stallConnections() {
      stalledConnectionCount = connectionCount.get();
    }

    private Address startListening() {
      Thread.startVirtualThread(this::acceptConnections);
      return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
    }

    private void acceptConnections() {
      try {
        while (true) {
          Socket inbound = listener.accept();
          int index = connectionCount.getAndIncrement();
          Thread.startVirtualThread(() -> serveConnection(inbound, index));
        }
      } catch (IOException _) {
        // The listener is closed.
      }
    }

    private void serveConnection(Socket inbound, int index) {
      try (inbound;
          Socket outbound = new Socket()) {
        outbound.connect(endpoint.listenAddress().toSocketAddress());
        Thread.startVirtualThread(() -> copyBytes(outbound, inbound, index, _ -> {}));
        copyBytes(inbound, outbound, index, size -> uploadListener.accept(size));
      } catch (IOException _) {
        // The client sees a closed connection.
      }
    }

    private void copyBytes(Socket source, Socket sink, int index, IntConsumer onBlock) {
      byte[] buffer = new byte[16 << 10];
      try (source;
          sink) {
        sink.setTcpNoDelay(true);
        while (true) {
          int length = readBytes(source, buffer);
          while (fault == Fault.DROP || (fault == Fault.NONE && index < stalledConnectionCount)) {
            Thread.sleep(10);
          }
          if (length < 0 || fault == Fault.REFUSE) {
            return;
          }
          int rate = bytesPerSecond;
          if (rate > 0) {
            Thread.sleep(Duration.ofSeconds(length).dividedBy(rate));
          }
          sink.getOutputStream().write(buffer, 0, length);
          byteCount.addAndGet(length);
          onBlock.accept(length);
        }
      } catch (IOException | InterruptedException _) {
        // Either end has closed.
      }
    }

    private static int readBytes(Socket source, byte[] buffer) {
      try {
        return source.getInputStream().read(buffer);
      } catch (IOException _) {
        return -1;
      }
    }
  }
}
