package org.nareva.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.TensorInfo;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a file of the built-in model is. It is stored as JSON in the safetensors metadata. The audit
 * reproduces that text bit for bit, so a new property must be omitted when it has its default.
 *
 * @param federation informational; two federations with equal {@code records} can share a model
 * @param records the label, columns and encoding of the weights; null for synthetic records
 */
public record ModelDescription(
    @JsonProperty(value = "federation", required = true) String federation,
    @JsonProperty(value = "privacy", required = true) Privacy privacy,
    @JsonProperty("records") @Nullable RecordSchema records) {
  private static final String METADATA_KEY = "nareva.model";
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  /** How the weights depend on patient records. */
  public enum Privacy {
    /** Only through the sites' noised releases. */
    @JsonProperty("noised")
    NOISED,
    /** Zeros, or weights that an operator supplied for publication. */
    @JsonProperty("public")
    PUBLIC,
    /** Directly, or in an unknown way. The file must stay at its site. */
    @JsonProperty("unnoised")
    UNNOISED
  }

  public static boolean isAttached(TensorInfo model) {
    return model.metadata().containsKey(METADATA_KEY);
  }

  /** Returns nothing for a format-1 file, or one that another program wrote. */
  public static Optional<ModelDescription> find(TensorInfo model)
      throws InvalidTensorFileException {
    try {
      return Optional.ofNullable(model.metadata().get(METADATA_KEY))
          .map(text -> JSON.readValue(text, ModelDescription.class));
    } catch (JacksonException e) {
      throw new InvalidTensorFileException(
          "metadata %s is corrupt or from a later release: %s"
              .formatted(METADATA_KEY, e.getOriginalMessage()));
    }
  }

  /**
   * Requires that {@code model} may become a version of a federation with {@code records}: it is
   * not the output of fine-tuning, its running statistics are frozen, and its weights belong to
   * those records.
   */
  public static void requirePublishable(TensorInfo model, @Nullable RecordSchema records)
      throws InvalidTensorFileException {
    FrozenTensors.requireTrainable(model);
    var _ = RunPlan.find(model);
    ModelDescription description = find(model).orElse(null);
    if (description != null) {
      if (description.privacy != Privacy.NOISED && description.privacy != Privacy.PUBLIC) {
        throw new InvalidTensorFileException(
            "the model is marked \"unnoised\", as the output of 'nareva model finetune' is: it can"
                + " reveal patient records, and must stay at its site");
      }
      description.requireRecords(records);
    } else if (records != null && ModelFile.isBuiltIn(model)) {
      throw new InvalidTensorFileException(
          "the model has no description, so it may be the unnoised output of an earlier 'nareva"
              + " model finetune'; if it is not, run 'nareva model declare --public' on it");
    }
  }

  /** Requires that {@code expected} has the same label and features as this model's records. */
  public void requireRecords(@Nullable RecordSchema expected) throws InvalidTensorFileException {
    Optional<String> difference;
    if (records != null && expected != null) {
      difference = records.findDifference(expected);
    } else if (records != null) {
      difference = Optional.of("it has a [records] table, expected none");
    } else {
      difference = Optional.ofNullable(expected).map(_ -> "it has no [records] table");
    }
    if (difference.isPresent()) {
      throw new InvalidTensorFileException(
          "the model of federation \"%s\" does not match this configuration: %s"
              .formatted(federation, difference.get()));
    }
  }

  /**
   * Returns a built-in {@code model} with this description, sharing its values. Any other model is
   * returned unchanged: its label and features are defined by its own trainer.
   */
  public FloatTensors attachTo(FloatTensors model) {
    return new FloatTensors(model.layout(), model.values(), attachToInfo(model).metadata());
  }

  /** As {@link #attachTo}, without the values. */
  public TensorInfo attachToInfo(TensorInfo model) {
    if (!ModelFile.isBuiltIn(model)) {
      return model;
    }
    Map<String, String> metadata = new HashMap<>(model.metadata());
    metadata.put(METADATA_KEY, JSON.writeValueAsString(this));
    return TensorInfo.of(model.layout(), metadata);
  }
}
