package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import org.nareva.experiments.pairwise.ServerRound.Aggregate;
import org.nareva.model.ServerOptimizer;
import org.nareva.protocol.ServerStep;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Schedule;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.RpcServer;

/** The only server. It keeps the model in memory, and the optimizer state in an unsynced file. */
final class PairwiseServer implements AutoCloseable {
  private final Roster roster;
  private final int neighborCount;
  private final Path stateFile;
  private final PairwiseService service;
  private final RpcServer server;
  private ByteString model;

  PairwiseServer(NodeConfig config, int neighborCount) throws IOException {
    this.neighborCount = neighborCount;
    roster = config.getRoster();
    stateFile = Files.createDirectories(config.getDataDirectory()).resolve("optimizer_state");
    ByteString.Output weights = ByteString.newOutput();
    try (OutputStream state = Files.newOutputStream(stateFile)) {
      ServerOptimizer.writeInitial(roster.getSettings().dimension(), weights, state);
    }
    model = weights.toByteString();
    service = new PairwiseService(roster);
    server = RpcServer.start(config, List.of(service), List.of());
  }

  /** Returns once every site has called. */
  void awaitSites() throws InterruptedException {
    while (!service.hasAllSites()) {
      Thread.sleep(20);
    }
  }

  /**
   * Runs a round and applies its sum to the model, or throws a {@code RefusedException}. As in the
   * product, a site is awaited until it has been silent for the site timeout, or until the deadline.
   */
  Aggregate runRound(long number, Consumer<String> stepListener)
      throws IOException, InterruptedException {
    Schedule schedule = roster.getSettings().schedule();
    ServerRound round = new ServerRound(roster, number);
    long[] deadlineNanos = {System.nanoTime() + schedule.deadline().toNanos()};
    service.openRound(round, model);
    Aggregate aggregate =
        round.aggregateReleases(
            neighborCount,
            site ->
                System.nanoTime() - deadlineNanos[0] < 0
                    && service.isAlive(site, schedule.siteTimeout()),
            step -> {
              if (step.equals(ServerRound.VECTORS_STEP)) {
                deadlineNanos[0] = System.nanoTime() + schedule.grace().toNanos();
              }
              stepListener.accept(step);
            });
    applyAggregate(aggregate);
    return aggregate;
  }

  private void applyAggregate(Aggregate aggregate) throws IOException {
    Path nextStateFile = Path.of(stateFile + DurableFiles.TEMPORARY_SUFFIX);
    ByteString.Output weights = ByteString.newOutput(model.size());
    try (OutputStream state = Files.newOutputStream(nextStateFile)) {
      new ServerStep(roster, aggregate.calibration(), aggregate.values(), aggregate.sites().size())
          .apply(stateFile, weights, state);
    }
    Files.move(nextStateFile, stateFile, StandardCopyOption.REPLACE_EXISTING);
    model = weights.toByteString();
  }

  @Override
  public void close() {
    server.close();
  }
}
