package org.nareva.config;

import java.util.List;
import java.util.Locale;
import org.nareva.model.analysis.Analysis;
import org.nareva.model.heldout.EvaluationRequest;
import org.nareva.model.heldout.ModelEvaluation;
import org.nareva.model.statistics.CohortQuery;
import tools.jackson.databind.JsonNode;

/**
 * What a task computes. A kind is two functions, each a switch over this type: {@code
 * SiteNode.createTrainer} computes a site's contribution, and {@code ServerStep.apply} turns the
 * aggregate into a version, for the national tier and the auditor.
 */
public enum TaskKind {
  TRAINING,
  STATISTICS,
  EVALUATION;

  /** Returns whether such a task has one round, whose version is an {@code AnalysisResult}. */
  public boolean isOneRound() {
    return this != TRAINING;
  }

  /**
   * Parses the untrusted parameters of a one-round task.
   *
   * @throws IllegalArgumentException or {@link ConfigException} if they are invalid
   */
  public Analysis parseAnalysis(Settings settings, JsonNode parameters) {
    return switch (this) {
      case TRAINING -> throw new ConfigException("a training task has no analysis");
      case STATISTICS -> CohortQuery.parse(parameters, settings.unit() == PrivacyUnit.PATIENT);
      case EVALUATION -> {
        ConfigException.require(
            settings.unit() == PrivacyUnit.PATIENT && settings.optimizer() == Optimizer.AVERAGING,
            "an evaluation needs privacy.unit \"patient\" and the optimizer \"averaging\"");
        yield new ModelEvaluation(EvaluationRequest.parse(parameters), settings.records());
      }
    };
  }

  static TaskKind parse(String name) {
    for (TaskKind kind : values()) {
      if (kind.toString().equals(name)) {
        return kind;
      }
    }
    throw new ConfigException("the task's kind must be one of " + List.of(values()));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
