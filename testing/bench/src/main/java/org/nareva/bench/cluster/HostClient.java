package org.nareva.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.config.Address;
import tools.jackson.databind.json.JsonMapper;

/** Sends one run's requests to one host. Thread-safe. */
record HostClient(HttpClient http, Address address, String token, UUID runId) {
  /** The host answered with an error, so repeating the request does not help. */
  static final class RejectedException extends IOException {
    private static final long serialVersionUID = 1L;

    RejectedException(String message) {
      super(message);
    }
  }

  /** The host is up and has not installed the run. */
  static final class UnknownRunException extends IOException {
    private static final long serialVersionUID = 1L;

    UnknownRunException(String message) {
      super(message);
    }
  }

  /** Makes one attempt. {@code timeout} covers the whole reply. */
  <R> R call(HostRequest<R> request, Class<R> replyType, Duration timeout)
      throws IOException, InterruptedException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(request);
    var future =
        http.sendAsync(
            HttpRequest.newBuilder(URI.create("http://" + address + "/runs/" + runId))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofByteArray());
    String subject = "host " + address + ": ";
    try {
      HttpResponse<byte[]> response = future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (response.statusCode() == 200) {
        return JsonMapper.shared().readValue(response.body(), replyType);
      }
      String message = subject + new String(response.body(), UTF_8).replaceAll("^\"|\"$", "");
      throw switch (response.statusCode()) {
        case HostRequest.STATUS_INVALID_WORKLOAD -> throw new InvalidWorkloadException(message);
        case HostRequest.STATUS_UNKNOWN_RUN -> new UnknownRunException(message);
        default -> new RejectedException(message);
      };
    } catch (ExecutionException e) {
      throw new IOException(subject + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException(subject + "no reply within " + timeout.toSeconds() + " s", e);
    } finally {
      future.cancel(true);
    }
  }

  /** Repeats {@code request} for {@code retryTime}, unless the host rejects it. */
  <R> R callWithRetries(
      HostRequest<R> request, Class<R> replyType, Duration timeout, Duration retryTime)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + retryTime.toNanos();
    while (true) {
      try {
        return call(request, replyType, timeout);
      } catch (IOException e) {
        if (e instanceof RejectedException || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
      Thread.sleep(200);
    }
  }
}
