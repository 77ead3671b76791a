package org.nareva.model.evaluation;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
 */
public record PrivateEvaluation(long gradientRoundsSince, List<Group> groups) {
  private static final String METADATA_KEY = "evaluation";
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

  public String toJson() {
    return JSON.writeValueAsString(this);
  }

  public Map<String, String> toMetadata() {
    return Map.of(METADATA_KEY, toJson());
  }
}
