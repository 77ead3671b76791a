package org.nareva.aggregator.unmasking;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.derivation.ServerStep;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Unmasking;
import org.nareva.masking.Mask;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.ScratchInts;

/**
 * Runs the loops that follow a seal once on random values, while the leader waits for uploads.
 * Before the JIT has compiled them they take 15 times as long: journal/round-time.md.
 */
public final class WarmUp {
  private static final int MAX_VALUE_COUNT = 4 * Segment.LENGTH;

  private interface Loops {
    void run(RoundSpec spec) throws Exception;
  }

  private final LocalReplica replica;
  private final AtomicBoolean started = new AtomicBoolean();

  public WarmUp(LocalReplica replica) {
    this.replica = replica;
  }

  /**
   * Returns at once. Only the first call in a round that has a spec has an effect. Its server step
   * overwrites any result of {@code optimizerState}.
   */
  public void startOnce(@Nullable Callable<FloatTensors> optimizerState) {
    startThread(
        spec -> {
          runUnmasking(spec);
          if (optimizerState != null) {
            runServerStep(spec, optimizerState.call());
          }
        });
  }

  private void startThread(Loops loops) {
    GroupState state = replica.getState();
    if (!state.getRound().getSpec().isEmpty() && started.compareAndSet(false, true)) {
      // A virtual thread is not preempted, and would hold one of few carriers.
      Thread.ofPlatform().daemon().name("warm-up").start(() -> runLoops(state, loops));
    }
  }

  private void runLoops(GroupState state, Loops loops) {
    try {
      loops.run(replica.getSpec(state.getRound().getSpec()));
    } catch (Exception _) {
      // The round's own steps fail with the same cause, and report it.
    }
  }

  private void runUnmasking(RoundSpec spec) throws IOException {
    int length = Math.min(MAX_VALUE_COUNT, spec.getPaddedLength());
    try (var values = new ScratchInts(VersionDeriver.getScratchDirectory(replica), length)) {
      int[] residues = sampleResidues(spec, Segment.CHUNK_LENGTH);
      for (int start = 0; start < length; start += residues.length) {
        values.write(start, residues, 0, Math.min(residues.length, length - start));
      }
      Unmasking.warmUp(values, spec);
      PackedAggregate.write(OutputStream.nullOutputStream(), spec, values);
      Safetensors.writeInts(OutputStream.nullOutputStream(), "aggregate", values);
    }
  }

  private void runServerStep(RoundSpec spec, FloatTensors previousState) throws IOException {
    int siteCount = spec.getCalibration().floor();
    int[] total = new int[spec.getPaddedLength()]; // The weights stay sparse, with a training copy.
    var step =
        ServerStep.createUnweighted(
            replica.getRoster().getSettings(),
            spec.getCalibration(),
            total,
            siteCount,
            /* remainingRounds= */ 0);
    var _ = TrainingCopy.encode(step.apply(previousState));
  }

  private static int[] sampleResidues(RoundSpec spec, int length) {
    return new SplittableRandom().ints(length, 0, spec.getModulus().getValue()).toArray();
  }
}
