package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.BigIntegers;

/**
 * Shamir sharing of a 32-byte secret. The share of site {@code i} is the value at {@code i + 1}.
 */
final class SecretSharing {
  static final int SECRET_LENGTH = 32;

  private static final int SHARE_LENGTH = SECRET_LENGTH + 1;
  private static final BigInteger PRIME =
      BigInteger.ONE.shiftLeft(256).add(BigInteger.valueOf(297));

  private SecretSharing() {}

  static Map<Integer, ByteString> splitSecret(
      byte[] secret, int threshold, Collection<Integer> holders, SecureRandom random) {
    List<BigInteger> coefficients = new ArrayList<>();
    for (int degree = threshold - 1; degree > 0; degree--) {
      // 128 extra bits make the bias of the reduction negligible.
      coefficients.add(new BigInteger(PRIME.bitLength() + 128, random).mod(PRIME));
    }
    coefficients.add(new BigInteger(1, secret));
    Map<Integer, ByteString> shares = new HashMap<>();
    for (int holder : holders) {
      BigInteger value = BigInteger.ZERO;
      for (BigInteger coefficient : coefficients) {
        value = value.multiply(getPoint(holder)).add(coefficient);
      }
      shares.put(
          holder,
          ByteString.copyFrom(BigIntegers.asUnsignedByteArray(SHARE_LENGTH, value.mod(PRIME))));
    }
    return shares;
  }

  /** Too few shares, or a wrong one, give a wrong secret and no error. */
  static byte[] combineShares(Map<Integer, ByteString> sharesByHolder) {
    BigInteger sum = BigInteger.ZERO;
    for (var share : sharesByHolder.entrySet()) {
      BigInteger numerator = new BigInteger(1, share.getValue().toByteArray());
      BigInteger denominator = BigInteger.ONE;
      for (int other : sharesByHolder.keySet()) {
        if (other != share.getKey()) {
          numerator = numerator.multiply(getPoint(other));
          denominator = denominator.multiply(BigInteger.valueOf((long) other - share.getKey()));
        }
      }
      sum = sum.add(numerator.multiply(BigIntegers.modOddInverseVar(PRIME, denominator)));
    }
    return BigIntegers.asUnsignedByteArray(SECRET_LENGTH, sum.mod(PRIME).clearBit(256));
  }

  private static BigInteger getPoint(int holder) {
    return BigInteger.valueOf(holder + 1L);
  }
}
