package org.nareva.config;

import java.util.List;
import java.util.Locale;

/**
 * What a task computes. A kind is two functions, each a switch over this type: {@code
 * SiteNode.createTrainer} computes a site's contribution, and {@code ServerStep.apply} turns the
 * aggregate into a version, for the national tier and the auditor.
 */
public enum TaskKind {
  TRAINING;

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
