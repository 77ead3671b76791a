package org.nareva.config;

/** The dimensions of later tasks. Nodes size their heaps for the first task when they start. */
public final class TaskDimensions {
  /** The heap of every node suffices for these, whatever the first task is. */
  private static final int MAX_FILE_TASK_DIMENSION = 1 << 22;

  private static final int MAX_HEAP_TASK_DIMENSION = 1 << 17;

  private TaskDimensions() {}

  /** Returns the largest dimension of any task. */
  public static int getLimit(Settings first) {
    return Math.max(first.dimension(), MAX_FILE_TASK_DIMENSION);
  }

  /** Returns the largest dimension that {@code task} may have. */
  static int getLimit(Settings first, Settings task) {
    if (hasOwnModel(task)) {
      return getLimit(first);
    }
    boolean hasVectorsOnHeap = first.optimizer() != Optimizer.AVERAGING;
    return Math.max(hasVectorsOnHeap ? first.dimension() : 0, MAX_HEAP_TASK_DIMENSION);
  }

  /** Returns the default dimension of a later task without an initial model. */
  static int getDefault(Settings first) {
    return first.optimizer() == Optimizer.AVERAGING ? MAX_HEAP_TASK_DIMENSION : first.dimension();
  }

  private static boolean hasOwnModel(Settings task) {
    return task.initialModelSha256() != null
        && task.optimizer() != Optimizer.NEWTON
        && (task.records() == null || task.unit() == PrivacyUnit.PATIENT);
  }
}
