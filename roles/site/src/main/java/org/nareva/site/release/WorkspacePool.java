package org.nareva.site.release;

import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One {@link Workspace} for each core that a process's sites use, handed out in arrival order.
 * Thread-safe.
 */
public final class WorkspacePool {
  private final Monitor monitor = new Monitor(/* fair= */ true);
  private final Queue<Workspace> idleWorkspaces = new ArrayDeque<>();
  private int waiterCount;

  private final Monitor.Guard hasIdleWorkspace = monitor.newGuard(() -> !idleWorkspaces.isEmpty());
  private final Monitor.Guard isOversubscribed =
      monitor.newGuard(() -> waiterCount > idleWorkspaces.size());

  public WorkspacePool(int workspaceCount) {
    for (int index = 0; index < workspaceCount; index++) {
      idleWorkspaces.add(new Workspace(this));
    }
  }

  /** Waits for a workspace. */
  public Workspace acquire() throws InterruptedException {
    monitor.enter();
    waiterCount++;
    try {
      monitor.waitFor(hasIdleWorkspace);
      return idleWorkspaces.remove();
    } finally {
      waiterCount--;
      monitor.leave();
    }
  }

  /**
   * Allocates the array of the next idle workspace, so that no round waits for the heap to grow.
   */
  public void allocateNextBuffer(int dimension) {
    if (monitor.enterIf(hasIdleWorkspace)) {
      try {
        var _ = idleWorkspaces.element().getModelBuffer(dimension);
        idleWorkspaces.add(idleWorkspaces.remove());
      } finally {
        monitor.leave();
      }
    }
  }

  void release(Workspace workspace) {
    monitor.enter();
    try {
      idleWorkspaces.add(workspace);
    } finally {
      monitor.leave();
    }
  }

  /** Returns after {@code timeout}, or as soon as a site has to wait for a workspace. */
  public void awaitContention(Duration timeout) throws InterruptedException {
    if (monitor.enterWhen(isOversubscribed, timeout)) {
      monitor.leave();
    }
  }
}
