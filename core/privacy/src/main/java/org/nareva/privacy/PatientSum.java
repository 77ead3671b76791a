package org.nareva.privacy;

import java.util.Arrays;

/**
 * Clips one vector for each patient to norm 1, and adds them up. This class enforces the patient
 * unit's sensitivity, whatever values it is given, provided that they depend on that patient's rows
 * and public values only. docs/design/patient-unit-proof.md bounds its floating-point error.
 *
 * <p>A patient's vector is a sparse part minus a multiple of a public center, so its cost does not
 * grow with the center's length. Both parts are summed in integers, so the order of the patients
 * and the numbering of the slots do not affect the result. Not thread-safe.
 */
public final class PatientSum {
  /** Keeps the integer sums within 63 bits, and their conversion's error within the proof's. */
  public static final int MAX_PATIENT_COUNT = 1 << 23;

  /** Bounds the cancellation between the two parts of a vector. */
  private static final double MAX_CENTER_COEFFICIENT = 32;

  private static final double FIXED_POINT_SCALE = 0x1p32;

  private final int[] indices;

  /** By slot. Its norm is 1, or else it and {@link #centerNorm} are zero. */
  private final double[] unitCenter;

  private final double centerNorm;
  private final long[] sums;
  private long coefficientSum;
  private int patientCount;

  // The current patient's vector. positionsBySlot is 1 plus an index into the other two arrays.
  private final int[] positionsBySlot;
  private int[] slots = new int[64];
  private double[] values = new double[64];
  private int valueCount;
  private double coefficient;

  /**
   * @param slotIndices the distinct coordinates that {@link #addValue} addresses by position
   * @param centerIndices ascending coordinates of the public vector {@code center}
   */
  public PatientSum(int[] slotIndices, int[] centerIndices, double[] center) {
    double norm = Math.sqrt(SumBounds.sumSquares(center, 0, center.length));
    centerNorm = norm > 0x1p-100 && norm < 0x1p100 ? norm : 0;
    int[] centerSlots = new int[center.length];
    Arrays.fill(centerSlots, -1);
    for (int slot = 0; slot < slotIndices.length; slot++) {
      int position = Arrays.binarySearch(centerIndices, slotIndices[slot]);
      if (position >= 0) {
        centerSlots[position] = slot;
      }
    }
    int slotCount = slotIndices.length;
    indices =
        Arrays.copyOf(
            slotIndices,
            slotCount + (int) Arrays.stream(centerSlots).filter(slot -> slot < 0).count());
    unitCenter = new double[indices.length];
    for (int position = 0; position < center.length; position++) {
      int slot = centerSlots[position] < 0 ? slotCount++ : centerSlots[position];
      indices[slot] = centerIndices[position];
      unitCenter[slot] = centerNorm == 0 ? 0 : center[position] / centerNorm;
    }
    sums = new long[indices.length];
    positionsBySlot = new int[slotIndices.length];
  }

  /** Adds {@code value} to the current patient's vector. */
  public void addValue(int slot, double value) {
    if (positionsBySlot[slot] > 0) {
      values[positionsBySlot[slot] - 1] += value;
      return;
    }
    if (valueCount == slots.length) {
      slots = Arrays.copyOf(slots, 2 * valueCount);
      values = Arrays.copyOf(values, 2 * valueCount);
    }
    slots[valueCount] = slot;
    values[valueCount] = value;
    positionsBySlot[slot] = ++valueCount;
  }

  /** Subtracts {@code factor} times the center from the current patient's vector. */
  public void subtractCenter(double factor) {
    coefficient += factor * centerNorm;
  }

  /**
   * Scales the current vector to at most {@code maxNorm}, and returns a bound on its new norm. One
   * that is not finite becomes zero.
   */
  public double clipPatient(double maxNorm) {
    double norm = computeNorm();
    if (!Double.isFinite(norm)) {
      clearPatient();
      return 0;
    }
    if (norm > maxNorm) {
      scalePatient(maxNorm / norm);
    }
    return Math.min(norm, maxNorm);
  }

  /** Scales the current vector, unless it is zero, to {@code norm}. */
  public void normalizePatient(double norm) {
    double currentNorm = computeNorm();
    if (currentNorm > 0) {
      scalePatient(norm / currentNorm);
    }
  }

  private void scalePatient(double factor) {
    coefficient *= factor;
    for (int position = 0; position < valueCount; position++) {
      values[position] *= factor;
    }
  }

  private double computeNorm() {
    double squaredNorm = 0;
    double coveredFraction = 0;
    for (int position = 0; position < valueCount; position++) {
      double center = unitCenter[slots[position]];
      double value = values[position] - coefficient * center;
      squaredNorm += value * value;
      coveredFraction += center * center;
    }
    squaredNorm += coefficient * coefficient * Math.max(0, 1 - coveredFraction);
    return Math.max(Math.sqrt(squaredNorm), Math.abs(coefficient) / MAX_CENTER_COEFFICIENT);
  }

  /** Clips the current vector to norm 1, adds it to the sum, and starts the next patient. */
  public void commitPatient() {
    if (++patientCount > MAX_PATIENT_COUNT) {
      throw new IllegalStateException("a site can have at most " + MAX_PATIENT_COUNT + " patients");
    }
    clipPatient(1);
    for (int position = 0; position < valueCount; position++) {
      sums[slots[position]] += (long) (values[position] * FIXED_POINT_SCALE);
    }
    coefficientSum += (long) (coefficient * FIXED_POINT_SCALE);
    clearPatient();
  }

  /** Returns the sum of the committed patients. */
  public SiteSum computeTotal() {
    double[] total = new double[indices.length];
    for (int slot = 0; slot < total.length; slot++) {
      total[slot] = (sums[slot] - coefficientSum * unitCenter[slot]) / FIXED_POINT_SCALE;
    }
    return new SiteSum(indices, total);
  }

  private void clearPatient() {
    for (int position = 0; position < valueCount; position++) {
      positionsBySlot[slots[position]] = 0;
    }
    valueCount = 0;
    coefficient = 0;
  }
}
