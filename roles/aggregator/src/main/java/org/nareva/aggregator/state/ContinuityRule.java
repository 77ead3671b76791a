package org.nareva.aggregator.state;

import java.util.Collection;

/** Decides whether a group knows, without the other tier, that it has lost no log entry. */
public final class ContinuityRule {
  private ContinuityRule() {}

  /**
   * A process that has confirmed any term holds every entry that was committed before then, and
   * every entry that it has acknowledged since. A majority of such processes therefore holds every
   * committed entry, and the start-up fence keeps an entry while one copy remains.
   *
   * @param confirmedTerms the last confirmed term, or 0, of each replica that answered after {@code
   *     term} began
   */
  public static boolean confirmsTerm(long term, int replicaCount, Collection<Long> confirmedTerms) {
    return (term > 0 && confirmedTerms.contains(term))
        || confirmedTerms.stream().filter(confirmed -> confirmed > 0).count() > replicaCount / 2;
  }
}
