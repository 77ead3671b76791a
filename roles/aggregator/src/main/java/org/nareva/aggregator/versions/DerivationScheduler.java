package org.nareva.aggregator.versions;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.serving.CachedFiles;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.unmasking.WarmUp;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.documents.TaskIndex;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Version;

/**
 * On every national replica, runs each step of a derivation as soon as its input arrives, so that
 * the signer and the readers find the results cached.
 */
public final class DerivationScheduler implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration SUMMARY_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** More deltas than this are larger than the weights, so a site downloads those instead. */
  private static final int RETAINED_DELTA_COUNT = 13;

  private final LocalReplica replica;
  private final VersionDeriver deriver;
  private final WarmUp warmUp;
  private final Thread thread;
  private ByteString cachedRecord = ByteString.EMPTY;

  public DerivationScheduler(LocalReplica replica, VersionDeriver deriver) {
    this.replica = replica;
    this.deriver = deriver;
    warmUp = new WarmUp(replica);
    thread = Thread.ofPlatform().daemon().name("derivation").start(this::runDerivationLoop);
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, RETRY_DELAY);
  }

  private void runDerivationLoop() {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        try {
          change.await(
              replica.group.isReady() ? runAvailableSteps(replica.getState()) : RETRY_DELAY);
        } catch (IOException | RuntimeException _) {
          // The signer repeats the step, and reports its failure.
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** Returns the time until the next step, if the state does not change. */
  private Duration runAvailableSteps(GroupState state) throws IOException, InterruptedException {
    for (Version version : Derivations.listPendingVersions(state)) {
      deriver.verifyVersion(state, version);
    }
    Round round = state.getRound();
    if (round.hasKeySum()) {
      // The leader's own derivation has the unmasked total, and offers its files to the regions.
      if (!replica.group.isLeader()) {
        var _ = deriver.deriveVersion(state, round.getKeySum());
      }
      return IDLE_TIMEOUT;
    }
    cacheLatestVersion(state);
    if (!Rounds.isInProgress(round) || round.getSpec().isEmpty()) {
      deriver.total.releaseSum();
      return IDLE_TIMEOUT;
    }
    List<Summary> accepted = Derivations.getAcceptedSummaries(round);
    // A fetch would duplicate a transfer that is still in progress.
    List<Summary> stored =
        accepted.stream()
            .filter(summary -> replica.getPayloads().contains(Blobs.toId(summary.getPayload())))
            .toList();
    deriver.total.addSummaries(replica.getSpec(round.getSpec()), stored);
    if (round.getPhase() == Phase.PHASE_SEALED) {
      deriver.parseManifest(Rounds.createManifest(round), replica.getRoster());
    } else {
      int latestNumber = Tasks.getBaseNumber(state);
      boolean isOnHeap = deriver.derivedFiles.prepareStep(state);
      warmUp.startOnce(isOnHeap ? () -> deriver.derivedFiles.readState(state, latestNumber) : null);
    }
    return stored.size() < accepted.size() ? SUMMARY_POLL_INTERVAL : IDLE_TIMEOUT;
  }

  /** Keeps the files that the next round needs, and those for readers and sites that lag. */
  private void cacheLatestVersion(GroupState state) throws IOException, InterruptedException {
    int count = Chains.countVersions(state);
    if (count < 2 || Chains.getVersion(state, count - 1).equals(cachedRecord)) {
      return;
    }
    List<BlobRef> files = Derivations.getDerivedModelFiles(Rounds.getLatestVersion(state));
    CachedFiles cache = deriver.derivedFiles.cache;
    List<BlobRef> retainedFiles = new ArrayList<>(files);
    retainedFiles.add(Rounds.parseVersion(Chains.getVersion(state, count - 2)).getWeights());
    for (TaskIndex.Entry task : Tasks.listOpenTasks(state, replica.getRoster())) {
      retainedFiles.addAll(
          Derivations.getDerivedModelFiles(
              Rounds.parseVersion(Chains.getVersion(state, task.getLatestNumber()))));
    }
    Chains.listVersions(state).subList(Math.max(0, count - RETAINED_DELTA_COUNT), count).stream()
        .map(Rounds::parseVersion)
        .filter(Version::hasDelta)
        .forEach(version -> retainedFiles.add(version.getDelta()));
    cache.retainFiles(retainedFiles);
    for (BlobRef file : files) {
      cache.leaseFile(file).close();
    }
    cachedRecord = Chains.getVersion(state, count - 1);
  }
}
