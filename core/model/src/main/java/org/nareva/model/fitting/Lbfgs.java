package org.nareva.model.fitting;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nareva.model.fitting.LogisticObjective.Point;

/**
 * Preconditioned limited-memory BFGS with backtracking (Nocedal and Wright, algorithm 7.4). Each
 * step uses all records, so the result does not depend on their order.
 */
public final class Lbfgs {
  private static final int HISTORY_LENGTH = 8;
  private static final double MAX_WEIGHT_CHANGE = 1;
  private static final double LOSS_TOLERANCE = 1e-7;

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the arrays are not modified.
  private record Correction(double[] step, double[] gradientChange, double curvature) {}

  private Lbfgs() {}

  /**
   * Returns the update after at most {@code passCount} passes over the records. The last step is
   * taken without evaluating it, so one pass gives one preconditioned step of {@code firstRate}.
   */
  public static float[] minimize(LogisticObjective objective, double firstRate, int passCount)
      throws IOException {
    return objective.expandUpdate(
        minimizeFrom(objective.evaluateBase(), objective, firstRate, passCount));
  }

  /** As {@link #minimize}, after the first pass has given {@code base}. Returns slots. */
  public static double[] minimizeFrom(
      Point base, LogisticObjective objective, double firstRate, int passCount) throws IOException {
    List<Correction> history = new ArrayList<>();
    Point current = base;
    double[] update = new double[current.gradient().length];
    double[] step = computeStep(current, history, firstRate);
    for (int pass = 1; pass < passCount && !objective.isBudgetExhausted(); pass++) {
      if (-computeDotProduct(current.gradient(), step) < LOSS_TOLERANCE) {
        break;
      }
      double[] candidate = update.clone();
      addScaled(candidate, 1, step);
      Point next = objective.evaluateUpdate(candidate);
      if (next.recordCount() < current.recordCount()) {
        break; // The time budget ended this pass, so the two losses are not comparable.
      }
      if (!(next.loss() < current.loss())) {
        scaleVector(step, 0.25);
        continue;
      }
      double[] gradientChange = next.gradient().clone();
      addScaled(gradientChange, -1, current.gradient());
      // Positive, because the objective is strongly convex.
      double curvature = computeDotProduct(step, gradientChange);
      if (history.size() == HISTORY_LENGTH) {
        history.removeFirst();
      }
      history.add(new Correction(step, gradientChange, curvature));
      update = candidate;
      current = next;
      step = computeStep(current, history, firstRate);
    }
    addScaled(update, 1, step);
    return update;
  }

  private static double[] computeStep(Point point, List<Correction> history, double firstRate) {
    double[] step = point.gradient().clone();
    double[] coefficients = new double[history.size()];
    for (int i = history.size() - 1; i >= 0; i--) {
      Correction correction = history.get(i);
      coefficients[i] = computeDotProduct(correction.step(), step) / correction.curvature();
      addScaled(step, -coefficients[i], correction.gradientChange());
    }
    point.applyPreconditioner(step);
    scaleVector(step, history.isEmpty() ? firstRate : estimateRate(point, history.getLast()));
    for (int i = 0; i < history.size(); i++) {
      Correction correction = history.get(i);
      double projection =
          computeDotProduct(correction.gradientChange(), step) / correction.curvature();
      addScaled(step, coefficients[i] - projection, correction.step());
    }
    // Where predictions saturate, the curvature is near 0 and a Newton step is unbounded.
    double largestChange = MAX_WEIGHT_CHANGE;
    for (double change : step) {
      largestChange = Math.max(largestChange, Math.abs(change));
    }
    scaleVector(step, -MAX_WEIGHT_CHANGE / largestChange);
    return step;
  }

  private static double estimateRate(Point point, Correction latest) {
    double[] preconditioned = latest.gradientChange().clone();
    point.applyPreconditioner(preconditioned);
    return latest.curvature() / computeDotProduct(latest.gradientChange(), preconditioned);
  }

  private static double computeDotProduct(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }

  private static void addScaled(double[] target, double factor, double[] source) {
    for (int i = 0; i < target.length; i++) {
      target[i] += factor * source[i];
    }
  }

  private static void scaleVector(double[] vector, double factor) {
    for (int i = 0; i < vector.length; i++) {
      vector[i] *= factor;
    }
  }
}
