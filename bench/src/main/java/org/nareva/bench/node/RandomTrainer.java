package org.nareva.bench.node;

import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.model.Trainer;

/** Returns a new dense update, uniform in [-1, 1], for each site and round. */
public record RandomTrainer(SitePlan plan, SiteIndex site) implements Trainer {
  @Override
  public float[] computeUpdate(float[] model, long round) {
    int key = plan.createRandom("update", site.region(), site.site(), round).nextInt();
    float[] update = new float[model.length];
    // A hash of the index has no dependency between iterations, so the loop is vectorized.
    for (int index = 0; index < update.length; index++) {
      int bits = (index + key) * 0x9E3779B1;
      update[index] = (float) ((bits ^ (bits >>> 15)) * 0x85EBCA6B) * 0x1p-31f;
    }
    return update;
  }
}
