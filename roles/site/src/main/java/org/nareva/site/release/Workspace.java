package org.nareva.site.release;

import org.nareva.privacy.Release;

/**
 * One of the process's cores, and the model-sized arrays of one release. Used by one thread at a
 * time. It keeps its arrays for the next holder, because new ones would cost page faults and
 * collections: journal/site-cost.md.
 */
public final class Workspace implements AutoCloseable {
  private final WorkspacePool pool;
  private final ReleaseSecrets.Generator generator = new ReleaseSecrets.Generator();
  private float[] model = {};
  private int[] release = {};

  Workspace(WorkspacePool pool) {
    this.pool = pool;
  }

  public float[] getModelBuffer() {
    return model;
  }

  public int[] getReleaseBuffer() {
    return release;
  }

  public ReleaseSecrets.Generator getGenerator() {
    return generator;
  }

  /** Replaces both arrays, so that a trainer that has not stopped cannot reach a release. */
  public void replaceArrays() {
    allocateArrays(model.length);
  }

  void allocateArrays(int dimension) {
    model = new float[dimension];
    release = new int[Release.getLength(dimension)];
  }

  @Override
  public void close() {
    pool.release(this);
  }
}
