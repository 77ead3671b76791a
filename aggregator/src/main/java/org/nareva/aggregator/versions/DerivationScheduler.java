package org.nareva.aggregator.versions;

import java.io.IOException;
import java.time.Duration;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.signing.SummaryVerifier;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.unmasking.WarmUp;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.v1.Version;

/**
 * On every national replica, runs each step of a derivation as soon as its input arrives, so that
 * the signer finds the results cached.
 */
public final class DerivationScheduler implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final SummaryVerifier summaryVerifier;
  private final VersionDeriver deriver;
  private final WarmUp warmUp;
  private final Thread thread;

  public DerivationScheduler(
      LocalReplica replica, SummaryVerifier summaryVerifier, VersionDeriver deriver) {
    this.replica = replica;
    this.summaryVerifier = summaryVerifier;
    this.deriver = deriver;
    warmUp = new WarmUp(replica);
    thread = Thread.ofPlatform().daemon().name("derivation").start(this::runDerivationLoop);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runDerivationLoop() {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        try {
          if (replica.group.isReady()) {
            runAvailableSteps(replica.getState());
          }
          change.await(RETRY_DELAY);
        } catch (IOException | RuntimeException _) {
          // The signer repeats the step, and reports its failure.
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void runAvailableSteps(GroupState state) throws IOException {
    for (Version version : Derivations.listPendingVersions(state)) {
      var _ = deriver.deriveVersion(state, version);
    }
    Round round = state.getRound();
    if (!Rounds.isInProgress(round) || round.getSpec().isEmpty()) {
      return;
    }
    if (round.hasVersionInputs()) {
      var _ = deriver.deriveVersion(state, round.getVersionInputs());
    } else if (!replica.group.isLeader()) {
      warmUp.startOnce();
    }
    RoundSpec spec = replica.getSpec(round.getSpec());
    for (Summary summary : Derivations.getAcceptedSummaries(round)) {
      // A fetch would duplicate a relay that is still in progress.
      if (replica.getPayloads().contains(Blobs.toId(summary.getPayload()))) {
        var _ = summaryVerifier.getFingerprint(summary.getPayload(), spec);
      }
    }
  }
}
