package org.nareva.site;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.nareva.client.Upstream;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.Receipt;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerOwner;
import org.nareva.site.release.Outbox;
import org.nareva.site.storage.PlatformTask;
import org.nareva.storage.DirectoryLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resends a restarted site's recorded release without waiting for the trainer's trial, which can
 * outlast the region's wait for a silent site. It draws no release and sends no check-in. Close it
 * before {@link SiteNode#start}, which needs the data directory and repeats an unfinished delivery.
 */
public final class StartUpDelivery implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartUpDelivery.class);

  /** A trial that fails ends the process, so it starts only after a usual delivery has ended. */
  private static final Duration MAX_TRIAL_DELAY = Duration.ofSeconds(15);

  private final long startNanos = System.nanoTime();
  private final Thread thread;

  public StartUpDelivery(NodeConfig config, Upstream upstream, Consumer<SiteEvent> listener) {
    String siteId = config.getSelf().id();
    thread =
        Thread.ofVirtual()
            .name(siteId + "-start-up-delivery")
            .start(
                () -> {
                  try {
                    deliverRelease(config, upstream, listener);
                  } catch (IOException | RuntimeException failure) {
                    LOGGER.warn(
                        "{} cannot resend its last release at start-up: {}",
                        siteId,
                        failure.toString());
                  } catch (InterruptedException _) {
                    // The node is about to start, or the process is ending.
                  }
                });
  }

  /** Returns once the delivery has ended, or 15 s after its start. */
  public void awaitTrialStart() {
    Uninterruptibles.joinUninterruptibly(
        thread, MAX_TRIAL_DELAY.minusNanos(System.nanoTime() - startNanos));
  }

  @Override
  public void close() {
    SiteNode.stopThread(thread);
  }

  private static void deliverRelease(
      NodeConfig config, Upstream upstream, Consumer<SiteEvent> listener)
      throws IOException, InterruptedException {
    Path directory = config.getDataDirectory();
    if (!Outbox.containsPayload(directory) || !Files.exists(directory.resolve(Ledger.FILE_NAME))) {
      return;
    }
    try (var _ = DirectoryLock.acquire(directory)) {
      LedgerOwner.requireOwnFiles(config);
      // Opening makes the last entry durable, in the ledger and in its high-water mark.
      try (Ledger ledger = PlatformTask.call(() -> Ledger.open(directory, config.getSelf().id()))) {
        LedgerEntry entry = ledger.getState().lastEntry();
        if (entry == null
            || entry.origin() == LedgerEntry.Origin.ASSUMED
            || entry.receipt() != null) {
          return;
        }
        var outbox = new Outbox(directory);
        PlatformTask.run(() -> outbox.deleteIfCorrupt(entry.getHeader()));
        Path payload = outbox.getPath(entry.getHeader().getRound());
        if (Files.exists(payload)) {
          Receipt receipt = upstream.deliver(entry.createOffer(), payload);
          RoundWorker.recordDelivery(entry, receipt, ledger, listener);
        }
      }
    }
  }
}
