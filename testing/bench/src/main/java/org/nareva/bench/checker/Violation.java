package org.nareva.bench.checker;

/**
 * A broken promise.
 *
 * @param promise "P1" to "P7", or "history" if the history is too incomplete to check
 * @param rule the rule's name in {@code docs/design/history.md}
 */
public record Violation(String promise, String rule, String evidence) {}
