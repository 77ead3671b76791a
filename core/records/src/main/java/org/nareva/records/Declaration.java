package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * What a hospital states about its export, in {@code records.toml}. Every key is optional.
 * docs/reference/records.md describes them.
 */
public record Declaration(
    @JsonProperty("separator") @Nullable Character separator,
    @JsonProperty("decimal_separator") @Nullable Character decimalSeparator,
    @JsonProperty("quoting") @Nullable Boolean quoting,
    @JsonProperty("multiline_cells") boolean multilineCells,
    @JsonProperty("trailing_separators") boolean trailingSeparators,
    @JsonProperty("header_line") long headerLine,
    @JsonProperty("patient_id") @Nullable String patientId,
    @JsonProperty("id_pattern") @Nullable String idPattern,
    @JsonProperty("columns") Map<String, ColumnRules> columns) {
  public static final String FILE_NAME = "records.toml";

  public static final Declaration NONE =
      new Declaration(null, null, null, false, false, 0, null, null, Map.of());

  /** Of a snapshot's table, to which the hospital's declaration has already been applied. */
  static final Declaration SNAPSHOT =
      new Declaration(
          ',', '.', true, /* multilineCells= */ true, false, 1, null, "(?s).*", Map.of());

  /**
   * One column's rules.
   *
   * @param type of a column that the federation's schema does not describe
   * @param missing further spellings of a missing value
   * @param values all valid categories or codes; empty if any is valid
   * @param durationUnit in which a number counts a duration
   */
  public record ColumnRules(
      @JsonProperty("type") @Nullable ColumnType type,
      @JsonProperty("missing") List<String> missing,
      @JsonProperty("min") @Nullable Double min,
      @JsonProperty("max") @Nullable Double max,
      @JsonProperty("values") List<String> values,
      @JsonProperty("duration_unit") @Nullable DurationUnit durationUnit) {
    static final ColumnRules NONE = new ColumnRules(null, List.of(), null, null, List.of(), null);

    public ColumnRules {
      missing = List.copyOf(Objects.requireNonNullElse(missing, List.of()));
      values = List.copyOf(Objects.requireNonNullElse(values, List.of()));
      if (min != null && max != null && min > max) {
        throw new IllegalArgumentException("min " + min + " exceeds max " + max);
      }
    }

    /** Returns the elements of {@code missing} that are plain numbers. */
    public List<Double> listMissingNumbers() {
      return missing.stream()
          .map(CellText::normalize)
          .filter(code -> NumberColumns.countPlainDecimals(code) >= 0)
          .map(Double::valueOf)
          .toList();
    }

    public boolean excludesRows() {
      return hasRange() || !values.isEmpty();
    }

    boolean hasRange() {
      return min != null || max != null;
    }

    ColumnType resolveType() {
      return Objects.requireNonNullElse(
          type, hasRange() || durationUnit != null ? ColumnType.NUMBER : ColumnType.CATEGORY);
    }
  }

  public Declaration {
    columns = Map.copyOf(Objects.requireNonNullElse(columns, Map.of()));
    if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
      throw new IllegalArgumentException("decimal_separator must be \".\" or \",\"");
    }
    if (separator != null && "\"\r\n".indexOf(separator) >= 0) {
      throw new IllegalArgumentException("separator must be neither a quote nor a line break");
    }
    if (multilineCells && Boolean.FALSE.equals(quoting)) {
      throw new IllegalArgumentException("multiline_cells needs quoting");
    }
    if (idPattern != null) {
      var _ = Pattern.compile(idPattern);
    }
  }

  /** Reads the declaration in the directory of {@code path}, or returns {@link #NONE}. */
  public static Declaration readBeside(Path path) throws IOException {
    return readIfPresent(path.resolveSibling(FILE_NAME));
  }

  /** Returns {@link #NONE} if {@code file} does not exist. */
  public static Declaration readIfPresent(Path file) throws IOException {
    return Files.exists(file) ? read(file) : NONE;
  }

  public static Declaration read(Path file) throws IOException {
    try {
      return TomlMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build()
          .readValue(Files.readString(file).replace("\uFEFF", ""), Declaration.class);
    } catch (UnrecognizedPropertyException e) {
      throw new InvalidRecordsException(
          file,
          "unknown key \"%s\"; expected one of %s"
              .formatted(e.getPropertyName(), e.getKnownPropertyIds()));
    } catch (JacksonException e) {
      String key =
          e.getPath().stream()
              .map(reference -> reference.getPropertyName())
              .filter(Objects::nonNull)
              .collect(Collectors.joining("."));
      String detail =
          e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new InvalidRecordsException(file, (key.isEmpty() ? "" : key + ": ") + detail);
    }
  }

  /** Returns the dotted TOML key of one of {@code column}'s rules. */
  static String formatKey(String column, String rule) {
    return "columns.%s.%s"
        .formatted(
            column.matches("[\\w-]+") ? column : JsonMapper.shared().writeValueAsString(column),
            rule);
  }

  Declaration omitColumns(List<String> names) {
    Map<String, ColumnRules> kept = new HashMap<>(columns);
    names.forEach(kept::remove);
    return new Declaration(
        separator,
        decimalSeparator,
        quoting,
        multilineCells,
        trailingSeparators,
        headerLine,
        patientId,
        idPattern,
        kept);
  }

  public ColumnRules getRules(String column) {
    String name = CellText.normalizeColumnName(column);
    return columns.entrySet().stream()
        .filter(entry -> CellText.normalizeColumnName(entry.getKey()).equals(name))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(ColumnRules.NONE);
  }
}
