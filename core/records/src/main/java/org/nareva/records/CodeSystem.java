package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The code systems that a column can declare. Each defines which spellings are one code. */
public enum CodeSystem {
  /** No two spellings are equal, not even {@code Y} and {@code 1}. */
  TEXT,
  /** Identifiers that are compared by value: 007, 7 and 7.0. */
  INTEGER,
  /** ICD-9-CM diagnoses: 38.9, 038.9 and 0389. */
  ICD9,
  /** ICD-9-CM procedures: 0.66, 00.66 and 0066. */
  ICD9_PROCEDURE,
  /** ICD-10 and its national modifications: E11.9 and E119. */
  ICD10,
  /** National Drug Codes: 0002-8215-01, 00002-8215-01 and 00002821501. */
  NDC;

  private static final Pattern WHOLE_NUMBER = Pattern.compile("(?=\\d)0*+(\\d*+)(?:\\.0++)?");
  private static final Pattern ICD9_CODE = Pattern.compile("(\\d{1,3})(?:\\.(\\d{1,2}))?");
  private static final Pattern NDC_SEGMENTS =
      Pattern.compile("(\\d{1,5})-(\\d{1,4})(?:-(\\d{1,2}))?");
  private static final Pattern AMBIGUOUS_NDC_PREFIX =
      Pattern.compile("\\d{4}|\\d{5}-(?:\\d{3}|\\d{4}-\\d)");
  private static final Pattern NDC_WITH_TEN_DIGITS = Pattern.compile("\\d{10}");

  /** Parses a name. Case, spaces, hyphens and underscores are ignored. */
  @JsonCreator
  public static CodeSystem parseName(String name) {
    for (CodeSystem system : values()) {
      if (CellText.normalizeColumnName(system.name()).equals(CellText.normalizeColumnName(name))) {
        return system;
      }
    }
    throw new IllegalArgumentException(
        "unknown code system \"%s\"; expected one of %s"
            .formatted(name, Arrays.toString(values())));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the canonical spelling of {@code code}, which is in lower case. */
  String normalizeCode(String code) throws InvalidCellException {
    return switch (this) {
      case TEXT -> code;
      case INTEGER -> {
        Matcher matcher = WHOLE_NUMBER.matcher(code);
        yield matcher.matches() ? padWithZeros(matcher.group(1), 1) : code;
      }
      case ICD9 -> normalizeIcd9(code, 3);
      case ICD9_PROCEDURE -> normalizeIcd9(code, 2);
      case ICD10 -> code.replace(".", "");
      case NDC -> normalizeNdc(code);
    };
  }

  /**
   * Returns the start of the canonical spellings of the codes that start with {@code prefix}. Only
   * a segment that a period or a hyphen ends is complete, and gets its leading zeros.
   */
  String normalizePrefix(String prefix) {
    return switch (this) {
      case TEXT -> prefix;
      case INTEGER -> prefix.replaceFirst("^0+(?=\\d)", "");
      case ICD9 -> padSegments(prefix.replace("-", ""), "\\.", 3);
      case ICD9_PROCEDURE -> padSegments(prefix.replace("-", ""), "\\.", 2);
      case ICD10 -> prefix.replaceAll("[.-]", "");
      case NDC -> padSegments(prefix, "-", 5, 4);
    };
  }

  /**
   * Returns whether the last segment of {@code prefix} may be complete without its leading zero.
   */
  boolean isAmbiguousPrefix(String prefix) {
    return this == NDC && AMBIGUOUS_NDC_PREFIX.matcher(prefix).matches();
  }

  private static String padSegments(String prefix, String separator, int... lengths) {
    String[] segments = prefix.split(separator, -1);
    for (int index = 0; index < Math.min(lengths.length, segments.length - 1); index++) {
      if (segments[index].matches("\\d+")) {
        segments[index] = padWithZeros(segments[index], lengths[index]);
      }
    }
    return String.join("", segments);
  }

  /** Restores the leading zeros of the category, which has {@code categoryLength} digits. */
  private static String normalizeIcd9(String code, int categoryLength) {
    Matcher matcher = ICD9_CODE.matcher(code);
    String padded =
        matcher.matches()
            ? padWithZeros(matcher.group(1), categoryLength) + code.substring(matcher.end(1))
            : code;
    return padded.replace(".", "");
  }

  /** Converts to the 5-4-2 form without hyphens. A product code has no third segment. */
  private static String normalizeNdc(String code) throws InvalidCellException {
    if (NDC_WITH_TEN_DIGITS.matcher(code).matches()) {
      throw new InvalidCellException(
          "an NDC of 10 digits is ambiguous without its hyphens; write them, or all 11 digits");
    }
    Matcher matcher = NDC_SEGMENTS.matcher(code);
    if (!matcher.matches()) {
      return code;
    }
    String product = padWithZeros(matcher.group(1), 5) + padWithZeros(matcher.group(2), 4);
    return matcher.group(3) == null ? product : product + padWithZeros(matcher.group(3), 2);
  }

  private static String padWithZeros(String digits, int length) {
    return "0".repeat(Math.max(0, length - digits.length())) + digits;
  }
}
