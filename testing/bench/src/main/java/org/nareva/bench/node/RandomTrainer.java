package org.nareva.bench.node;

import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.model.Trainer;
import org.nareva.records.TimeBudget;
import org.nareva.site.training.StreamingTrainer;
import org.nareva.tensors.FloatSource;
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

  /** Returns the same updates as an own trainer does: from a model file, and in no array. */
  StreamingTrainer toStreamingTrainer() {
    return (input, round, _) -> {
      int key = createKey(round);
      return new FloatSource() {
        @Override
        public int getLength() {
          return input.getValues().getLength();
        }

        @Override
        public void read(int start, float[] target, int offset, int count) {
          fillValues(target, offset, offset + count, key + start - offset);
        }
      };
    };
  }

  private float[] fillUpdate(float[] update, long round) {
    fillValues(update, 0, update.length, createKey(round));
    return update;
  }

  private int createKey(long round) {
    return plan.createRandom("update", site.region(), site.site(), round).nextInt();
  }

  private static void fillValues(float[] update, int start, int end, int key) {
    for (int first = start; first < end; first += BLOCK_LENGTH) {
      fillRange(update, first, Math.min(first + BLOCK_LENGTH, end), key);
    }
  }

  /** A hash of the index has no dependency between iterations, so the loop is vectorized. */
  private static void fillRange(float[] update, int start, int end, int key) {
    for (int index = start; index < end; index++) {
      int bits = (index + key) * 0x9E3779B1;
      update[index] = (float) ((bits ^ (bits >>> 15)) * 0x85EBCA6B) * 0x1p-31f;
    }
  }
}
