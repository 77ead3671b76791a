package org.nareva.audit;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/** Serves {@code /v1/models/3/weights} from the file {@code 3.weights}, on loopback. */
final class MockReadApi implements AutoCloseable {
  final Set<String> requestedFiles = ConcurrentHashMap.newKeySet();
  final Set<String> unavailableFiles = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final HttpServer server;

  MockReadApi(Path directory) throws IOException {
    this.directory = directory;
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/", this::sendFile);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI getUri() {
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  private void sendFile(HttpExchange exchange) throws IOException {
    try (exchange) {
      String name =
          exchange.getRequestURI().getPath().replaceFirst("/v1/(models/)?", "").replace('/', '.');
      Path file = directory.resolve(name);
      requestedFiles.add(name);
      if (unavailableFiles.contains(name) || !Files.exists(file)) {
        exchange.sendResponseHeaders(unavailableFiles.contains(name) ? 503 : 404, -1);
        return;
      }
      exchange.sendResponseHeaders(200, Files.size(file));
      Files.copy(file, exchange.getResponseBody());
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
