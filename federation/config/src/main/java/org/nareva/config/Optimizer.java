package org.nareva.config;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The server step with which a federation's first run starts. */
public enum Optimizer {
  /** Adds the mean update, for any trainer. A format-1 roster has this one. */
  @JsonProperty("averaging")
  AVERAGING,

  /** Estimates the intercept separately. Needs the built-in trainer. */
  @JsonProperty("calibrated")
  CALIBRATED,
  /** Uses sums of patients' gradients. Needs the built-in trainer and the patient unit. */
  @JsonProperty("nesterov")
  NESTEROV;

  static Optimizer parse(String text) {
    return switch (text) {
      case "averaging" -> AVERAGING;
      case "calibrated" -> CALIBRATED;
      case "nesterov" -> NESTEROV;
      default ->
          throw new IllegalArgumentException(
              "expected \"nesterov\", \"calibrated\" or \"averaging\", got \"" + text + "\"");
    };
  }
}
