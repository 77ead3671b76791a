package org.nareva.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A client of the HTTP read API. Thread-safe.
 *
 * <p>Each read tries every endpoint once, starting with the last that worked. An answer with a
 * wrong hash, or a latest version below one that this reader has returned, counts as a failure of
 * that endpoint. A read throws {@link RefusedException} ({@code NOT_FOUND}, {@code UNAUTHORIZED})
 * or {@link UnavailableException} if no endpoint gives a valid answer.
 */
public final class ModelReader implements AutoCloseable {
  /** A version's record, its hash, and the API's JSON description of it. */
  public record PublishedVersion(Version version, ByteString hash, JsonNode description) {}

  /** The cause of an {@link UnavailableException} if an endpoint's answer had a wrong hash. */
  public static final class ContentMismatchException extends IOException {
    private static final long serialVersionUID = 1;

    ContentMismatchException(String message) {
      super(message);
    }
  }

  @FunctionalInterface
  private interface Read<T> {
    T readFrom(URI endpoint) throws IOException, InterruptedException;
  }

  private static final long MAX_DOCUMENT_SIZE = 64L << 20;
  private static final long MIN_BYTES_PER_SECOND = 50_000;

  private final List<URI> endpoints;
  private final @Nullable String token;
  private final Duration timeout;
  private final HttpClient http;
  private final AtomicInteger preferredIndex = new AtomicInteger();
  private final AtomicLong highestVersion = new AtomicLong(-1);

  /** Creates a reader without a credential, for endpoints on loopback. */
  public ModelReader(List<URI> endpoints, Duration timeout) {
    this(endpoints, timeout, null, null);
  }

  /**
   * Creates a reader.
   *
   * @param endpoints base URLs of national or regional replicas
   * @param timeout for each request; a download gets extra time in proportion to its size
   * @param token the bearer credential
   * @param tls the TLS context, or null for the JVM's default
   */
  public ModelReader(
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

  public PublishedVersion getLatestVersion() throws InterruptedException {
    return readFromAnyEndpoint(
        endpoint -> {
          PublishedVersion latest = fetchVersion(endpoint, "latest");
          long number = latest.version().getNumber();
          long highest = highestVersion.accumulateAndGet(number, Math::max);
          if (number < highest) {
            throw new IOException(
                "the latest version is %d, but %d was already seen".formatted(number, highest));
          }
          return latest;
        });
  }

  public PublishedVersion getVersion(long number) throws InterruptedException {
    return readFromAnyEndpoint(
        endpoint -> {
          PublishedVersion result = fetchVersion(endpoint, Long.toString(number));
          if (result.version().getNumber() != number) {
            throw new IOException(
                "received version %d, expected %d".formatted(result.version().getNumber(), number));
          }
          highestVersion.accumulateAndGet(number, Math::max);
          return result;
        });
  }

  /** Replaces {@code outputFile} with the artifact, only once its hash is verified. */
  public void downloadArtifact(Version version, Artifact artifact, Path outputFile)
      throws IOException, InterruptedException {
    BlobRef blob = artifact.getBlob(version);
    String path = version.getNumber() + "/" + artifact.getPathName();
    if (blob.getHash().isEmpty()) {
      throw new RefusedException(
          Reason.NOT_FOUND,
          "version %d has no %s".formatted(version.getNumber(), artifact.getPathName()));
    }
    BlobId expected = BlobId.of(blob.getHash().toByteArray(), blob.getSize());
    Path partialFile = Files.createFile(outputFile.resolveSibling(UUID.randomUUID() + ".part"));
    try {
      readFromAnyEndpoint(
          endpoint -> {
            Files.write(partialFile, new byte[0]);
            fetchBody(
                endpoint,
                path,
                BodyHandlers.limiting(BodyHandlers.ofFile(partialFile), blob.getSize()),
                timeout.plusSeconds(blob.getSize() / MIN_BYTES_PER_SECOND));
            if (!BlobId.compute(partialFile).equals(expected)) {
              throw new ContentMismatchException(
                  path + " does not have the hash " + expected.hash());
            }
            return partialFile;
          });
      Files.move(partialFile, outputFile, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** Returns the signed roster that a version's spec names. The caller must verify it. */
  public ByteString getRosterFile(long number) throws InterruptedException {
    return readFromAnyEndpoint(
        endpoint -> ByteString.copyFrom(fetchDocument(endpoint, number + "/roster")));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private <T> T readFromAnyEndpoint(Read<T> read) throws InterruptedException {
    int firstIndex = preferredIndex.get();
    RefusedException refusal = null;
    ContentMismatchException mismatch = null;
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
        mismatch = failure instanceof ContentMismatchException cause ? cause : mismatch;
        failures.append("; ").append(endpoints.get(index)).append(": ").append(failure);
      }
    }
    throw refusal != null ? refusal : new UnavailableException(failures.toString(), mismatch);
  }

  private PublishedVersion fetchVersion(URI endpoint, String name)
      throws IOException, InterruptedException {
    JsonNode description = JsonMapper.shared().readTree(fetchDocument(endpoint, name));
    long number = description.required("version").asLong();
    byte[] record = fetchDocument(endpoint, number + "/record");
    BlobId id = BlobId.compute(record);
    Version version = Version.parseFrom(record);
    if (version.getNumber() != number
        || !id.hash().equals(description.required("hash").asString())) {
      throw new ContentMismatchException(
          "the record of version " + number + " does not match its description");
    }
    return new PublishedVersion(version, ByteString.copyFrom(id.getHashBytes()), description);
  }

  private byte[] fetchDocument(URI endpoint, String path) throws IOException, InterruptedException {
    return fetchBody(
        endpoint,
        path,
        BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_DOCUMENT_SIZE),
        timeout);
  }

  /** {@code totalTimeout} covers the body, which the request's own timeout does not. */
  private <T> T fetchBody(URI endpoint, String path, BodyHandler<T> handler, Duration totalTimeout)
      throws IOException, InterruptedException {
    URI uri = URI.create(endpoint.toString().replaceFirst("/$", "") + "/v1/models/" + path);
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
