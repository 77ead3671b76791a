package org.nareva.site;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nareva.client.Upstream;
import org.nareva.protocol.v1.GrantRequest;

/**
 * A site's request for the grant of one release. It is sent at a fixed time of the {@link
 * ReleaseSchedule}, whatever training does, and overlaps the building of the release.
 */
final class PendingGrant implements AutoCloseable {
  private final Upstream upstream;
  private final GrantRequest request;
  private FutureTask<Long> expiryNanos;

  /** Sends the first request after {@code delay}. */
  PendingGrant(Upstream upstream, GrantRequest request, Duration delay) {
    this.upstream = upstream;
    this.request = request;
    expiryNanos = startRequest(delay);
  }

  /** Returns whether the site may pay now. */
  boolean isValid() {
    return expiryNanos.state() == Future.State.SUCCESS
        && System.nanoTime() - expiryNanos.resultNow() < 0;
  }

  /**
   * Waits up to {@code timeout} for the request in flight.
   *
   * @throws RefusedException if the region's refusal is final
   */
  void awaitAnswer(Duration timeout) throws InterruptedException {
    try {
      expiryNanos.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      // The caller checks isValid.
    } catch (ExecutionException failure) {
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(failure.getCause(), failure));
      throw new IllegalStateException("the request for a grant failed", failure);
    }
  }

  /** Asks again if the last grant has expired. */
  void renewIfExpired() {
    if (expiryNanos.state() == Future.State.SUCCESS && !isValid()) {
      expiryNanos = startRequest(Duration.ZERO);
    }
  }

  @Override
  public void close() {
    expiryNanos.cancel(/* mayInterruptIfRunning= */ true);
  }

  private FutureTask<Long> startRequest(Duration delay) {
    var task =
        new FutureTask<>(
            () -> {
              Thread.sleep(delay);
              return upstream.requestGrant(request);
            });
    Thread.ofVirtual().name("grant").start(task);
    return task;
  }
}
