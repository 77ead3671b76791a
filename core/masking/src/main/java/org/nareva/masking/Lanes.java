package org.nareva.masking;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The widest SIMD shapes that the CPU supports, up to 512 bits. No result depends on the width. C2
 * emits SIMD instructions only for a species that is a constant.
 */
final class Lanes {
  private static final int BIT_SIZE = Math.min(512, VectorShape.preferredShape().vectorBitSize());

  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));
  static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));
  static final VectorSpecies<Double> DOUBLES =
      DoubleVector.SPECIES_128.withShape(VectorShape.forBitSize(BIT_SIZE));

  private Lanes() {}
}
