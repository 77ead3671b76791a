package org.nareva.cli.federation;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.config.Address;

/** An HTTP CONNECT proxy with a password. It tunnels only to the loopback ports of its routes. */
final class ConnectProxy implements AutoCloseable {
  private static final String CREDENTIALS = "site:secret";

  final Set<String> tunnelledTargets = ConcurrentHashMap.newKeySet();
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Map<String, Address> routes;

  ConnectProxy(Map<String, Address> routes) throws IOException {
    this.routes = routes;
    Thread.startVirtualThread(this::acceptClients);
  }

  String getUrl() {
    return "http://" + CREDENTIALS + "@127.0.0.1:" + server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void acceptClients() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> serveClient(client));
      }
    } catch (IOException _) {
      // Closed.
    }
  }

  private void serveClient(Socket client) {
    try (client) {
      // The client sends nothing further until it has the reply, so no tunnelled byte is buffered.
      List<String> request =
          new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.UTF_8))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      String target = request.getFirst().split(" ", -1)[1];
      String token =
          Base64.getEncoder().encodeToString(CREDENTIALS.getBytes(StandardCharsets.UTF_8));
      boolean allowed =
          routes.containsKey(target) && request.stream().anyMatch(line -> line.endsWith(token));
      String reply = allowed ? "HTTP/1.1 200 OK\r\n\r\n" : "HTTP/1.1 403 Forbidden\r\n\r\n";
      client.getOutputStream().write(reply.getBytes(StandardCharsets.UTF_8));
      if (allowed) {
        tunnelledTargets.add(target);
        Socket upstream = new Socket(InetAddress.getLoopbackAddress(), routes.get(target).port());
        Thread.startVirtualThread(() -> copyBytes(upstream, client));
        copyBytes(client, upstream);
      }
    } catch (IOException _) {
      // The client sees a closed connection.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException _) {
      // Either end has closed.
    }
  }
}
