package org.nareva.bench.history;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A national replica's read API and payload directory. */
final class MockReplica implements AutoCloseable {
  private static final String PREFIX = "/v1/models/";

  final Map<String, ByteString> responses = new ConcurrentHashMap<>();
  final Replica replica;
  final Path dataDirectory;
  private final HttpServer server;

  MockReplica(String id, Path directory) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 0),
            0,
            PREFIX,
            this::respond);
    server.start();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    replica = new Replica(id, "national", uri, null);
    dataDirectory = directory.resolve(id);
  }

  void store(Collection<ByteString> artifacts) throws IOException {
    for (ByteString artifact : artifacts) {
      Files.write(getFile(artifact), artifact.toByteArray());
    }
  }

  Path getFile(ByteString artifact) throws IOException {
    return Files.createDirectories(dataDirectory.resolve("payloads"))
        .resolve(Documents.computeHash(artifact) + "-" + artifact.size());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void respond(HttpExchange exchange) throws IOException {
    try (exchange) {
      ByteString body =
          responses.get(exchange.getRequestURI().getPath().substring(PREFIX.length()));
      exchange.getResponseHeaders().set("Connection", "close");
      exchange.sendResponseHeaders(body == null ? 404 : 200, body == null ? -1 : body.size());
      if (body != null) {
        body.writeTo(exchange.getResponseBody());
      }
    }
  }
}
