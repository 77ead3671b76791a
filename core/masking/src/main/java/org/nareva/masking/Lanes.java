package org.nareva.masking;

import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.L2I;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The widest SIMD shapes that the CPU supports, up to 512 bits. No result depends on the width. C2
 * emits SIMD instructions only for a species that is a constant.
 */
public final class Lanes {
  private static final int BIT_SIZE = Math.min(512, VectorShape.preferredShape().vectorBitSize());

  public static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));
  public static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));
  public static final VectorSpecies<Double> DOUBLES =
      DoubleVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));

  /** As many lanes as {@link #DOUBLES}. */
  private static final VectorSpecies<Integer> HALF_INTS =
      IntVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE / 2));

  private static final VectorSpecies<Float> HALF_FLOATS =
      FloatVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE / 2));

  static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));

  /** Adding this to a magnitude below 2^51 rounds it to an integer. */
  public static final double ROUNDING_BIAS = 0x1.8p52;

  private Lanes() {}

  public static DoubleVector loadAsDoubles(int[] values, int index) {
    return (DoubleVector)
        IntVector.fromArray(HALF_INTS, values, index).convertShape(I2D, DOUBLES, 0);
  }

  public static DoubleVector loadAsDoubles(float[] values, int index) {
    return (DoubleVector)
        FloatVector.fromArray(HALF_FLOATS, values, index).convertShape(F2D, DOUBLES, 0);
  }

  /**
   * Stores the integers to which {@link #ROUNDING_BIAS} was added, which are the low bits. Unlike a
   * conversion, that has no branch for special values.
   */
  public static void storeBiased(DoubleVector biased, int[] values, int index) {
    ((IntVector) biased.reinterpretAsLongs().convertShape(L2I, HALF_INTS, 0))
        .intoArray(values, index);
  }
}
