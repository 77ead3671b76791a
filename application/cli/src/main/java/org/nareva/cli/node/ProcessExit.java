package org.nareva.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** Ends a node's process within a bounded time. */
final class ProcessExit {
  /** A service manager restarts a node after this status. */
  private static final int FAILURE_STATUS = 1;

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);
  private static final AtomicBoolean IS_EXITING = new AtomicBoolean();

  private ProcessExit() {}

  /** Makes an uncaught exception end the process, since a node cannot work without its thread. */
  static void installExceptionHandler() {
    Thread.setDefaultUncaughtExceptionHandler(ProcessExit::handleException);
  }

  /** Later exceptions come from closed resources, and must not change the status or end a drain. */
  static void recordShutdown() {
    IS_EXITING.set(true);
  }

  /** Returns at once, because a shutdown hook may wait for the calling thread. */
  static void startExit(int status) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              Uninterruptibles.sleepUninterruptibly(SHUTDOWN_TIMEOUT);
              Runtime.getRuntime().halt(FAILURE_STATUS);
            });
    Thread.ofPlatform().daemon(false).start(() -> System.exit(status));
  }

  private static void handleException(Thread thread, Throwable failure) {
    var logger = LoggerFactory.getLogger(ProcessExit.class);
    if (IS_EXITING.getAndSet(true)) {
      logger.warn("thread '{}' failed during the shutdown", thread.getName(), failure);
      return;
    }
    try {
      logger.error("thread '{}' failed, so the process exits", thread.getName(), failure);
      startExit(FAILURE_STATUS);
    } catch (RuntimeException | Error _) {
      // The process lacks the memory or the threads for an orderly shutdown.
      Runtime.getRuntime().halt(FAILURE_STATUS);
    }
  }
}
