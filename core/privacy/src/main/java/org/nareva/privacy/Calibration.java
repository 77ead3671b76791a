package org.nareva.privacy;

import java.math.BigInteger;
import java.util.Optional;
import org.nareva.masking.Modulus;
import org.nareva.masking.ModulusSwitch;
import org.nareva.masking.Ring;

/**
 * The privacy parameters of one round. Every instance has a floor and a sigma of at least 8, a
 * quantization step that docs/design/quantization.md admits, and a modulus at which the sum of the
 * whole roster's releases does not wrap.
 *
 * @param dimension values in an update, without padding
 * @param rosterSize sites in the roster, the most that a sum can hold
 * @param floor the fewest contributions that may be unmasked
 * @param sigma the scale of each site's discrete Gaussian noise, in grid units
 * @param quantizationStep K, the number of grid units in one unit of a release
 * @param modulus the prime q
 * @param uploadBits the bit width of a value in a site's payload; that of q means no switching
 * @param sumRange has no effect under the hospital unit
 * @param sizes of the roster's sites, which only {@link SumRange#ROTATED} uses
 */
public record Calibration(
    int dimension,
    int rosterSize,
    int floor,
    int sigma,
    int quantizationStep,
    int modulus,
    int uploadBits,
    Query query,
    SumRange sumRange,
    SizeClasses sizes) {
  public static final int MIN_FLOOR = 8;
  public static final int MIN_SIGMA = 8;

  private static final int MIN_GRID = 4096;
  private static final int TAIL_DEVIATIONS = 12;

  /** The largest factor by which modulus switching may raise the deviation of a total. */
  private static final double MAX_DEVIATION_FACTOR = 1.022;

  /** Absorbs the binary rounding of fractions: 0.07 * 100 evaluates to more than 7. */
  private static final double FRACTION_TOLERANCE = 1e-9;

  public Calibration {
    checkSizes(dimension, rosterSize, floor);
    if (sizes.siteCount() != rosterSize) {
      throw new IllegalArgumentException(
          "sizes must have rosterSize %d sites, got %d".formatted(rosterSize, sizes.siteCount()));
    }
    if (sigma < MIN_SIGMA || sigma > DiscreteGaussian.MAX_SIGMA) {
      throw new IllegalArgumentException(
          "sigma must be in [%d, %d], got %d"
              .formatted(MIN_SIGMA, DiscreteGaussian.MAX_SIGMA, sigma));
    }
    int maxStep = Quantizer.computeMaxStep(sigma);
    if (quantizationStep % 2 != 1 || quantizationStep > maxStep) {
      throw new IllegalArgumentException(
          "quantizationStep must be odd and in [1, %d] for sigma %d, got %d"
              .formatted(maxStep, sigma, quantizationStep));
    }
    long totalRange = computeSumRange(query, sumRange, dimension, sizes, sigma, quantizationStep);
    if (Modulus.of(modulus).getValue() <= totalRange) {
      throw new IllegalArgumentException("modulus must exceed " + totalRange + ", got " + modulus);
    }
    if (sumRange == SumRange.ROTATED
        && new RotatedRange(
                    dimension,
                    sizes,
                    quantizationStep,
                    computeNoiseBound(rosterSize, sigma, quantizationStep))
                .computeGrid(modulus)
            < 1) {
      throw new IllegalArgumentException(
          "no modulus below 2^31 holds the sums of %d sites at dimension %d; lower max_patients or epsilon"
              .formatted(rosterSize, dimension));
    }
    int minUploadBits = findMinUploadBits(sigma, quantizationStep, modulus);
    int maxUploadBits = Modulus.of(modulus).getBitWidth();
    if (uploadBits != minUploadBits && uploadBits != maxUploadBits) {
      throw new IllegalArgumentException(
          "uploadBits must be %d or %d, got %d"
              .formatted(minUploadBits, maxUploadBits, uploadBits));
    }
    if (computeCost(query, dimension, floor, sigma).bitLength() >= Long.SIZE) {
      throw new IllegalArgumentException(
          "cost overflows 63 bits for dimension " + dimension + " and sigma " + sigma);
    }
  }

  /** Creates parameters of the hospital unit. */
  public Calibration(
      int dimension,
      int rosterSize,
      int floor,
      int sigma,
      int quantizationStep,
      int modulus,
      int uploadBits) {
    this(
        dimension,
        rosterSize,
        floor,
        sigma,
        quantizationStep,
        modulus,
        uploadBits,
        Query.UPDATE,
        SumRange.NARROW,
        SizeClasses.createUndeclared(rosterSize));
  }

  /** Computes the parameters of the hospital unit. */
  public static Calibration compute(int dimension, int rosterSize, int floor, long allowance) {
    return compute(Query.UPDATE, dimension, rosterSize, floor, allowance);
  }

  /** Computes the parameters of a roster without wide_sums. */
  public static Calibration compute(
      Query query, int dimension, int rosterSize, int floor, long allowance) {
    return compute(query, SumRange.NARROW, dimension, rosterSize, floor, allowance);
  }

  /** Computes the parameters of a roster that declares no size classes. */
  public static Calibration compute(
      Query query, SumRange sumRange, int dimension, int rosterSize, int floor, long allowance) {
    return compute(
        query, sumRange, dimension, SizeClasses.createUndeclared(rosterSize), floor, allowance);
  }

  /**
   * Returns the smallest sigma whose cost is within {@code allowance}, the smallest modulus that
   * any admissible step allows, and the smallest step and upload width for that modulus. Throws
   * IllegalArgumentException if sigma would exceed 2^26, or the modulus 2^31.
   */
  public static Calibration compute(
      Query query, SumRange sumRange, int dimension, SizeClasses sizes, int floor, long allowance) {
    int rosterSize = sizes.siteCount();
    checkSizes(dimension, rosterSize, floor);
    if (allowance < 1) {
      throw new IllegalArgumentException("allowance must be at least 1, got " + allowance);
    }
    BigInteger minVariance =
        divideRoundingUp(computeCost(query, dimension, floor, 1), BigInteger.valueOf(allowance));
    long minSigma =
        Math.max(
            computeCeilingSqrt(minVariance).longValueExact(),
            sumRange == SumRange.ROTATED
                ? 0
                : PatientParameters.computeMinSigma(query, dimension, rosterSize));
    if (minSigma > DiscreteGaussian.MAX_SIGMA) {
      throw new IllegalArgumentException(
          "sigma %d at floor %d exceeds the limit of 2^26;".formatted(minSigma, floor)
              + " raise epsilon or min_sites, or plan fewer rounds");
    }
    int sigma = Math.max(MIN_SIGMA, (int) minSigma);
    long minSumRange =
        computeSumRange(query, sumRange, dimension, sizes, sigma, Quantizer.computeMaxStep(sigma));
    int modulus =
        Modulus.findSmallestAbove(minSumRange)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no modulus below 2^31 holds the sum of %d sites at dimension %d and sigma %d"
                            .formatted(rosterSize, dimension, sigma)));
    int step =
        query.hasPatientUnit()
            ? Quantizer.computeMaxStep(sigma)
            : findMinStep(dimension, rosterSize, sigma, modulus);
    return new Calibration(
        dimension,
        rosterSize,
        floor,
        sigma,
        step,
        modulus,
        findMinUploadBits(sigma, step, modulus),
        query,
        sumRange,
        sizes);
  }

  /** Returns these parameters for payloads at the modulus's full width. */
  public Calibration withoutModulusSwitch() {
    return new Calibration(
        dimension,
        rosterSize,
        floor,
        sigma,
        quantizationStep,
        modulus,
        Modulus.of(modulus).getBitWidth(),
        query,
        sumRange,
        sizes);
  }

  /** Returns {@code max(8, minSites, ceil(floorFraction * checkedIn))}. */
  public static int computeFloor(int minSites, double floorFraction, int checkedIn) {
    if (!(floorFraction >= 0 && floorFraction <= 1) || checkedIn < 0) {
      throw new IllegalArgumentException(
          "floorFraction must be in [0, 1] and checkedIn non-negative, got %s and %d"
              .formatted(floorFraction, checkedIn));
    }
    int proportionalFloor = (int) Math.ceil(floorFraction * checkedIn - FRACTION_TOLERANCE);
    return Math.max(Math.max(MIN_FLOOR, minSites), proportionalFloor);
  }

  /** Returns G, the clip norm in grid units. */
  public int getGrid() {
    return query.hasPatientUnit() ? PatientParameters.computeGrid(this) : computeGrid(dimension);
  }

  /** Returns the size of one unit of a release, as a fraction of the clip norm. */
  public double getUnit() {
    return (double) quantizationStep / getGrid();
  }

  /**
   * Returns the standard deviation of each value in a sum of {@code siteCount} contributions, in
   * units of a release. It includes the rounding errors of modulus switching.
   */
  public double getStandardDeviation(int siteCount) {
    double deviation = new Quantizer(quantizationStep).computeStandardDeviation(sigma);
    double errorVariance = findModulusSwitch().map(ModulusSwitch::getErrorVariance).orElse(0.0);
    // In IEEE 754 sqrt(x * x) == x, so format 1, with errorVariance 0, replays bit for bit.
    return Math.sqrt(deviation * deviation + errorVariance) * Math.sqrt(siteCount);
  }

  /**
   * Returns B, in grid units: the sensitivity under the patient unit, and otherwise half of it,
   * which is the largest L2 norm of a rounded update.
   */
  public double getBound() {
    return query.hasPatientUnit()
        ? PatientParameters.computeSensitivity(dimension)
        : computeBound(dimension);
  }

  /**
   * Returns b of a stored round: the whole roster's sum does not wrap if each site's values, before
   * noise, are within this many units of a release.
   */
  public int getValueLimit() {
    return (modulus / 2 - (int) Math.ceil(computeNoiseBound(rosterSize, sigma, quantizationStep)))
        / rosterSize;
  }

  /** Returns h, the number of listed sites whose noise the guarantee relies on. */
  public int getHonestCount() {
    return computeHonestCount(floor);
  }

  /** Returns {@code sensitivity^2 / (2 h sigma^2)} in units of 1e-12 rho, rounded up exactly. */
  public long getCost() {
    return computeCost(query, dimension, floor, sigma).longValueExact();
  }

  /**
   * Tests whether the padded, centered {@code aggregate} can be a sum of that many contributions.
   */
  public boolean isWithinNormBound(int[] aggregate, int siteCount) {
    double squaredNorm = 0;
    for (int value : aggregate) {
      squaredNorm += (double) value * value;
    }
    return isWithinNormBound(squaredNorm, aggregate.length, siteCount);
  }

  /** As {@link #isWithinNormBound(int[], int)}, for an aggregate of {@code length} values. */
  public boolean isWithinNormBound(double squaredNorm, int length, int siteCount) {
    if (length < Ring.getPaddedLength(dimension) || siteCount < 1) {
      throw new IllegalArgumentException(
          "expected an aggregate padded from dimension %d and a positive siteCount, got length %d and %d"
              .formatted(dimension, length, siteCount));
    }
    int maxError = findModulusSwitch().map(ModulusSwitch::getMaxError).orElse(0);
    double rootLength = Math.sqrt(length);
    double noiseNorm =
        getStandardDeviation(siteCount) * (rootLength + TAIL_DEVIATIONS) + maxError * rootLength;
    double signalNorm =
        query.hasPatientUnit()
            ? PatientParameters.computeSignalNorm(this, siteCount, rootLength)
            : siteCount * getBound() / quantizationStep;
    return Math.sqrt(squaredNorm) <= signalNorm + noiseNorm;
  }

  /** Returns {@code floor(B^2)} exactly. */
  long getMaxSquaredNorm() {
    return computeMaxSquaredNorm(dimension);
  }

  static long computeMaxSquaredNorm(int dimension) {
    long root = BigInteger.valueOf(4L * dimension).sqrt().longValueExact();
    return (computeIntegerTerm(dimension) + root) / 4;
  }

  RotatedRange createRotatedRange() {
    return new RotatedRange(
        dimension, sizes, quantizationStep, computeNoiseBound(rosterSize, sigma, quantizationStep));
  }

  private Optional<ModulusSwitch> findModulusSwitch() {
    Modulus prime = Modulus.of(modulus);
    return uploadBits == prime.getBitWidth()
        ? Optional.empty()
        : Optional.of(new ModulusSwitch(prime, uploadBits));
  }

  /** One bit below the modulus's width always qualifies, because its errors are at most 1. */
  private static int findMinUploadBits(int sigma, int step, int modulus) {
    double deviation = new Quantizer(step).computeStandardDeviation(sigma);
    double maxVariance = (MAX_DEVIATION_FACTOR * MAX_DEVIATION_FACTOR - 1) * deviation * deviation;
    Modulus prime = Modulus.of(modulus);
    int bitWidth = ModulusSwitch.MIN_BIT_WIDTH;
    while (new ModulusSwitch(prime, bitWidth).getErrorVariance() > maxVariance) {
      bitWidth++;
    }
    return bitWidth;
  }

  private static void checkSizes(int dimension, int rosterSize, int floor) {
    Ring.getPaddedLength(dimension);
    if (rosterSize < 1) {
      throw new IllegalArgumentException("rosterSize must be at least 1, got " + rosterSize);
    }
    if (floor < MIN_FLOOR) {
      throw new IllegalArgumentException("floor must be at least " + MIN_FLOOR + ", got " + floor);
    }
  }

  static int computeGrid(int dimension) {
    return Math.max(MIN_GRID, (int) Math.ceil(2 * Math.sqrt(dimension)));
  }

  /** The squared sensitivity {@code (2B)^2} is this integer plus {@code sqrt(4 dimension)}. */
  private static long computeIntegerTerm(int dimension) {
    long grid = computeGrid(dimension);
    return 4 * grid * (grid + 1) + dimension;
  }

  private static double computeBound(int dimension) {
    return Math.sqrt((double) computeIntegerTerm(dimension) + 2 * Math.sqrt(dimension)) / 2;
  }

  /** Returns h for a round with {@code floor}. */
  public static int computeHonestCount(int floor) {
    return floor - Math.ceilDiv(floor, 10);
  }

  /** Rounding the numerator up first does not change the rounded-up quotient by an integer. */
  private static BigInteger computeCost(Query query, int dimension, int floor, long sigma) {
    BigInteger units = BigInteger.valueOf(Accountant.UNITS_PER_RHO);
    BigInteger squaredSensitivity =
        query.hasPatientUnit()
            ? BigInteger.valueOf(PatientParameters.computeSensitivity(dimension))
                .pow(2)
                .multiply(units)
            : BigInteger.valueOf(computeIntegerTerm(dimension))
                .multiply(units)
                .add(computeCeilingSqrt(BigInteger.valueOf(4L * dimension).multiply(units.pow(2))));
    return divideRoundingUp(
        squaredSensitivity,
        BigInteger.valueOf(2L * computeHonestCount(floor))
            .multiply(BigInteger.valueOf(sigma).pow(2)));
  }

  /** Returns what the modulus must exceed; for updates, {@code floor(2 (M B / K + noiseBound))}. */
  private static long computeSumRange(
      Query query, SumRange sumRange, int dimension, SizeClasses sizes, int sigma, int step) {
    int rosterSize = sizes.siteCount();
    double noiseBound = computeNoiseBound(rosterSize, sigma, step);
    if (sumRange == SumRange.ROTATED) {
      return new RotatedRange(dimension, sizes, step, noiseBound).computeSumRange();
    }
    return query.hasPatientUnit()
        ? PatientParameters.computeSumRange(query, sumRange, rosterSize, noiseBound)
        : (long) (2 * (rosterSize * computeBound(dimension) / step + noiseBound));
  }

  /** Returns {@code 12 t sqrt(M)}. */
  private static double computeNoiseBound(int rosterSize, int sigma, int step) {
    return TAIL_DEVIATIONS
        * new Quantizer(step).computeStandardDeviation(sigma)
        * Math.sqrt(rosterSize);
  }

  /** Bisects the odd steps {@code 2 i + 1} for the smallest whose sum range is below modulus. */
  private static int findMinStep(int dimension, int rosterSize, int sigma, int modulus) {
    int low = 0;
    int high = Quantizer.computeMaxStep(sigma) / 2;
    while (low < high) {
      int middle = (low + high) / 2;
      if (computeSumRange(
              Query.UPDATE,
              SumRange.NARROW,
              dimension,
              SizeClasses.createUndeclared(rosterSize),
              sigma,
              2 * middle + 1)
          < modulus) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return 2 * low + 1;
  }

  private static BigInteger divideRoundingUp(BigInteger dividend, BigInteger divisor) {
    return dividend.subtract(BigInteger.ONE).divide(divisor).add(BigInteger.ONE);
  }

  private static BigInteger computeCeilingSqrt(BigInteger positiveNumber) {
    return positiveNumber.subtract(BigInteger.ONE).sqrt().add(BigInteger.ONE);
  }
}
