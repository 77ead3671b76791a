package org.nareva.records.recipes;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.records.recipes.RecipeOptions.CodedField;

/**
 * The meanings of one field's codes, in any letter case. It counts the codes that have none, so
 * that one refusal names them all. Not thread-safe.
 */
final class CodeTable<T extends Enum<T>> {
  private static final int MAX_REPORTED_CODE_COUNT = 50;

  private final String option;
  private final String element;
  private final List<T> declarableMeanings;
  private final Map<String, T> standardMeanings = new HashMap<>();
  private final Map<String, T> declaredMeanings = new HashMap<>();
  private final Map<String, Long> unclassifiedCounts = new TreeMap<>();

  /**
   * @param element the column or element, for messages
   * @param standardCodes by meaning, the codes, separated by white space
   */
  CodeTable(
      CodedField field,
      String element,
      List<T> declarableMeanings,
      Map<T, String> standardCodes,
      RecipeOptions options) {
    option = "--" + formatName(field);
    this.element = element;
    this.declarableMeanings = declarableMeanings;
    standardCodes.forEach(
        (meaning, codes) ->
            List.of(codes.strip().split("\\s+", -1))
                .forEach(code -> standardMeanings.put(foldCase(code), meaning)));
    options
        .declaredCodes()
        .getOrDefault(field, Map.of())
        .forEach((code, meaning) -> declaredMeanings.put(foldCase(code), parseMeaning(meaning)));
  }

  String getElement() {
    return element;
  }

  boolean isDeclared(String code) {
    return declaredMeanings.containsKey(foldCase(code));
  }

  @Nullable T findStandardMeaning(String code) {
    return standardMeanings.get(foldCase(code));
  }

  @Nullable T findMeaning(String code) {
    String key = foldCase(code);
    return declaredMeanings.getOrDefault(key, standardMeanings.get(key));
  }

  /** Returns {@code unknown} for an empty code, and for an unclassified one, which it counts. */
  T classifyCode(String code, T unknown) {
    T meaning = findMeaning(code);
    if (meaning == null
        && !code.isEmpty()
        && (unclassifiedCounts.size() < MAX_REPORTED_CODE_COUNT
            || unclassifiedCounts.containsKey(code))) {
      unclassifiedCounts.merge(code, 1L, Long::sum);
    }
    return meaning == null ? unknown : meaning;
  }

  /** Returns one sentence if there is an unclassified code, and otherwise none. */
  List<String> listProblems() {
    if (unclassifiedCounts.isEmpty()) {
      return List.of();
    }
    return List.of(
        "%s has codes that the recipe cannot classify: %s; %s"
            .formatted(
                element,
                unclassifiedCounts.entrySet().stream()
                    .map(entry -> "%s (%d times)".formatted(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining(", ")),
                describeDeclarations(List.copyOf(unclassifiedCounts.keySet()))));
  }

  String describeDeclarations(List<String> codes) {
    return "add %s, where MEANING is one of %s"
        .formatted(
            codes.stream()
                .map(code -> option + " " + quoteForShell(code + "=MEANING"))
                .collect(Collectors.joining(" ")),
            formatMeanings());
  }

  private T parseMeaning(String text) {
    return declarableMeanings.stream()
        .filter(meaning -> formatName(meaning).equalsIgnoreCase(text.strip()))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s: the meaning \"%s\" is not one of %s"
                        .formatted(option, text, formatMeanings())));
  }

  private String formatMeanings() {
    return declarableMeanings.stream().map(CodeTable::formatName).collect(Collectors.joining(", "));
  }

  private static String formatName(Enum<?> constant) {
    return foldCase(constant.name()).replace('_', '-');
  }

  private static String quoteForShell(String text) {
    return text.matches("[\\w.=-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private static String foldCase(String code) {
    return code.strip().toLowerCase(Locale.ROOT);
  }
}
