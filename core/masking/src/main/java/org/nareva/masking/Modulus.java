package org.nareva.masking;

import java.math.BigInteger;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** A prime {@code q} below 2^31 with {@code q = 1 mod 4096}, so that the ring has an NTT. */
public final class Modulus {
  private static final int ROOT_ORDER = 2 * Ring.DEGREE;

  private final int value;

  private Modulus(int value) {
    this.value = value;
  }

  /** Throws IllegalArgumentException unless {@code q} is a prime equal to 1 mod 4096. */
  public static Modulus of(int q) {
    if (q <= ROOT_ORDER || q % ROOT_ORDER != 1 || !isPrime(q)) {
      throw new IllegalArgumentException("modulus must be a prime equal to 1 mod 4096, got " + q);
    }
    return new Modulus(q);
  }

  /** Returns the smallest valid modulus strictly greater than {@code bound}, if there is one. */
  public static OptionalInt findSmallestAbove(long bound) {
    long multiplier = Math.ceilDiv(Math.clamp(bound, 1, Integer.MAX_VALUE), ROOT_ORDER);
    return IntStream.rangeClosed((int) multiplier, Integer.MAX_VALUE / ROOT_ORDER)
        .map(k -> k * ROOT_ORDER + 1)
        .filter(Modulus::isPrime)
        .findFirst();
  }

  public int getValue() {
    return value;
  }

  /** Returns the number of bits in the largest residue. */
  public int getBitWidth() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value - 1);
  }

  /** As {@link Packing#getPackedSize}, for a JVM without the Vector API. */
  public long getPackedSize(int valueCount) {
    return getPackedSize(valueCount, getBitWidth());
  }

  /**
   * Returns the size in bytes of {@code valueCount} values, in whole blocks, at {@code bitWidth}.
   */
  public static long getPackedSize(int valueCount, int bitWidth) {
    return (long) Ring.countBlocks(valueCount) * (Ring.DEGREE / Byte.SIZE) * bitWidth;
  }

  /** Returns the representative of {@code residue} in {@code (-q/2, q/2)}. */
  public int center(int residue) {
    return residue > value / 2 ? residue - value : residue;
  }

  /** Returns the residue of any signed {@code number}. */
  public int reduce(long number) {
    return Math.floorMod(number, value);
  }

  int multiply(int left, int right) {
    return reduce((long) left * right);
  }

  /** A negative {@code exponent} yields a power of the multiplicative inverse. */
  int computePower(int base, int exponent) {
    return BigInteger.valueOf(base)
        .modPow(BigInteger.valueOf(exponent), BigInteger.valueOf(value))
        .intValueExact();
  }

  /** The error message omits the offending value, which may be secret. */
  void checkResidues(int[] values, int offset, int count) {
    int max = value - 1;
    int signBits = 0;
    for (int i = offset; i < offset + count; i++) {
      signBits |= values[i] | (max - values[i]);
    }
    if (signBits < 0) {
      throw new IllegalArgumentException("a value is outside [0, q) for q = " + value);
    }
  }

  private static boolean isPrime(int oddNumber) {
    for (int divisor = 3; (long) divisor * divisor <= oddNumber; divisor += 2) {
      if (oddNumber % divisor == 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Modulus modulus && modulus.value == value;
  }

  @Override
  public int hashCode() {
    return value;
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
