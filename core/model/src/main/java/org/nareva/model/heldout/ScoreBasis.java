package org.nareva.model.heldout;

import java.util.Arrays;

/**
 * Encodes a histogram of log-odds in the odd harmonics of a Fourier basis, with the squared weight
 * 1/k for harmonic k. A bin's vector has norm 1. A cumulative sum then has about the noise of two
 * plain bins, however the scores are distributed. See journal/models/evaluation-on-request.md.
 */
final class ScoreBasis {
  /** Of the bins, and of the coordinates. */
  static final int LENGTH = 256;

  static final double MAX_LOGIT = 30;

  // The bins are uniform in atan((logit - CENTER) / SCALE), so the narrowest has a width of 0.05.
  private static final double CENTER = -2;
  private static final double SCALE = 4;

  /** By bin and coordinate. */
  private static final double[][] ENCODER = new double[LENGTH][LENGTH];

  private static final double[][] DECODER = new double[LENGTH][LENGTH];
  private static final double[] LOGITS = new double[LENGTH];

  static {
    double weightSum = 0;
    for (int harmonic = 1; harmonic < LENGTH; harmonic += 2) {
      weightSum += 1.0 / harmonic;
    }
    for (int bin = 0; bin < LENGTH; bin++) {
      double angle = Math.PI * ((bin + 0.5) / LENGTH - 0.5);
      LOGITS[bin] = Math.clamp(CENTER + SCALE * StrictMath.tan(angle), -MAX_LOGIT, MAX_LOGIT);
      for (int coordinate = 0; coordinate < LENGTH; coordinate++) {
        int harmonic = coordinate | 1;
        double phase = harmonic * angle;
        double wave = coordinate == harmonic ? StrictMath.sin(phase) : StrictMath.cos(phase);
        double weight = 1 / Math.sqrt(harmonic * weightSum);
        ENCODER[bin][coordinate] = wave * weight;
        DECODER[bin][coordinate] = wave / weight * 2 / LENGTH;
      }
    }
  }

  private ScoreBasis() {}

  static double getLogit(int bin) {
    return LOGITS[bin];
  }

  /** Returns the fractional bin index of {@code logit}, which is not NaN. */
  static double locateLogit(double logit) {
    double angle = StrictMath.atan((Math.clamp(logit, -MAX_LOGIT, MAX_LOGIT) - CENTER) / SCALE);
    return (angle / Math.PI + 0.5) * LENGTH - 0.5;
  }

  /** Divides {@code weight} between the two bins around {@code position}, which keeps its mean. */
  static void addRecord(double position, double weight, double[] target, int start) {
    int bin = (int) position;
    double upperWeight = weight * (position - bin);
    double lowerWeight = weight - upperWeight;
    double[] lower = ENCODER[bin];
    double[] upper = ENCODER[bin + 1];
    for (int coordinate = 0; coordinate < LENGTH; coordinate++) {
      target[start + coordinate] +=
          lowerWeight * lower[coordinate] + upperWeight * upper[coordinate];
    }
  }

  static double[] decodeBins(double[] coordinates) {
    return Arrays.stream(DECODER).mapToDouble(row -> computeDot(row, coordinates)).toArray();
  }

  /** Returns the weights of the coordinates whose sum equals the bins' under {@code binWeights}. */
  static double[] convertWeights(double[] binWeights) {
    double[] weights = new double[LENGTH];
    for (int bin = 0; bin < LENGTH; bin++) {
      for (int coordinate = 0; coordinate < LENGTH; coordinate++) {
        weights[coordinate] += binWeights[bin] * DECODER[bin][coordinate];
      }
    }
    return weights;
  }

  /** Unlike a stream's sum, this has a specified order. */
  static double sumBins(double[] histogram) {
    double sum = 0;
    for (double count : histogram) {
      sum += count;
    }
    return sum;
  }

  static double computeDot(double[] left, double[] right) {
    double sum = 0;
    for (int index = 0; index < left.length; index++) {
      sum += left[index] * right[index];
    }
    return sum;
  }
}
