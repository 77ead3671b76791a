package org.nareva.records.recipes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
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
  private final Map<String, T> declaredMeanings = new TreeMap<>();
  private final Set<String> matchedDeclarations = new HashSet<>();

  /** By declared CODE, a SYSTEM|CODE of the export that is not declared itself. */
  private final Map<String, String> qualifiedCodesByDeclaration = new TreeMap<>();

  private final Map<String, String> locationsByUnclassifiedText = new HashMap<>();
  private final Map<String, Long> unclassifiedCounts = new TreeMap<>();

  CodeTable(
      CodedField field,
      String element,
      List<T> declarableMeanings,
      Map<T, String> standardCodes,
      RecipeOptions options) {
    this(field, element, declarableMeanings, standardCodes, options, UnaryOperator.identity());
  }

  /**
   * @param element the column or element, for messages
   * @param standardCodes by meaning, the codes, separated by white space
   * @param normalizeCode converts a declared code to the form in which the recipe looks it up
   */
  CodeTable(
      CodedField field,
      String element,
      List<T> declarableMeanings,
      Map<T, String> standardCodes,
      RecipeOptions options,
      UnaryOperator<String> normalizeCode) {
    option = "--" + formatName(field);
    this.element = element;
    this.declarableMeanings = declarableMeanings;
    standardCodes.forEach(
        (meaning, codes) ->
            List.of(codes.strip().split("\\s+", -1))
                .forEach(code -> standardMeanings.put(foldCase(code), meaning)));
    for (String declaration : options.declarations().getOrDefault(field, List.of())) {
      // A code can contain the separator, and a meaning cannot.
      int separatorIndex = declaration.lastIndexOf('=');
      if (separatorIndex < 0) {
        throw new IllegalArgumentException(
            "%s: expected CODE=MEANING, not \"%s\"".formatted(option, declaration));
      }
      String code = foldCase(normalizeCode.apply(declaration.substring(0, separatorIndex).strip()));
      T meaning = parseMeaning(declaration.substring(separatorIndex + 1));
      T previousMeaning = declaredMeanings.put(code, meaning);
      if (previousMeaning != null && previousMeaning != meaning) {
        throw new IllegalArgumentException(
            "%s: the code %s has two meanings".formatted(option, code));
      }
    }
  }

  String getElement() {
    return element;
  }

  boolean isDeclared(String code) {
    return findDeclaredMeaning(code) != null;
  }

  @Nullable T findStandardMeaning(String code) {
    return standardMeanings.get(foldCase(code));
  }

  @Nullable T findMeaning(String code) {
    T meaning = findDeclaredMeaning(code);
    return meaning == null ? findStandardMeaning(code) : meaning;
  }

  /** Like {@link #classifyCode}, but a refusal names {@code location} and never the free text. */
  T classifyText(String text, String location, T unknown) {
    T meaning = findMeaning(text);
    if (meaning == null
        && !text.isEmpty()
        && locationsByUnclassifiedText.size() < MAX_REPORTED_CODE_COUNT) {
      locationsByUnclassifiedText.putIfAbsent(foldCase(text), location);
    }
    return meaning == null ? unknown : meaning;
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

  /** Lists the unclassified codes and texts, and the declarations that lack a code's system. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    if (!unclassifiedCounts.isEmpty()) {
      problems.add(
          "%s has codes that the recipe cannot classify: %s; %s"
              .formatted(
                  element,
                  unclassifiedCounts.entrySet().stream()
                      .map(entry -> "%s (%d times)".formatted(entry.getKey(), entry.getValue()))
                      .collect(Collectors.joining(", ")),
                  describeDeclarations(List.copyOf(unclassifiedCounts.keySet()))));
    }
    if (!locationsByUnclassifiedText.isEmpty()) {
      problems.add(
          "%s has texts without a code that the recipe cannot classify, in %s; for each text, %s"
              .formatted(
                  element,
                  locationsByUnclassifiedText.values().stream()
                      .sorted()
                      .collect(Collectors.joining(", ")),
                  describeDeclarations(List.of("TEXT"))));
    }
    qualifiedCodesByDeclaration.forEach(
        (code, qualifiedCode) -> {
          if (!matchedDeclarations.contains(code)) {
            problems.add(
                "%s %s matches no code, since the export has it with a system; %s"
                    .formatted(option, code, describeDeclarations(List.of(qualifiedCode))));
          }
        });
    return problems;
  }

  /** These are no error, since a rare code is absent from most exports. */
  List<String> describeUnmatchedDeclarations() {
    return declaredMeanings.keySet().stream()
        .filter(code -> !matchedDeclarations.contains(code))
        .map(code -> "%s %s matched no code of the export.".formatted(option, code))
        .toList();
  }

  String describeDeclarations(List<String> codes) {
    return "add %s, where MEANING is one of %s"
        .formatted(
            codes.stream()
                .map(code -> option + " " + quoteForShell(code + "=MEANING"))
                .collect(Collectors.joining(" ")),
            formatMeanings());
  }

  private @Nullable T findDeclaredMeaning(String code) {
    if (declaredMeanings.isEmpty()) {
      return null;
    }
    String key = foldCase(code);
    T meaning = declaredMeanings.get(key);
    String unqualifiedKey = key.substring(key.lastIndexOf('|') + 1);
    if (meaning != null) {
      matchedDeclarations.add(key);
    } else if (declaredMeanings.containsKey(unqualifiedKey)) {
      qualifiedCodesByDeclaration.putIfAbsent(unqualifiedKey, code);
    }
    return meaning;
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
