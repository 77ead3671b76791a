package org.nareva.site.release;

/**
 * The permit to compute one release, and the model's array for a trainer that needs one. Used by
 * one thread at a time. It keeps the array for the next holder, because a new one would cost page
 * faults and collections: journal/performance/site-cost.md.
 */
public final class Workspace implements AutoCloseable {
  private final WorkspacePool pool;
  private float[] model = {};

  Workspace(WorkspacePool pool) {
    this.pool = pool;
  }

  /** Returns an array of arbitrary values. */
  public float[] getModelBuffer(int dimension) {
    if (model.length != dimension) {
      model = new float[dimension];
    }
    return model;
  }

  /** Drops the array, so that a trainer that has not stopped cannot reach a later release. */
  public void discardBuffer() {
    model = new float[0];
  }

  @Override
  public void close() {
    pool.release(this);
  }
}
