package org.nareva.model.heldout;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RecordSchema;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The signed parameters of an evaluation. The label and the groups are in its task's records table.
 *
 * @param models the candidate, and then any baseline
 * @param recordLimit as in {@link ScoreLayout}
 * @param outcomeRate as in {@link ScoreLayout}
 * @param expectedRecordCount of all sites' held-out records, for the forecast only; 0 if unknown
 * @param includesTrainingPatients whether a model may have been trained on evaluated patients
 * @param recordsTask the id of the task whose export the sites read; null for the first task
 * @param estimator the version of the intervals; null in release 0.5.0, whose results the audit
 *     must still reproduce
 */
public record EvaluationRequest(
    List<Model> models,
    double recordLimit,
    double outcomeRate,
    long expectedRecordCount,
    boolean includesTrainingPatients,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String recordsTask,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer estimator) {
  public static final int LATEST_ESTIMATOR = 2;

  /** Of the record limit, for each further record of the average record's patient. */
  static final double LIMIT_PER_RECORD = 1.5;

  private static final int MAX_RECORD_LIMIT = 1000;

  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /**
   * One member of the {@link ModelBundle}.
   *
   * @param name for people, such as "version 3 of main"
   * @param digest from {@link ModelBundle#computeDigest}
   * @param records a built-in model's columns; null for an own model
   */
  public record Model(String name, String digest, int valueCount, @Nullable RecordSchema records) {
    public Model {
      if (name.isBlank() || digest.isBlank() || valueCount < 1) {
        throw new IllegalArgumentException("a model needs a name, a digest and a value");
      }
      if (records != null && !records.hasIndependentRows()) {
        throw new IllegalArgumentException(name + " needs records.encoding 3 or later");
      }
    }
  }

  public EvaluationRequest {
    models = List.copyOf(models);
    if (models.isEmpty() || models.size() > 2) {
      throw new IllegalArgumentException("an evaluation has 1 or 2 models, not " + models.size());
    }
    if (!(recordLimit >= 1 && recordLimit <= MAX_RECORD_LIMIT)) {
      throw new IllegalArgumentException(
          "the record limit must be 1 to %d, not %s".formatted(MAX_RECORD_LIMIT, recordLimit));
    }
    if (!(outcomeRate > 0 && outcomeRate < 1)) {
      throw new IllegalArgumentException(
          "the expected outcome rate must be above 0 and below 1, not " + outcomeRate);
    }
    if (estimator != null && estimator != LATEST_ESTIMATOR) {
      throw new IllegalArgumentException("estimator " + estimator + " needs a later release");
    }
    if (expectedRecordCount < 0) {
      throw new IllegalArgumentException(
          "the expected record count must be 0 or more, not " + expectedRecordCount);
    }
  }

  /**
   * Returns a limit that omits at most about an eighth of the records, unless a patient's scores
   * are equal. {@code patientSize} is the mean, over records, of their patient's record count.
   */
  public static double selectRecordLimit(double patientSize) {
    return Math.clamp(1 + LIMIT_PER_RECORD * (patientSize - 1), 1, MAX_RECORD_LIMIT);
  }

  /** Throws IllegalArgumentException if {@code parameters} are invalid. */
  public static EvaluationRequest parse(JsonNode parameters) {
    try {
      return JSON.treeToValue(parameters, EvaluationRequest.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }

  public JsonNode toJson() {
    return JSON.valueToTree(this);
  }

  public boolean hasOwnModel() {
    return models.stream().anyMatch(model -> model.records() == null);
  }

  /** Returns the length of the bundle. */
  public int countValues() {
    return models.stream().mapToInt(Model::valueCount).sum();
  }
}
