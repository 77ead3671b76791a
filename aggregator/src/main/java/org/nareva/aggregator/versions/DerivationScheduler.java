package org.nareva.aggregator.versions;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.signing.SummaryVerifier;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.unmasking.WarmUp;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/**
 * On every national replica, runs each step of a derivation as soon as its input arrives, so that
 * the signer finds the results cached. Also derives again the files that no peer can supply.
 */
public final class DerivationScheduler implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final SummaryVerifier summaryVerifier;
  private final VersionDeriver deriver;
  private final WarmUp warmUp;
  private final List<Thread> threads;

  public DerivationScheduler(
      LocalReplica replica, SummaryVerifier summaryVerifier, VersionDeriver deriver) {
    this.replica = replica;
    this.summaryVerifier = summaryVerifier;
    this.deriver = deriver;
    warmUp = new WarmUp(replica);
    threads =
        List.of(
            Thread.ofPlatform().daemon().name("derivation").start(this::runDerivationLoop),
            Thread.ofPlatform().daemon().name("derivation-repair").start(this::runRepairLoop));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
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

  private void runRepairLoop() {
    try {
      while (true) {
        Thread.sleep(REPAIR_INTERVAL);
        GroupState state = replica.getState();
        // Ascending, since each derivation reads the previous version's optimizer state.
        for (int number = 0; number < state.getRecovery().getWitnessed().getCount(); number++) {
          if (replica.group.isReady() && RecoveryTransitions.hasFiles(state, number)) {
            repairVersion(state, Rounds.parseVersion(state.getVersions(number)));
          }
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void repairVersion(GroupState state, Version version) {
    try {
      if (!Derivations.getDerivedFiles(version).stream().allMatch(this::tryFetchFile)
          && !deriver.deriveVersion(state, version).equals(version)) {
        throw new IOException(
            "the derived files of version " + version.getNumber() + " differ from its record");
      }
    } catch (IOException | RuntimeException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("DeriveVersion", e));
    }
  }

  private boolean tryFetchFile(BlobRef file) {
    try {
      if (!replica.getPayloads().contains(Blobs.toId(file))) {
        var _ = replica.getPayloads().getFile(Blobs.toId(file));
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
