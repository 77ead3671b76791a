package org.nareva.site;

import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.nareva.privacy.Release;

/**
 * One of the process's cores, and the model-sized arrays of one release. Used by one thread at a
 * time.
 *
 * <p>A process has at most one workspace for each core, so its memory does not grow with the number
 * of its sites. A workspace keeps its arrays for the next holder. New ones for each release would
 * cost page faults and collections: journal/site-cost.md.
 */
final class Workspace implements AutoCloseable {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Guards the mutable static fields. */
  private static final Monitor POOL = new Monitor(/* fair= */ true);

  private static final Deque<Workspace> IDLE_WORKSPACES = new ArrayDeque<>();
  private static int holderCount;
  private static int waiterCount;

  private static final Monitor.Guard HAS_IDLE_CORE = POOL.newGuard(() -> holderCount < CORE_COUNT);
  private static final Monitor.Guard IS_OVERSUBSCRIBED =
      POOL.newGuard(() -> holderCount + waiterCount > CORE_COUNT);

  private float[] model = {};
  private int[] release = {};

  private Workspace() {}

  /** Waits for a core. The arrays hold arbitrary values. */
  static Workspace acquire(int dimension) throws InterruptedException {
    POOL.enter();
    waiterCount++;
    Workspace workspace;
    try {
      POOL.waitFor(HAS_IDLE_CORE);
      holderCount++;
      workspace = Objects.requireNonNullElseGet(IDLE_WORKSPACES.pollFirst(), Workspace::new);
    } finally {
      waiterCount--;
      POOL.leave();
    }
    if (workspace.model.length != dimension) {
      workspace.allocateArrays(dimension);
    }
    return workspace;
  }

  float[] getModelBuffer() {
    return model;
  }

  int[] getReleaseBuffer() {
    return release;
  }

  /** Replaces both arrays, so that a trainer that has not stopped cannot reach a release. */
  void replaceArrays() {
    allocateArrays(model.length);
  }

  /** Holds the core idle for {@code duration}, or until another site of the process needs it. */
  void holdIdle(Duration duration) throws InterruptedException {
    if (POOL.enterWhen(IS_OVERSUBSCRIBED, duration)) {
      POOL.leave();
    }
  }

  @Override
  public void close() {
    POOL.enter();
    try {
      IDLE_WORKSPACES.addFirst(this);
      holderCount--;
    } finally {
      POOL.leave();
    }
  }

  private void allocateArrays(int dimension) {
    model = new float[dimension];
    release = new int[Release.getLength(dimension)];
  }
}
