package org.nareva.documents;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** An immutable list of non-negative integers, which shares its array with its extensions. */
final class IntList extends AbstractList<Integer> implements RandomAccess {
  static final IntList EMPTY = new IntList(new int[0], 0);

  /** The complement of each element, and 0 where no list has one yet. */
  private final int[] complements;

  private final int size;

  private IntList(int[] complements, int size) {
    this.complements = complements;
    this.size = size;
  }

  /** Takes amortized constant time. Calls on lists with a common origin must not overlap. */
  IntList append(int element) {
    int[] array = complements;
    if (size == array.length || (array[size] != 0 && array[size] != ~element)) {
      array = Arrays.copyOf(array, size + size / 2 + 2);
      Arrays.fill(array, size, array.length, 0);
    }
    array[size] = ~element;
    return new IntList(array, size + 1);
  }

  @Override
  public Integer get(int index) {
    return ~complements[Objects.checkIndex(index, size)];
  }

  @Override
  public int size() {
    return size;
  }
}
