package org.nareva.bench.node;

import java.util.SplittableRandom;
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
  private static final int[] WORDS = new SplittableRandom(0).ints(BLOCK_LENGTH).toArray();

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
          fillValues(start, target, offset, count, key);
        }
      };
    };
  }

  private float[] fillUpdate(float[] update, long round) {
    fillValues(0, update, 0, update.length, createKey(round));
    return update;
  }

  private int createKey(long round) {
    return plan.createRandom("update", site.region(), site.site(), round).nextInt();
  }

  private static void fillValues(int start, float[] target, int offset, int count, int key) {
    for (int index = 0; index < count; ) {
      int first = (start + index) % BLOCK_LENGTH;
      int length = Math.min(BLOCK_LENGTH - first, count - index);
      long blockSeed = ((long) key << Integer.SIZE) + (start + index) / BLOCK_LENGTH;
      int factor = new SplittableRandom(blockSeed).nextInt() | 1;
      fillRange(target, offset + index, first, length, factor);
      index += length;
    }
  }

  /** Each block multiplies one table by its own odd factor, which C2 vectorizes. */
  private static void fillRange(float[] target, int offset, int first, int count, int factor) {
    for (int index = 0; index < count; index++) {
      target[offset + index] = (float) (WORDS[first + index] * factor) * 0x1p-31f;
    }
  }
}
