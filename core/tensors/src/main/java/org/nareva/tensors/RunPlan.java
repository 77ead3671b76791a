package org.nareva.tensors;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * How the server steps of a run treat a supplied model: docs/reference/own-trainer.md. It is JSON
 * in the model's metadata, so the hash in each signed version covers it.
 *
 * @param learningRate Adam's constant step size; null for the default schedule
 * @param momentum the decay of the first moment; null for the optimizer's default
 * @param rateFactors by the name of a tensor, a factor on its changes
 * @param statisticsPhases the number of phases that precede training
 * @param statistics by the name of a tensor that collects totals, its first and its last phase
 * @param roundConfig for the trainers; the server does not interpret it
 */
public record RunPlan(
    Method optimizer,
    @Nullable Double learningRate,
    @Nullable Double momentum,
    Map<String, Double> rateFactors,
    int statisticsPhases,
    Map<String, List<Integer>> statistics,
    List<Map<String, Object>> roundConfig) {
  public static final String METADATA_KEY = "run_plan";

  private static final String PROGRESS_KEY = "run_progress";
  private static final int MAX_STATISTICS_PHASES = 8;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  /** The rule that turns a round's total into a change of the trained tensors. */
  public enum Method {
    @JsonProperty("averaging")
    AVERAGING,
    @JsonProperty("momentum")
    MOMENTUM,
    @JsonProperty("adam")
    ADAM
  }

  /**
   * The position of a version in its run. A supplied model has none.
   *
   * @param step the number of server steps since the supplied model
   * @param phaseLength the number of steps in each statistics phase
   * @param remainingRounds that the budget and max_rounds allow after that step
   */
  public record Progress(long step, long phaseLength, long remainingRounds) {
    public static Optional<Progress> find(TensorInfo model) throws InvalidTensorFileException {
      return parseEntry(model, PROGRESS_KEY, Progress.class);
    }

    public TensorInfo attachTo(TensorInfo model) {
      Map<String, String> metadata = new HashMap<>(model.metadata());
      metadata.put(
          PROGRESS_KEY,
          String.format(
              Locale.ROOT,
              "{\"step\":%d,\"phase_length\":%d,\"remaining_rounds\":%d}",
              step,
              phaseLength,
              remainingRounds));
      return TensorInfo.of(model.layout(), metadata);
    }
  }

  public RunPlan {
    optimizer = Objects.requireNonNullElse(optimizer, Method.AVERAGING);
    rateFactors = Map.copyOf(Objects.requireNonNullElse(rateFactors, Map.of()));
    statistics = Map.copyOf(Objects.requireNonNullElse(statistics, Map.of()));
    roundConfig = List.copyOf(Objects.requireNonNullElse(roundConfig, List.of()));
    require(
        learningRate == null
            || (optimizer == Method.ADAM && learningRate > 0 && learningRate <= 100),
        "learning_rate needs the optimizer \"adam\", and must be above 0 and at most 100");
    require(
        momentum == null || (optimizer != Method.AVERAGING && momentum >= 0 && momentum < 1),
        "momentum needs the optimizer \"momentum\" or \"adam\", and must be from 0 to under 1");
    require(
        statisticsPhases >= 0 && statisticsPhases <= MAX_STATISTICS_PHASES,
        "statistics_phases must be 0 to " + MAX_STATISTICS_PHASES);
    require(
        rateFactors.values().stream().allMatch(factor -> factor >= 0 && factor <= 1),
        "each entry of rate_factors must be from 0 to 1");
    for (List<Integer> phases : statistics.values()) {
      require(
          phases.size() == 2
              && phases.getFirst() >= 0
              && phases.getFirst() <= phases.getLast()
              && phases.getLast() <= statisticsPhases,
          "each entry of statistics must be a first and a last phase, from 0 to statistics_phases");
    }
  }

  /** Throws if the plan is malformed, or one of its tensors is missing, or a frozen statistic. */
  public static Optional<RunPlan> find(TensorInfo model) throws InvalidTensorFileException {
    Optional<RunPlan> plan = parseEntry(model, METADATA_KEY, RunPlan.class);
    if (plan.isPresent()) {
      Set<String> frozenNames = FrozenTensors.parseNames(model);
      Set<String> names =
          model.layout().tensors().stream()
              .map(TensorLayout.Tensor::name)
              .collect(Collectors.toSet());
      Set<String> statisticNames = plan.get().statistics.keySet();
      for (String name :
          Stream.concat(statisticNames.stream(), plan.get().rateFactors.keySet().stream())
              .toList()) {
        if (!names.contains(name)
            || (statisticNames.contains(name) && frozenNames.contains(name))) {
          throw new InvalidTensorFileException(
              "metadata %s names \"%s\", which is a frozen statistic or not a floating-point tensor of the model"
                  .formatted(METADATA_KEY, name));
        }
      }
    }
    return plan;
  }

  private static <T> Optional<T> parseEntry(TensorInfo model, String key, Class<T> type)
      throws InvalidTensorFileException {
    String text = model.metadata().get(key);
    try {
      return text == null ? Optional.empty() : Optional.ofNullable(JSON.readValue(text, type));
    } catch (JacksonException e) {
      String cause =
          e.getCause() instanceof IllegalArgumentException invalid
              ? invalid.getMessage()
              : e.getOriginalMessage();
      throw new InvalidTensorFileException("metadata " + key + " is invalid: " + cause);
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
