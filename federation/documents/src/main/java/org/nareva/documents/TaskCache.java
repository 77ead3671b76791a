package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskTerms;

/**
 * The small results of parsing and validating one task's definition, which stays in its record.
 * Thread-safe: a race only repeats a computation.
 */
final class TaskCache {
  private record Validation(ByteString rosterHash, boolean hasConflict) {}

  private volatile @Nullable TaskTerms terms;
  private volatile @Nullable Validation validation;

  /** No roster can change the terms of a task after the first. */
  TaskTerms getTerms(Roster roster, Supplier<Signed> definition) {
    TaskTerms result = terms;
    if (result == null) {
      result = TaskDefinitions.createTerms(roster.selectTask(definition.get()));
      terms = result;
    }
    return result;
  }

  boolean hasConflict(Roster roster, Supplier<Signed> definition) {
    Validation result = validation;
    if (result == null || !result.rosterHash().equals(roster.getHash())) {
      result =
          new Validation(
              roster.getHash(), roster.selectTask(definition.get()).findTaskConflict().isPresent());
      validation = result;
    }
    return result.hasConflict();
  }
}
