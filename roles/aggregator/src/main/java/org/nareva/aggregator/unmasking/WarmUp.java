package org.nareva.aggregator.unmasking;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Settings;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.derivation.ServerStep;
import org.nareva.derivation.SuppliedModel;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Unmasking;
import org.nareva.masking.Segment;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.ChunkedInts;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.RiceFile;
import org.nareva.tensors.Safetensors;

/**
 * Runs the loops that follow a seal once on random values, while the leader waits for uploads.
 * Before the JIT has compiled them they take 15 times as long: journal/performance/round-time.md.
 */
public final class WarmUp {
  private static final int MAX_VALUE_COUNT = 4 * Segment.LENGTH;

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
    GroupState state = replica.getState();
    if (!state.getRound().getSpec().isEmpty() && started.compareAndSet(false, true)) {
      // A virtual thread is not preempted, and would hold one of few carriers.
      Thread.ofPlatform().daemon().name("warm-up").start(() -> runLoops(state, optimizerState));
    }
  }

  private void runLoops(GroupState state, @Nullable Callable<FloatTensors> optimizerState) {
    try {
      RoundSpec spec = replica.getSpec(state.getRound().getSpec());
      if (spec.getPaddedLength() > Segment.LENGTH) {
        runFilePasses(spec, /* hasDelta= */ optimizerState == null);
      }
      if (optimizerState != null) {
        runServerStep(spec, optimizerState.call());
      }
    } catch (Exception _) {
      // The round's own steps fail with the same cause, and report it.
    }
  }

  private void runFilePasses(RoundSpec spec, boolean hasDelta) throws IOException {
    Path directory = replica.config.getDataDirectory().resolve("cache/warm-up");
    try {
      IntSource aggregate = runUnmasking(spec, Files.createDirectories(directory));
      Safetensors.writeInts(OutputStream.nullOutputStream(), "aggregate", aggregate);
      if (hasDelta) {
        runDeltaStep(spec, aggregate.toArray(), directory);
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private static IntSource runUnmasking(RoundSpec spec, Path directory) throws IOException {
    int[] residues = sampleResidues(spec, Segment.CHUNK_LENGTH);
    var total =
        new ChunkedInts(
            Math.min(MAX_VALUE_COUNT, spec.getPaddedLength()),
            (_, target, offset, count) -> System.arraycopy(residues, 0, target, offset, count));
    Path file = directory.resolve("aggregate");
    try (OutputStream output = Files.newOutputStream(file)) {
      Unmasking.warmUp(total, spec, values -> PackedAggregate.write(output, spec, values));
    }
    return RiceFile.scanFile(file, total.length()).openValues(file);
  }

  private void runDeltaStep(RoundSpec spec, int[] aggregate, Path directory) throws IOException {
    Settings settings = spec.getRoster().getSettings();
    var base = new ModelPaths(directory.resolve("weights"), directory.resolve("state"));
    try (OutputStream weights = Files.newOutputStream(base.weights());
        OutputStream state = Files.newOutputStream(base.optimizerState())) {
      ModelFile.write(weights, new float[Math.min(settings.dimension(), aggregate.length)]);
      SuppliedModel.writeEmptyState(state);
    }
    Calibration calibration = spec.getCalibration();
    var _ =
        ServerStep.createUnweighted(
                settings, calibration, aggregate, calibration.floor(), /* remainingRounds= */ 0)
            .applyDelta(
                Version.getDefaultInstance(),
                base,
                ModelDescriptions.create(spec.getRoster(), Privacy.NOISED),
                new ModelPaths(directory.resolve("next-weights"), directory.resolve("next-state")),
                directory.resolve("delta"));
  }

  private void runServerStep(RoundSpec spec, FloatTensors previousState) throws IOException {
    int siteCount = spec.getCalibration().floor();
    int[] total = new int[spec.getPaddedLength()]; // The weights stay sparse, with a training copy.
    var step =
        ServerStep.createUnweighted(
            spec.getRoster().getSettings(),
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
