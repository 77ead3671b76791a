package org.nareva.bench.node;

import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.model.Trainer;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.FloatTensors;

/** Returns a new dense update, uniform in [-1, 1], for each site and round. */
public record RandomTrainer(SitePlan plan, SiteIndex site) implements Trainer {
  private static final int BLOCK_LENGTH = 4096;

  @Override
  public float[] computeUpdate(float[] model, long round) {
    return fillUpdate(new float[model.length], round);
  }

  @Override
  public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget) {
    return fillUpdate(model.values(), round);
  }

  private float[] fillUpdate(float[] update, long round) {
    int key = plan.createRandom("update", site.region(), site.site(), round).nextInt();
    for (int start = 0; start < update.length; start += BLOCK_LENGTH) {
      fillRange(update, start, Math.min(start + BLOCK_LENGTH, update.length), key);
    }
    return update;
  }

  /** A hash of the index has no dependency between iterations, so the loop is vectorized. */
  private static void fillRange(float[] update, int start, int end, int key) {
    for (int index = start; index < end; index++) {
      int bits = (index + key) * 0x9E3779B1;
      update[index] = (float) ((bits ^ (bits >>> 15)) * 0x85EBCA6B) * 0x1p-31f;
    }
  }
}
