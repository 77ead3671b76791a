package org.nareva.bench.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects distinct violations, at most {@value #MAX_PER_RULE} for each rule. */
final class Findings {
  private static final int MAX_PER_RULE = 100;

  private final Map<Rule, Set<Violation>> violationsByRule = new EnumMap<>(Rule.class);

  @FormatMethod
  void add(Rule rule, String evidenceFormat, Object... arguments) {
    Set<Violation> violations = violationsByRule.computeIfAbsent(rule, _ -> new LinkedHashSet<>());
    if (violations.size() < MAX_PER_RULE) {
      violations.add(rule.createViolation(String.format(evidenceFormat, arguments)));
    }
  }

  List<Violation> getViolations() {
    return violationsByRule.values().stream().flatMap(Set::stream).toList();
  }
}
