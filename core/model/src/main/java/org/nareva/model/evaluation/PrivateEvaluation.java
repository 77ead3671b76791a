package org.nareva.model.evaluation;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.SafetensorsHeader;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * A model's quality on the hospitals' held-out patients, as JSON in its metadata. The audit
 * reproduces that text bit for bit.
 *
 * @param gradientRoundsSince how many rounds have changed the weights since they were evaluated
 * @param groups all held-out records, and then each subgroup
 * @param recordLimit the most records of one patient, with one label and in one bin, that have full
 *     weight in the AUC and the calibration curve; null in mechanisms 3 to 5, whose limit is 4
 */
public record PrivateEvaluation(
    long gradientRoundsSince,
    List<Group> groups,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer recordLimit) {
  private static final String METADATA_KEY = "evaluation";
  private static final double MAX_CALIBRATION_RATIO = 1.25;
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** {@code margin} is half the width of a 95% interval, for sampling and privacy noise. */
  public record Estimate(float value, float margin) {}

  /** An estimate is null if it is too noisy to mean anything. */
  public record Group(
      String name,
      long recordCount,
      @Nullable Estimate auc,
      @Nullable Estimate brierScore,
      @Nullable Estimate meanPrediction,
      @Nullable Estimate observedRate,
      List<Bin> calibration) {}

  /** The records whose predicted probability is in [lowerBound, upperBound). */
  public record Bin(float lowerBound, float upperBound, Estimate observedRate) {}

  public PrivateEvaluation(long gradientRoundsSince, List<Group> groups) {
    this(gradientRoundsSince, groups, null);
  }

  public static Optional<PrivateEvaluation> find(Map<String, String> metadata)
      throws InvalidTensorFileException {
    try {
      return Optional.ofNullable(metadata.get(METADATA_KEY))
          .map(text -> JSON.readValue(text, PrivateEvaluation.class));
    } catch (JacksonException e) {
      throw new InvalidTensorFileException(
          "metadata %s is invalid: %s".formatted(METADATA_KEY, e.getOriginalMessage()));
    }
  }

  /** Reads only the header of {@code weightsFile}. */
  public static Optional<PrivateEvaluation> findInFile(Path weightsFile) throws IOException {
    try (InputStream input = Files.newInputStream(weightsFile)) {
      return find(SafetensorsHeader.read(input, Files.size(weightsFile)).metadata());
    }
  }

  /**
   * Describes a miscalibration of over 25% that the 95% intervals do not explain: of the mean risk,
   * or of the records in one range of predictions.
   */
  public Optional<String> findMiscalibration() {
    Group all = groups.getFirst();
    if (all.meanPrediction != null && all.observedRate != null) {
      Estimate predicted = all.meanPrediction;
      if (isOutside(
          all.observedRate,
          predicted.value - predicted.margin,
          predicted.value + predicted.margin)) {
        return Optional.of(describeMeanRisk(predicted.value, all.observedRate.value));
      }
    }
    return all.calibration.stream()
        .filter(bin -> isOutside(bin.observedRate, bin.lowerBound, bin.upperBound))
        .map(
            bin ->
                String.format(
                    Locale.ROOT,
                    "predicted risks of %.3f to %.3f have an observed rate of %.3f",
                    bin.lowerBound,
                    bin.upperBound,
                    bin.observedRate.value))
        .findFirst();
  }

  private static boolean isOutside(Estimate observed, double lowerBound, double upperBound) {
    return areFarApart(
        observed.value - observed.margin, observed.value + observed.margin, lowerBound, upperBound);
  }

  /** Returns whether one of two intervals is over 25% above the other. */
  public static boolean areFarApart(
      double firstLower, double firstUpper, double secondLower, double secondUpper) {
    return firstUpper * MAX_CALIBRATION_RATIO < secondLower
        || firstLower > secondUpper * MAX_CALIBRATION_RATIO;
  }

  public static String describeMeanRisk(float meanRisk, float observedRate) {
    return String.format(
        Locale.ROOT,
        "the mean predicted risk is %.3f, and the observed rate %.3f",
        meanRisk,
        observedRate);
  }

  public String toJson() {
    return JSON.writeValueAsString(this);
  }

  public Map<String, String> toMetadata() {
    return Map.of(METADATA_KEY, toJson());
  }
}
