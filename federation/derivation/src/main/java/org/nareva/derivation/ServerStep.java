package org.nareva.derivation;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Segment;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.hospital.CalibratedOptimizer;
import org.nareva.model.hospital.CalibratedOptimizer.Turnout;
import org.nareva.model.hospital.HospitalOptimizer;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.model.nesterov.NesterovOptimizer;
import org.nareva.model.patient.NewtonOptimizer;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.privacy.SumRange;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;

/**
 * The step from one version's model to the next. Every input is published, so an auditor obtains
 * the same bytes as the national tier. Under the hospital unit, the previous optimizer state
 * selects the optimizer, so a run keeps the one that it started with.
 */
public final class ServerStep {
  private static final double FAILURE_DEVIATIONS = 3;
  private static final double MIN_TRAINED_FRACTION = 1e-6;

  private final @Nullable AnalysisStep analysis;
  private final Settings settings;
  private final IntSource aggregate;
  private final double rosterWeight;
  private final Turnout listedTurnout;
  private final int mechanism;
  private final Calibration calibration;
  private final int siteCount;

  private ServerStep(
      @Nullable AnalysisStep analysis,
      Settings settings,
      int mechanism,
      double rosterWeight,
      Calibration calibration,
      IntSource aggregate,
      int siteCount,
      Turnout listedTurnout) {
    this.analysis = analysis;
    this.settings = settings;
    this.mechanism = mechanism;
    this.rosterWeight = rosterWeight;
    this.calibration = calibration;
    this.aggregate = aggregate;
    this.siteCount = siteCount;
    this.listedTurnout = listedTurnout;
  }

  /**
   * {@code aggregate} is the sum of the releases of {@code headers}. It is not copied or modified.
   */
  public static ServerStep create(
      Roster roster, RoundSpec spec, IntSource aggregate, List<Header> headers) {
    // Sorted, so that the rounding does not depend on the order of the headers.
    double listedWeight =
        headers.stream()
            .mapToDouble(header -> roster.findMember(header.getSiteId()).orElseThrow().weight())
            .sorted()
            .reduce(0, Double::sum);
    Settings settings = spec.getRoster().getSettings();
    return new ServerStep(
        spec.getRoster().findAnalysis().map(found -> new AnalysisStep(spec, found)).orElse(null),
        settings,
        spec.getMessage().getMechanism(),
        roster.getTotalWeight(),
        spec.getCalibration(),
        aggregate,
        headers.size(),
        new Turnout(listedWeight, countRemainingRounds(settings, spec, headers)));
  }

  /** Creates a step without a manifest, as if every site had weight 1. */
  public static ServerStep createUnweighted(
      Settings settings,
      Calibration calibration,
      int[] aggregate,
      int siteCount,
      long remainingRounds) {
    return createWeighted(
        settings,
        calibration,
        aggregate,
        siteCount,
        siteCount,
        calibration.rosterSize(),
        remainingRounds);
  }

  /**
   * Creates a step without a manifest. The weights are the totals of the listed sites and of all.
   */
  public static ServerStep createWeighted(
      Settings settings,
      Calibration calibration,
      int[] aggregate,
      int siteCount,
      double listedWeight,
      double rosterWeight,
      long remainingRounds) {
    return new ServerStep(
        /* analysis= */ null,
        settings,
        RoundSpec.selectMechanism(settings),
        rosterWeight,
        calibration,
        IntSource.wrap(aggregate),
        siteCount,
        new Turnout(listedWeight, remainingRounds));
  }

  /**
   * Returns whether a step of {@code mechanism} from {@code previousState} is {@link #applyDelta}
   * in the task that {@code task} selects.
   */
  public static boolean producesDelta(Roster task, int mechanism, TensorInfo previousState) {
    return !task.getTaskKind().isOneRound()
        && trainsByDelta(task.getSettings(), mechanism, previousState);
  }

  private static boolean trainsByDelta(Settings settings, int mechanism, TensorInfo previousState) {
    return mechanism >= RoundSpec.PATIENT_MECHANISM
        && SuppliedModel.usesDeltas(settings)
        && DeltaOptimizer.acceptsState(previousState);
  }

  public boolean producesDelta(TensorInfo previousState) {
    return analysis == null && trainsByDelta(settings, mechanism, previousState);
  }

  /**
   * Writes the files of {@code nextPaths} and {@code deltaFile} in bounded memory. Returns a record
   * that has only their hashes and its risk_calibration.
   */
  public Version applyDelta(
      Version previous,
      ModelPaths previousPaths,
      ModelDescription description,
      ModelPaths nextPaths,
      Path deltaFile)
      throws IOException {
    return DeltaOptimizer.applyStep(
        previous,
        previousPaths,
        Math.min(settings.dimension(), aggregate.getLength()), // Less only in a warm-up.
        this::openUpdate,
        new PlannedStep.RoundFacts(
            getUpdateScale() * calibration.getStandardDeviation(siteCount),
            listedTurnout.remainingRounds()),
        description,
        nextPaths,
        deltaFile);
  }

  /**
   * Returns the server rate times the mean update, for one thread to read {@code segment} by chunk.
   */
  private FloatSource openUpdate(Segment segment) throws IOException {
    float scale = getUpdateScale();
    if (calibration.sumRange() == SumRange.ROTATED) {
      return new RotatedTotal(aggregate).restoreSegment(segment, scale);
    }
    int[] sums = new int[Segment.CHUNK_LENGTH];
    return new FloatSource() {
      @Override
      public int getLength() {
        return settings.dimension();
      }

      @Override
      public void read(int start, float[] target, int offset, int count) throws IOException {
        aggregate.read(start, sums, 0, count);
        for (int index = 0; index < count; index++) {
          target[offset + index] = scale * sums[index];
        }
      }
    };
  }

  /** Writes the next state of a supplied model's run in formats 2 to 4, which had no deltas. */
  public void writeUnthresholdedState(OutputStream output, Path previousState) throws IOException {
    try (TensorFile previous = TensorFile.open(previousState)) {
      new ServerOptimizer(settings.serverRate())
          .writeNextState(
              output,
              previous,
              aggregate,
              getUnit(),
              rosterWeight,
              calibration.getStandardDeviation(siteCount));
    }
  }

  private float getUpdateScale() {
    return (float) (settings.serverRate() * getUnit() / rosterWeight);
  }

  private double getUnit() {
    return settings.clipNorm() * calibration.getUnit();
  }

  /** Returns the weights and the optimizer state that follow {@code previousState}, on the heap. */
  public Checkpoint apply(Path previousState) throws IOException {
    return analysis == null
        ? apply(Safetensors.readFloats(previousState))
        : applyAnalysis(analysis);
  }

  /** As {@link #apply(Path)}. Overwrites the values of {@code previousState}. */
  public Checkpoint apply(FloatTensors previousState) throws IOException {
    return analysis == null ? applyTraining(previousState, readTotal()) : applyAnalysis(analysis);
  }

  private RotatedTotal.ScaledValues readTotal() throws IOException {
    return calibration.sumRange() == SumRange.ROTATED
        ? new RotatedTotal(aggregate).restoreAll()
        : new RotatedTotal.ScaledValues(aggregate.toArray(), 1);
  }

  /** A result depends on no earlier state. */
  private Checkpoint applyAnalysis(AnalysisStep step) throws IOException {
    RotatedTotal.ScaledValues total = readTotal();
    boolean hasFailedSites =
        settings.unit() == PrivacyUnit.HOSPITAL
            && estimateTrainedFraction(calibration, total.values(), siteCount) < 1;
    return step.createResult(total, siteCount, hasFailedSites);
  }

  private Checkpoint applyTraining(FloatTensors previousState, RotatedTotal.ScaledValues total)
      throws IOException {
    int[] sums = total.values();
    var step =
        new ServerOptimizer.Step(
            sums,
            settings.dimension(),
            getUnit() * total.factor(),
            rosterWeight,
            calibration.getStandardDeviation(siteCount) / total.factor());
    var turnout =
        new Turnout(
            listedTurnout.listedWeight() * estimateTrainedFraction(calibration, sums, siteCount),
            listedTurnout.remainingRounds());
    if (settings.optimizer() == Optimizer.NEWTON && mechanism >= RoundSpec.PATIENT_MECHANISM) {
      return NewtonOptimizer.applyStep(
          previousState,
          sums,
          calibration.getUnit() * total.factor(),
          calibration,
          siteCount,
          turnout.remainingRounds(),
          settings.records());
    }
    if (settings.optimizer() == Optimizer.NEWTON) {
      return NesterovOptimizer.applyStep(
          previousState,
          step.aggregate(),
          calibration,
          siteCount,
          turnout.remainingRounds(),
          settings.records(),
          mechanism);
    }
    if (HospitalOptimizer.ownsState(previousState)) {
      return settings.createHospitalOptimizer().applyStep(previousState, step, turnout);
    }
    if (!CalibratedOptimizer.ownsState(previousState)) {
      return new ServerOptimizer(settings.serverRate()).applyStep(previousState, step);
    }
    Checkpoint next =
        new CalibratedOptimizer(
                settings.dimension(),
                settings.serverRate(),
                settings.clipNorm(),
                settings.budget().plannedRounds(),
                settings.records())
            .applyStep(previousState, step, turnout);
    return mechanism == RoundSpec.FORMAT_2_MECHANISM
        ? RiskCalibration.applyMechanism2Label(next)
        : next;
  }

  /**
   * Returns a lower bound if the failure count is significant, and otherwise 1. A failed site's
   * zero must not count as evidence that the intercept is right.
   */
  private static double estimateTrainedFraction(
      Calibration calibration, int[] aggregate, int siteCount) {
    if (aggregate.length <= calibration.dimension()) {
      return 1; // Format 1 has no failure coordinate.
    }
    double failureCount = Release.estimateFailureCount(aggregate, calibration);
    double margin =
        FAILURE_DEVIATIONS * calibration.getStandardDeviation(siteCount) * calibration.getUnit();
    return failureCount <= margin
        ? 1
        : Math.max(MIN_TRAINED_FRACTION, 1 - (failureCount + margin) / siteCount);
  }

  /**
   * Returns how many more rounds a floor of the listed sites can pay for, within max_rounds. Their
   * totals include rounds that were refused after the release.
   */
  static long countRemainingRounds(Settings settings, RoundSpec spec, List<Header> headers) {
    long roundCount = countAffordableRounds(settings, spec, headers, spec.getCalibration().floor());
    int mechanism = spec.getMessage().getMechanism();
    if (roundCount > 0
        || mechanism < RoundSpec.EVALUATION_MECHANISM
        || mechanism == RoundSpec.HOSPITAL_MECHANISM) {
      return roundCount;
    }
    // Sites that missed rounds continue under a lower floor, so the final model is a later one.
    int minFloor = Calibration.computeFloor(settings.minSites(), settings.floorFraction(), 0);
    return countAffordableRounds(settings, spec, headers, minFloor);
  }

  private static long countAffordableRounds(
      Settings settings, RoundSpec spec, List<Header> headers, int floor) {
    long totalSpent =
        headers.stream().mapToLong(Header::getTotalSpent).sorted().limit(floor).max().orElseThrow();
    long taskSpent =
        headers.stream()
            .mapToLong(SiteHeader::getTaskSpent)
            .sorted()
            .limit(floor)
            .max()
            .orElseThrow();
    Budget budget = settings.budget();
    long affordableRounds =
        Math.min(budget.getCap() - totalSpent, budget.getTaskCap() - taskSpent) / spec.getCost();
    long maxRounds = settings.schedule().maxRounds();
    return Math.max(
        0,
        maxRounds == 0
            ? affordableRounds
            : Math.min(affordableRounds, maxRounds - spec.getTaskRound()));
  }
}
