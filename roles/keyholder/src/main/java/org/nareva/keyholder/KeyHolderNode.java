package org.nareva.keyholder;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.BindableService;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.nareva.client.ReaderService;
import org.nareva.client.ReaderStore;
import org.nareva.config.FirstStartMarker;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.keyholder.checkpoint.ApprovedHeaders;
import org.nareva.keyholder.checkpoint.CheckpointFile;
import org.nareva.keyholder.checkpoint.CheckpointSection;
import org.nareva.keyholder.checkpoint.CheckpointService;
import org.nareva.keyholder.checkpoint.HeaderSection;
import org.nareva.keyholder.checkpoint.HolderCheckpoint;
import org.nareva.keyholder.checkpoint.RosterVotes;
import org.nareva.keyholder.checkpoint.WatermarkSection;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.TaskFailures;
import org.nareva.transport.RosterService;
import org.nareva.transport.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running key holder. It stores no secret, so closing it loses the round in progress. */
public final class KeyHolderNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyHolderNode.class);
  private static final Duration DRAIN_CHECK_INTERVAL = Duration.ofMillis(50);

  private static final Duration DISK_PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final ScheduledExecutorService diskProber =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("disk-probe").factory());
  private final RpcServer server;
  private final CheckpointFile file;
  private final DrainState drain;
  private final ApprovedHeaders headers;
  private final HolderCheckpoint checkpoint;

  /** A later roster's new holder replaces one with votes, so it is not ready until it has them. */
  private final boolean startsUnderFirstRoster;

  private KeyHolderNode(
      RpcServer server,
      KeyHolderService service,
      HolderCheckpoint checkpoint,
      CheckpointFile file,
      boolean startsUnderFirstRoster) {
    this.startsUnderFirstRoster = startsUnderFirstRoster;
    this.checkpoint = checkpoint;
    drain = service.drain;
    headers = service.headers;
    this.server = server;
    this.file = file;
    long intervalMillis = DISK_PROBE_INTERVAL.toMillis();
    var _ =
        diskProber.scheduleWithFixedDelay(
            TaskFailures.reportFailures(file::probeDisk),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Starts serving at the node's API address. {@code listener} must be thread-safe. */
  public static KeyHolderNode start(
      NodeConfig config, List<ServerInterceptor> interceptors, Consumer<KeyHolderEvent> listener)
      throws IOException {
    if (config.getSelf().role() != Role.KEY_HOLDER) {
      throw new IllegalArgumentException(
          "node %s has role %s; expected KEY_HOLDER"
              .formatted(config.getSelf().id(), config.getSelf().role()));
    }
    var state = new KeyHolderState(config::getMembership, new SecureRandom());
    Path marker = FirstStartMarker.getFile(config.getFile());
    List<CheckpointSection> sections =
        List.of(new HeaderSection(), new WatermarkSection(), new RosterVotes());
    var file = new CheckpointFile(config.getDataDirectory());
    var checkpoint =
        new HolderCheckpoint(file, config::getMembership, sections, new SecureRandom());
    if (FirstStartMarker.consumeMarker(marker)) {
      checkpoint.recordFirstStart();
    } else if (Files.exists(marker) && !checkpoint.isReady()) {
      LOGGER.warn(
          "{} cannot be deleted and is ignored; a new federation then starts with 'nareva reseed'",
          marker);
    }
    var service = new KeyHolderService(config, state, checkpoint, listener);
    List<BindableService> services =
        List.of(
            service,
            service.headers,
            new ReaderService(ReaderStore.open(config)),
            new RosterService(config.getRosters(), DurableFiles::write, () -> {}),
            WatermarkSection.createService(checkpoint),
            new CheckpointService(checkpoint));
    return new KeyHolderNode(
        RpcServer.start(config, services, interceptors),
        service,
        checkpoint,
        file,
        config.getRoster().getVersion() == 1);
  }

  /** Returns whether the next holder may be restarted, as far as this one is concerned. */
  public boolean isReady() {
    return drain.isReady()
        && (checkpoint.isReady() || (checkpoint.isFirstStart() && startsUnderFirstRoster))
        && checkpoint.isWritable();
  }

  /** Returns whether this holder has joined the others, and so counts toward a quorum. */
  public boolean hasCheckpoint() {
    return checkpoint.isReady();
  }

  /** Issues no further key, and waits until {@link #close} would waste no release. */
  public void drain() throws InterruptedException {
    drain.startDrain();
    while (!drain.mayStop()) {
      Thread.sleep(DRAIN_CHECK_INTERVAL);
    }
  }

  @Override
  public void close() {
    server.close();
    headers.close();
    var _ = MoreExecutors.shutdownAndAwaitTermination(diskProber, CLOSE_TIMEOUT);
    file.close();
  }
}
