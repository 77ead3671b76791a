package org.nareva.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Address;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;

/** An aggregator replica's read API. */
public record Replica(String id, String group, URI baseUri, @Nullable String token) {
  /** The listen address may be a wildcard, so the host is the one that the roster publishes. */
  public static Replica of(NodeConfig config, @Nullable String token) {
    var http = config.getHttp();
    Member self = config.getSelf();
    var address =
        new Address(Objects.requireNonNull(self.apiAddress()).host(), http.listen().port());
    String scheme = http.certificate() == null ? "http" : "https";
    return new Replica(self.id(), self.group(), URI.create(scheme + "://" + address), token);
  }

  boolean isNational() {
    return group.equals(Roster.NATIONAL_GROUP);
  }

  /** Returns a request for {@code /v1/models/PATH}. */
  public HttpRequest.Builder createRequest(String path) {
    var request = HttpRequest.newBuilder(baseUri.resolve("/v1/models/" + path));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  /** Returns the body of {@code /v1/models/PATH}. {@code timeout} covers the whole body. */
  byte[] fetch(HttpClient client, String path, Duration timeout)
      throws IOException, InterruptedException {
    var body = new ByteArrayOutputStream();
    streamBody(client, path, timeout, body::writeBytes);
    return body.toByteArray();
  }

  /** As {@link #fetch}, but passes the body's parts to {@code consumer}, in order. */
  void streamBody(HttpClient client, String path, Duration timeout, Consumer<byte[]> consumer)
      throws IOException, InterruptedException {
    BodyHandler<String> handler =
        info ->
            info.statusCode() == 200
                ? BodySubscribers.mapping(
                    BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(consumer)), _ -> "")
                : BodySubscribers.ofString(UTF_8);
    var future = client.sendAsync(createRequest(path).build(), handler);
    try {
      HttpResponse<String> response = future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (response.statusCode() != 200) {
        throw new IOException(
            "GET %s at %s: status %d: %s"
                .formatted(path, id, response.statusCode(), response.body()));
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("GET " + path + " at " + id + ": " + e, e);
    } finally {
      future.cancel(true);
    }
  }
}
