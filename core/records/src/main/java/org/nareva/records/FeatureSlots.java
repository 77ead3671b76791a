package org.nareva.records;

import java.util.Arrays;

/** Assigns the slots of {@link CompactRecords}. Slot 0 is the intercept, index 0. */
public final class FeatureSlots {
  /** Open addressing; an entry is {@code index << 32 | slot}, and 0 when empty. */
  private long[] table = new long[1024];

  private int[] indices = new int[table.length / 2];
  private int count = 1;

  /** Returns the weight index of each slot. */
  public int[] copyIndices() {
    return Arrays.copyOf(indices, count);
  }

  public int getCount() {
    return count;
  }

  /** Returns the slot of a positive {@code index}, assigning the next one if it has none. */
  public int assignSlot(int index) {
    int position = findPosition(index);
    if (table[position] != 0) {
      return (int) table[position];
    }
    indices[count] = index;
    table[position] = ((long) index << 32) | count;
    if (++count == indices.length) {
      growTable();
    }
    return count - 1;
  }

  private int findPosition(int index) {
    int mask = table.length - 1;
    int position = index & mask; // Indices are hash values already.
    while (table[position] != 0 && (int) (table[position] >>> 32) != index) {
      position = (position + 1) & mask;
    }
    return position;
  }

  private void growTable() {
    table = new long[2 * table.length];
    indices = Arrays.copyOf(indices, table.length / 2);
    for (int slot = 1; slot < count; slot++) {
      table[findPosition(indices[slot])] = ((long) indices[slot] << 32) | slot;
    }
  }
}
