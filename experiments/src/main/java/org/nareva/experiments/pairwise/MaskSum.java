package org.nareva.experiments.pairwise;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A signed sum of AES-256-CTR masks modulo 2^32. Any smaller power of two divides that modulus, so
 * no word is rejected and no sum is reduced.
 */
final class MaskSum {
  /** The buffers of one block stay in the L1 cache while all masks are added to it. */
  private static final int BLOCK_LENGTH = 1024;

  private static final int WARM_UP_COUNT = 4000;
  private static final int WORDS_PER_COUNTER = 4;
  private static final byte[] ZEROS = new byte[BLOCK_LENGTH * Integer.BYTES];

  private record Term(SecretKeySpec key, boolean isAdded) {}

  private final List<Term> terms = new ArrayList<>();

  /**
   * Expands masks on one thread until the JIT has had time to compile its AES-CTR intrinsic.
   * Otherwise all threads of the first round would run the far slower fallback.
   */
  static void warmUp() {
    MaskSum masks = new MaskSum();
    masks.addTerm(new SecretKeySpec(new byte[32], "AES"), true);
    masks.addTerm(new SecretKeySpec(new byte[32], "AES"), false);
    int[] values = new int[16 * BLOCK_LENGTH];
    for (int count = 0; count < WARM_UP_COUNT; count++) {
      masks.applyTo(values, 0, values.length);
    }
  }

  void addTerm(SecretKeySpec key, boolean isAdded) {
    terms.add(new Term(key, isAdded));
  }

  int getTermCount() {
    return terms.size();
  }

  /**
   * Adds the masks to {@code values} in {@code [start, end)}, which are multiples of 1024. Disjoint
   * ranges may be processed concurrently.
   */
  void applyTo(int[] values, int start, int end) {
    byte[] bytes = new byte[ZEROS.length];
    IntBuffer view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    int[] words = new int[BLOCK_LENGTH];
    int[] block = new int[BLOCK_LENGTH];
    try {
      Cipher[] ciphers = createCiphers(start);
      for (int offset = start; offset < end; offset += BLOCK_LENGTH) {
        System.arraycopy(values, offset, block, 0, BLOCK_LENGTH);
        for (int index = 0; index < ciphers.length; index++) {
          ciphers[index].update(ZEROS, 0, ZEROS.length, bytes);
          view.get(0, words);
          addWords(block, words, terms.get(index).isAdded() ? 0 : -1);
        }
        System.arraycopy(block, 0, values, offset, BLOCK_LENGTH);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide AES-256-CTR", e);
    }
  }

  private Cipher[] createCiphers(int start) throws GeneralSecurityException {
    byte[] counter = ByteBuffer.allocate(16).putInt(12, start / WORDS_PER_COUNTER).array();
    Cipher[] ciphers = new Cipher[terms.size()];
    for (int index = 0; index < ciphers.length; index++) {
      ciphers[index] = Cipher.getInstance("AES/CTR/NoPadding");
      ciphers[index].init(
          Cipher.ENCRYPT_MODE, terms.get(index).key(), new IvParameterSpec(counter));
    }
    return ciphers;
  }

  /** {@code signMask} is 0 to add and -1 to subtract. */
  private static void addWords(int[] block, int[] words, int signMask) {
    for (int i = 0; i < BLOCK_LENGTH; i++) {
      block[i] += (words[i] ^ signMask) - signMask;
    }
  }
}
