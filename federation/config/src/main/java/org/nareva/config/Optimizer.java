package org.nareva.config;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;

/** The server step with which a federation's first run starts. */
public enum Optimizer {
  /** Adds the mean update, for any trainer. A format-1 roster has this one. */
  @JsonProperty("averaging")
  AVERAGING,

  /** Estimates the intercept separately. Needs the built-in trainer. */
  @JsonProperty("calibrated")
  CALIBRATED,
  /** Needs the built-in trainer and the patient unit. Rosters of formats 3 and 4 have the alias. */
  @JsonProperty("newton")
  @JsonAlias("nesterov")
  NEWTON;

  static Optimizer parse(String text) {
    return switch (text) {
      case "averaging" -> AVERAGING;
      case "calibrated" -> CALIBRATED;
      case "newton" -> NEWTON;
      default ->
          throw new IllegalArgumentException(
              "expected \"newton\", \"calibrated\" or \"averaging\", got \"" + text + "\"");
    };
  }
}
