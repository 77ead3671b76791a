package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.derivation.ServerStep;
import org.nareva.experiments.pairwise.ServerRound.Aggregate;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.tensors.Safetensors;
import org.nareva.transport.RpcServer;

/** The only server. It holds uploads in memory, and never fsyncs the model that it writes. */
final class PairwiseServer implements AutoCloseable {
  private final Roster roster;
  private final int neighborCount;
  private final Path directory;
  private final PairwiseService service;
  private final RpcServer server;
  private ByteString model;
  private long version;

  PairwiseServer(NodeConfig config, int neighborCount) throws IOException {
    this.neighborCount = neighborCount;
    roster = config.getRoster();
    directory = Files.createDirectories(config.getDataDirectory());
    int dimension = roster.getSettings().dimension();
    model = writeModel(0, ServerOptimizer.createInitial(dimension));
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
   * product, a site is awaited until it has been silent for the site timeout, or until the
   * deadline.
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
                    && service.isAlive(site, schedule.getMinSiteTimeout()),
            step -> {
              if (step.equals(ServerRound.VECTORS_STEP)) {
                deadlineNanos[0] = System.nanoTime() + schedule.grace().toNanos();
              }
              stepListener.accept(step);
            });
    var step =
        ServerStep.createUnweighted(
            roster.getSettings(),
            aggregate.calibration(),
            aggregate.values(),
            aggregate.sites().size(),
            roster.getSettings().countRounds() - number);
    Path previousState = getStateFile(version);
    model = writeModel(++version, step.apply(previousState));
    Files.delete(previousState);
    return aggregate;
  }

  /** Returns the model in the form that the product's sites download. */
  private ByteString writeModel(long newVersion, Checkpoint checkpoint) throws IOException {
    Path weightsFile = directory.resolve("weights");
    Files.deleteIfExists(weightsFile);
    try (OutputStream weights = Files.newOutputStream(weightsFile);
        OutputStream state = Files.newOutputStream(getStateFile(newVersion))) {
      Safetensors.writeFloats(weights, checkpoint.weights());
      Safetensors.writeFloats(state, checkpoint.optimizerState());
    }
    Optional<byte[]> copy = TrainingCopy.encode(checkpoint);
    return ByteString.copyFrom(copy.isPresent() ? copy.get() : Files.readAllBytes(weightsFile));
  }

  private Path getStateFile(long number) {
    return directory.resolve("optimizer_state-" + number);
  }

  @Override
  public void close() {
    server.close();
  }
}
