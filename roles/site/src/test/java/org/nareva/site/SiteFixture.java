package org.nareva.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.nareva.model.Trainer;
import org.nareva.protocol.v1.Phase;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.training.TrainingPlan;
import org.nareva.tensors.TensorLayout;

/** A real site on a {@link FakeRegion}, with a record of its events. */
public final class SiteFixture implements AutoCloseable {
  public final TestFederation federation;
  final FakeRegion region = new FakeRegion();
  final Path dataDirectory;

  /** By default the update is 1 in its first coordinate, which clipping scales to the grid. */
  volatile Trainer trainer =
      (model, _) -> {
        float[] update = new float[model.length];
        update[0] = 1;
        return update;
      };

  /** The listener blocks at this event until it is interrupted, and then aborts the worker. */
  volatile Class<? extends SiteEvent> crashPoint;

  volatile Consumer<SiteEvent> eventObserver = _ -> {};

  /** Takes effect at the next start. */
  Duration trainingDuration = Duration.ofMillis(400);

  final ReleaseCollector releases = new ReleaseCollector();

  private final List<SiteEvent> events = new CopyOnWriteArrayList<>();
  private final BlockingQueue<SiteEvent> unreadEvents = new LinkedBlockingQueue<>();
  private SiteNode node;

  public SiteFixture(Path directory, int dimension, Duration deadline) {
    this(new TestFederation(directory, dimension, deadline));
  }

  SiteFixture(TestFederation federation) {
    this.federation = federation;
    region.keyHolders = nonce -> federation.createHolderAnswers(nonce, Optional.empty());
    dataDirectory = federation.site.getDataDirectory();
  }

  void startSite() throws IOException {
    startSite(new SiteProcess(1));
  }

  void startSite(SiteProcess process) throws IOException {
    unreadEvents.clear();
    node =
        SiteNode.start(
            federation.site,
            process,
            new TrainingPlan(
                federation.site.getTrainer().isPresent()
                    ? SiteNode.createTrainer(federation.site)
                    : (model, round) -> trainer.computeUpdate(model, round),
                TensorLayout.ofVector("weights", federation.dimension),
                trainingDuration,
                /* sharesCores= */ true),
            region,
            this::recordEvent);
  }

  SiteNode getNode() {
    return node;
  }

  void stopSite() {
    if (node != null) {
      node.close();
      node = null;
    }
    crashPoint = null;
    region.setStall(FakeRegion.Stall.NONE);
  }

  void publishView(long round, Phase phase) {
    region.publishView(federation.createView(round, phase), federation.model);
  }

  /** Ends {@code round}, and returns once the running site has deleted its payload. */
  void endRound(long round) throws InterruptedException {
    publishView(round, Phase.PHASE_ENDED);
    while (Files.exists(getPayloadPath(round))) {
      Thread.sleep(10);
    }
  }

  void completeRound(long round) throws InterruptedException {
    publishView(round, Phase.PHASE_COLLECTING);
    awaitEvent(SiteEvent.Delivered.class);
  }

  /** Skips to the next delivery or decline. */
  SiteEvent awaitOutcome() throws InterruptedException {
    SiteEvent event;
    do {
      event = unreadEvents.take();
    } while (!(event instanceof SiteEvent.Delivered || event instanceof SiteEvent.Declined));
    return event;
  }

  /** Skips to the next event of this type. */
  <T extends SiteEvent> T awaitEvent(Class<T> type) throws InterruptedException {
    SiteEvent event;
    do {
      event = unreadEvents.take();
    } while (!type.isInstance(event));
    return type.cast(event);
  }

  <T extends SiteEvent> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<LedgerEntry> readLedger() throws IOException {
    return Ledger.readEntries(dataDirectory);
  }

  Path getPayloadPath(long round) {
    return dataDirectory.resolve("outbox").resolve(round + ".payload");
  }

  @Override
  public void close() {
    stopSite();
  }

  private void recordEvent(SiteEvent event) {
    if (event instanceof SiteEvent.ValuesMasked) {
      releases.accept(event);
      return;
    }
    eventObserver.accept(event);
    boolean crashes = event.getClass() == crashPoint;
    events.add(event);
    unreadEvents.add(event);
    if (crashes) {
      try {
        new CountDownLatch(1).await();
      } catch (InterruptedException failure) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("simulated crash", failure);
      }
    }
  }
}
