package org.nareva.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RecordSchema;

/**
 * One {@code [tasks.PATTERN]} table of a site's policy. A site joins no task after the first
 * without one.
 *
 * @param pattern a task's id, or a prefix of ids and {@code *}
 * @param share the fraction of the site's cap that each matching task may spend
 * @param columns the columns that the task may read, or null for any
 * @param csv replaces the site's {@code records.csv}
 * @param trainer replaces the built-in trainer
 */
public record TaskRule(
    String pattern,
    double share,
    @Nullable List<String> columns,
    @Nullable Path csv,
    @Nullable TrainerConfig trainer) {
  public TaskRule {
    String example =
        pattern.endsWith("*") ? pattern.substring(0, pattern.length() - 1) + "0" : pattern;
    ConfigException.require(
        !Task.parseName(example).equals(Task.FIRST_ID),
        "the share of task \"%s\" is the key share at the top of the file",
        Task.FIRST_NAME);
    ConfigException.require(
        share > 0 && share <= 1, "share must be above 0 and at most 1, not %s", share);
    ConfigException.require(
        trainer == null || trainer.trialModel() != null,
        "a task's trainer needs trial_model, since the site never tries a downloaded model");
  }

  static List<TaskRule> readRules(TomlTable tasks) {
    return tasks.getKeys().stream()
        .map(pattern -> tasks.get(pattern).asTable(table -> readRule(pattern, table)))
        .toList();
  }

  private static TaskRule readRule(String pattern, TomlTable table) {
    return new TaskRule(
        pattern,
        table.get("share").asDouble(),
        table
            .find("columns")
            .map(list -> list.asArray().stream().map(TomlValue::asString).toList())
            .orElse(null),
        table.find("csv").map(TomlValue::asPath).orElse(null),
        TrainerConfig.find(table).orElse(null));
  }

  /** Returns this rule's pattern, share and columns as a TOML table. */
  public String formatTable() {
    Map<String, Object> values = new TreeMap<>(Map.of("share", share));
    if (columns != null) {
      values.put("columns", columns);
    }
    return "[tasks.\"" + pattern + "\"]\n" + Mappers.TOML.writeValueAsString(values);
  }

  /**
   * Returns the length of the part of {@code id} that the pattern spells out, or -1 without a
   * match.
   */
  int scoreMatch(String id) {
    if (pattern.equals(id)) {
      return Integer.MAX_VALUE;
    }
    return pattern.endsWith("*") && id.startsWith(pattern.substring(0, pattern.length() - 1))
        ? pattern.length() - 1
        : -1;
  }

  /** Returns this rule with the export of {@code other}, and only the columns that both permit. */
  TaskRule inheritExport(TaskRule other) {
    if (csv != null || other.csv == null) {
      return this;
    }
    List<String> permitted = other.columns == null ? columns : other.columns;
    if (columns != null && other.columns != null) {
      List<String> own = columns;
      permitted =
          other.columns.stream()
              .filter(name -> RecordSchema.findUnlistedColumn(List.of(name), own).isEmpty())
              .toList();
    }
    return new TaskRule(pattern, share, permitted, other.csv, trainer);
  }

  /** Returns a column that {@code task} reads and this rule does not list. */
  public Optional<String> findUnlistedColumn(Roster task) {
    RecordSchema schema = task.getSettings().records();
    List<String> read = new ArrayList<>(schema == null ? List.of() : schema.listColumns());
    task.findAnalysis().ifPresent(analysis -> read.addAll(analysis.listColumns()));
    return columns == null ? Optional.empty() : RecordSchema.findUnlistedColumn(read, columns);
  }
}
