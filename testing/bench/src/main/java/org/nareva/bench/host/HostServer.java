package org.nareva.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.config.Address;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Serves {@link HostRequest}s as JSON over HTTP, at {@code POST /runs/ID}, to a token's holder. */
public final class HostServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostServer.class);
  private static final String PATH = "/runs/";
  private static final int BACKLOG = 1024;
  private static final long MAX_REQUEST_SIZE = 256 << 20;

  static {
    // Otherwise each reply waits for a delayed acknowledgement.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;
  private final Address address;
  private final byte[] authorization;
  private final Host host;

  /** Nodes listen on {@code listenHost} too. {@code port} 0 selects a free port. */
  public HostServer(String listenHost, int port, String token, RunStorage storage)
      throws IOException {
    server = HttpServer.create(new InetSocketAddress(listenHost, port), BACKLOG);
    address = new Address(listenHost, server.getAddress().getPort());
    authorization = ("Bearer " + token).getBytes(UTF_8);
    host = new Host(listenHost, storage);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(PATH, this::handleExchange);
    server.start();
  }

  public Address getAddress() {
    return address;
  }

  /** Kills the current run's processes and keeps its files, so that the run can continue later. */
  @Override
  public void close() throws IOException {
    server.stop(0);
    host.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        serveRequest(exchange);
      } catch (Host.UnknownRunException e) {
        sendReply(exchange, HostRequest.STATUS_UNKNOWN_RUN, e.getMessage());
      } catch (InvalidWorkloadException e) {
        sendReply(exchange, HostRequest.STATUS_INVALID_WORKLOAD, e.getMessage());
      } catch (JacksonException | IllegalArgumentException e) {
        sendReply(exchange, 400, e.getMessage());
      } catch (IOException | InterruptedException | RuntimeException e) {
        LOG.warn("a request failed: {}", e.toString());
        sendReply(exchange, 500, e.toString());
      }
    }
  }

  private void serveRequest(HttpExchange exchange) throws IOException, InterruptedException {
    String header = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    if (!MessageDigest.isEqual(authorization, header.getBytes(UTF_8))) {
      sendReply(exchange, 401, "the token is wrong");
      return;
    }
    UUID runId = UUID.fromString(exchange.getRequestURI().getPath().substring(PATH.length()));
    InputStream body = ByteStreams.limit(exchange.getRequestBody(), MAX_REQUEST_SIZE);
    HostRequest<?> request = JsonMapper.shared().readValue(body, HostRequest.class);
    sendReply(exchange, 200, host.handleRequest(runId, request));
  }

  private static void sendReply(HttpExchange exchange, int status, @Nullable Object reply)
      throws IOException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(reply);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
