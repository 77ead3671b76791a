package org.nareva.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.BlobId;
import tools.jackson.core.JacksonException;

/**
 * The replicas that a {@link ModelReader} reads from over HTTP. Verifies nothing. Thread-safe.
 *
 * <p>Each read tries every endpoint once, starting with the last that worked.
 */
public final class ReadEndpoints implements AutoCloseable {
  @FunctionalInterface
  interface Read<T> {
    T readFrom(URI endpoint) throws IOException, InterruptedException;
  }

  private static final long MAX_DOCUMENT_SIZE = 64L << 20;
  private static final long MIN_BYTES_PER_SECOND = 50_000;

  private final List<URI> endpoints;
  private final @Nullable String token;
  private final Duration timeout;
  private final HttpClient http;
  private final AtomicInteger preferredIndex = new AtomicInteger();

  /** Creates endpoints without a credential, for replicas on loopback. */
  public ReadEndpoints(List<URI> endpoints, Duration timeout) {
    this(endpoints, timeout, null, null);
  }

  /**
   * Creates the endpoints.
   *
   * @param endpoints base URLs of national or regional replicas
   * @param timeout for each request; a download gets extra time in proportion to its size
   * @param token the bearer credential
   * @param tls the TLS context, or null for the JVM's default
   */
  public ReadEndpoints(
      List<URI> endpoints, Duration timeout, @Nullable String token, @Nullable SSLContext tls) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty");
    }
    this.endpoints = List.copyOf(endpoints);
    this.timeout = timeout;
    this.token = token;
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(timeout);
    http = (tls == null ? builder : builder.sslContext(tls)).build();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  <T> T readFromAnyEndpoint(Read<T> read) throws InterruptedException {
    int firstIndex = preferredIndex.get();
    RefusedException refusal = null;
    VerificationException mismatch = null;
    var failures = new StringBuilder("no endpoint gave a valid answer");
    for (int count = 0; count < endpoints.size(); count++) {
      int index = (firstIndex + count) % endpoints.size();
      try {
        T result = read.readFrom(endpoints.get(index));
        preferredIndex.set(index);
        return result;
      } catch (RefusedException failure) {
        refusal = failure;
      } catch (IOException | JacksonException failure) {
        mismatch = failure instanceof VerificationException cause ? cause : mismatch;
        failures.append("; ").append(endpoints.get(index)).append(": ").append(failure);
      }
    }
    throw refusal != null && mismatch == null
        ? refusal
        : new UnavailableException(failures.toString(), mismatch);
  }

  /** Writes at most {@code size} bytes to the existing {@code file}, and returns their hash. */
  BlobId fetchFile(URI endpoint, String path, long size, Path file, LongConsumer onProgress)
      throws IOException, InterruptedException {
    try (var output = new DownloadTarget(file, onProgress)) {
      Consumer<Optional<byte[]>> consumer =
          chunk -> {
            try {
              output.accept(ByteBuffer.wrap(chunk.orElse(new byte[0])));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      fetchBody(
          endpoint,
          path,
          BodyHandlers.limiting(BodyHandlers.ofByteArrayConsumer(consumer), size),
          timeout.plusSeconds(size / MIN_BYTES_PER_SECOND));
      return output.finish();
    }
  }

  byte[] fetchDocument(URI endpoint, String path) throws IOException, InterruptedException {
    return fetchBody(
        endpoint,
        path,
        BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_DOCUMENT_SIZE),
        timeout);
  }

  /** {@code totalTimeout} covers the body, which the request's own timeout does not. */
  private <T> T fetchBody(URI endpoint, String path, BodyHandler<T> handler, Duration totalTimeout)
      throws IOException, InterruptedException {
    URI uri = URI.create(endpoint.toString().replaceFirst("/$", "") + "/v1/" + path);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(timeout);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    CompletableFuture<HttpResponse<T>> pending =
        http.sendAsync(
            request.build(),
            head ->
                head.statusCode() == 200 ? handler.apply(head) : BodySubscribers.replacing(null));
    try {
      HttpResponse<T> response = pending.get(totalTimeout.toNanos(), TimeUnit.NANOSECONDS);
      return switch (response.statusCode()) {
        case 200 -> response.body();
        case 401 -> throw new RefusedException(Reason.UNAUTHORIZED, uri + " needs a valid token");
        case 403 ->
            throw new RefusedException(
                Reason.UNAUTHORIZED, uri + " needs a token with the scope models");
        case 404 -> throw new RefusedException(Reason.NOT_FOUND, uri + " does not exist");
        default -> throw new IOException("HTTP status " + response.statusCode());
      };
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    } catch (TimeoutException failure) {
      throw new IOException("no answer within " + totalTimeout.toMillis() + " ms", failure);
    } finally {
      pending.cancel(true);
    }
  }
}
