package org.nareva.derivation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.nareva.tensors.DeltaCode;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.RunPlan.Progress;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.WeightDifference;

/**
 * One server step under a {@link RunPlan}, block by block: momentum or Adam for the trained
 * tensors, and sums for the statistics. A block's state is its feedback and then its moments, in
 * BF16.
 *
 * <p>Replicas and audits obtain the same bits, since it uses only IEEE 754 operations and {@link
 * StrictMath}. journal/trainers/neural-defaults.md derives the constants. Thread-safe.
 */
final class PlannedStep {
  /**
   * What a step needs to know of its round.
   *
   * @param noiseDeviation of each value of the update
   * @param remainingRounds that can follow this one
   */
  record RoundFacts(double noiseDeviation, long remainingRounds) {}

  /** A tensor's indices in the model. */
  private record Range(int start, int end) {
    /**
     * Returns the part within {@code count} values from {@code origin}, moved to {@code offset}.
     */
    Range intersect(int origin, int count, int offset) {
      return new Range(
          offset + Math.clamp((long) start - origin, 0, count),
          offset + Math.clamp((long) end - origin, 0, count));
    }
  }

  /** {@code roundCount} includes this round, and is 0 outside the tensor's phases. */
  private record Statistic(Range range, long roundCount) {}

  private record RateFactor(Range range, float factor) {}

  private static final int MOMENT_SIZE = DeltaCode.BLOCK_LENGTH * Short.BYTES;
  private static final double DEFAULT_MOMENTUM = 0.9;
  private static final double DEFAULT_ADAM_MOMENTUM = 0.6;

  /** A smaller weight would be lost in the rounding to BF16. */
  private static final double MIN_SQUARE_WEIGHT = 0.02;

  /** Under a fixed budget, a step's signal falls with the square root of the step count. */
  private static final double ADAM_RATE_SCALE = 0.065;

  private static final double PHASE_FRACTION = 0.05;

  private final RunPlan.Method method;
  private final Progress progress;
  private final List<Statistic> statistics = new ArrayList<>();
  private final List<RateFactor> rateFactors = new ArrayList<>();
  private final boolean isTraining;
  private final float inverseNoise;
  private final float momentum;
  private final float squareWeight;
  private final float adamRate;

  private PlannedStep(RunPlan plan, TensorLayout layout, Progress progress, RoundFacts round) {
    this.progress = progress;
    method = plan.optimizer();
    inverseNoise = (float) (1 / round.noiseDeviation());
    long phase = Math.min((progress.step() - 1) / progress.phaseLength(), plan.statisticsPhases());
    int start = 0;
    for (TensorLayout.Tensor tensor : layout.tensors()) {
      var range = new Range(start, start + tensor.getValueCount());
      Double factor = plan.rateFactors().get(tensor.name());
      if (factor != null) {
        rateFactors.add(new RateFactor(range, factor.floatValue()));
      }
      List<Integer> phases = plan.statistics().get(tensor.name());
      if (phases != null) {
        boolean isActive = phases.getFirst() <= phase && phase <= phases.getLast();
        long roundCount = progress.step() - phases.getFirst() * progress.phaseLength();
        statistics.add(new Statistic(range, isActive ? roundCount : 0));
      }
      start = range.end();
    }
    isTraining = phase == plan.statisticsPhases();
    long step = Math.max(1, progress.step() - plan.statisticsPhases() * progress.phaseLength());
    double decay =
        Objects.requireNonNullElse(
            plan.momentum(),
            method == RunPlan.Method.ADAM ? DEFAULT_ADAM_MOMENTUM : DEFAULT_MOMENTUM);
    momentum = (float) decay;
    squareWeight = (float) Math.max(MIN_SQUARE_WEIGHT, 1.0 / step);
    double stepCount = (double) step + round.remainingRounds();
    double rate =
        Objects.requireNonNullElse(
            plan.learningRate(),
            ADAM_RATE_SCALE / Math.sqrt(stepCount) * (1 - (step - 1) / stepCount));
    adamRate = (float) (rate * (1 - decay) / (1 - StrictMath.pow(decay, step + 1.0)));
  }

  /** Returns the step that follows the weights {@code previous}, if they have a plan. */
  static Optional<PlannedStep> find(TensorInfo previous, RoundFacts round)
      throws InvalidTensorFileException {
    Optional<RunPlan> plan = RunPlan.find(previous);
    if (plan.isEmpty()) {
      return Optional.empty();
    }
    long phaseLength = Math.max(1, Math.round(PHASE_FRACTION * (round.remainingRounds() + 1)));
    Progress last = Progress.find(previous).orElse(new Progress(0, phaseLength, 0));
    var next = new Progress(last.step() + 1, last.phaseLength(), round.remainingRounds());
    return Optional.of(new PlannedStep(plan.get(), previous.layout(), next, round));
  }

  Progress getProgress() {
    return progress;
  }

  /** Returns the size of a block's moments, in bytes. */
  int getMomentsSize() {
    return switch (method) {
      case AVERAGING -> 0;
      case MOMENTUM -> MOMENT_SIZE;
      case ADAM -> 2 * MOMENT_SIZE;
    };
  }

  /**
   * As {@link DeltaCode#encodeBlock}, for the block that starts at {@code vectorIndex} of the
   * model. Overwrites {@code update}, and advances {@code state} to the next block.
   */
  void encodeBlock(
      DeltaCode encoder,
      int vectorIndex,
      float[] update,
      float[] weights,
      int start,
      int count,
      ByteBuffer state,
      ByteBuffer code) {
    boolean hasNewStatistics = false;
    for (Statistic statistic : statistics) {
      Range range = statistic.range().intersect(vectorIndex, count, start);
      if (range.start() < range.end() && statistic.roundCount() > 0) {
        addTotals(update, weights, range.start(), range.end(), statistic.roundCount());
        hasNewStatistics = true;
      }
      Arrays.fill(update, range.start(), range.end(), 0);
    }
    int momentsOffset = state.position() + DeltaCode.FEEDBACK_SIZE;
    if (!isTraining) {
      Arrays.fill(update, start, start + count, 0);
    } else if (method != RunPlan.Method.AVERAGING) {
      applyMoments(update, start, count, state, momentsOffset);
    }
    for (RateFactor rate : rateFactors) {
      Range range = rate.range().intersect(vectorIndex, count, start);
      for (int index = range.start(); index < range.end(); index++) {
        update[index] *= rate.factor();
      }
    }
    if (hasNewStatistics) {
      DeltaCode.encodeVerbatimBlock(update, weights, start, count, code);
    } else {
      encoder.encodeBlock(update, weights, start, count, state, code);
    }
    state.position(momentsOffset + getMomentsSize());
  }

  /** A statistic is the sum of its totals, in units of that sum's noise deviation. */
  private void addTotals(float[] update, float[] sums, int start, int end, long roundCount) {
    double previousFactor = Math.sqrt(roundCount - 1.0);
    double divisor = Math.sqrt((double) roundCount);
    for (int index = start; index < end; index++) {
      sums[index] =
          (float) ((previousFactor * sums[index] + inverseNoise * update[index]) / divisor);
    }
  }

  /** Both methods take Nesterov's look-ahead step. */
  private void applyMoments(float[] update, int start, int count, ByteBuffer state, int offset) {
    boolean isAdam = method == RunPlan.Method.ADAM;
    for (int index = 0; index < count; index++) {
      int position = offset + index * Short.BYTES;
      float value = isAdam ? inverseNoise * update[start + index] : update[start + index];
      float velocity = momentum * getBfloat16(state, position) + value;
      state.putShort(position, WeightDifference.roundToBfloat16(velocity));
      float change = momentum * velocity + value;
      if (isAdam) {
        float square = getBfloat16(state, position + MOMENT_SIZE);
        square += squareWeight * (value * value - square);
        state.putShort(position + MOMENT_SIZE, WeightDifference.roundToBfloat16(square));
        // The true second moment is at least the noise's, which replaces Adam's epsilon.
        change *= adamRate / (float) Math.sqrt(Math.max(1, square));
      }
      update[start + index] = change;
    }
  }

  private static float getBfloat16(ByteBuffer buffer, int position) {
    return Float.intBitsToFloat(buffer.getShort(position) << Short.SIZE);
  }
}
