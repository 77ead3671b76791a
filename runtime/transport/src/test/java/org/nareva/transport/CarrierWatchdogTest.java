package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CarrierWatchdogTest {
  /** Its only carrier waits in a class initializer, for a virtual thread that has yet to run. */
  static final class DeadlockedServer {
    private static final CompletableFuture<Boolean> STARTED = new CompletableFuture<>();
    private static final CompletableFuture<Boolean> RELEASED = new CompletableFuture<>();

    private static final class BlockingInitializer {
      static final boolean RESULT = STARTED.complete(true) && RELEASED.join();
    }

    private DeadlockedServer() {}

    public static void main(String[] arguments) throws Exception {
      MethodHandles.lookup().ensureInitialized(RpcServer.class);
      Thread blocked =
          Thread.startVirtualThread(
              () -> {
                var _ = BlockingInitializer.RESULT;
              });
      STARTED.join();
      Thread.startVirtualThread(() -> RELEASED.complete(true));
      blocked.join();
    }
  }

  @Test
  void serverProcessOutlivesADeadlockOfItsCarriers() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-cp",
                System.getProperty("java.class.path"),
                DeadlockedServer.class.getName())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
