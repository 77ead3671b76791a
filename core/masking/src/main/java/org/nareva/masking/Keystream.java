package org.nareva.masking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * An AES-256-CTR CSPRNG, read as little-endian 32-bit words. The output does not depend on how
 * reads are split into calls. Not thread-safe.
 */
public final class Keystream implements RandomGenerator {
  /**
   * Small refills make the JIT reach its AES-CTR intrinsic sooner:
   * journal/privacy/masking-scheme.md.
   */
  private static final int WORD_COUNT = 512;

  private static final int WORDS_PER_COUNTER = 4;
  private static final byte[] ZEROS = new byte[WORD_COUNT * Integer.BYTES];
  private static final SecureRandom SEED_SOURCE = new SecureRandom();

  private final Cipher cipher;
  private final byte[] bytes = new byte[ZEROS.length];
  private final IntBuffer words =
      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  private int position = WORD_COUNT;

  private Keystream(Cipher cipher) {
    this.cipher = cipher;
  }

  /** Returns the deterministic stream for {@code seed}; distinct labels are independent. */
  public static Keystream fromSeed(byte[] seed, String label) {
    return fromSeed(seed, label, 0);
  }

  /** Returns the independent stream whose counter starts at {@code substream * 2^64}. */
  public static Keystream fromSeed(byte[] seed, String label, long substream) {
    return createStream(seed, label, substream, 0);
  }

  /**
   * Returns the stream of {@link #fromSeed(byte[], String, long)} after {@code wordCount} words.
   */
  static Keystream resumeStream(byte[] seed, String label, long substream, long wordCount) {
    Keystream stream = createStream(seed, label, substream, wordCount / WORDS_PER_COUNTER);
    for (int i = 0; i < wordCount % WORDS_PER_COUNTER; i++) {
      var _ = stream.nextInt();
    }
    return stream;
  }

  private static Keystream createStream(byte[] seed, String label, long substream, long counter) {
    try {
      byte[] labelBytes = label.getBytes(UTF_8);
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(labelBytes.length).array());
      digest.update(labelBytes);
      SecretKeySpec key = new SecretKeySpec(digest.digest(seed), "AES");
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      byte[] iv = ByteBuffer.allocate(2 * Long.BYTES).putLong(substream).putLong(counter).array();
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(iv));
      return new Keystream(cipher);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256 and AES-256-CTR", e);
    }
  }

  /** Returns a stream with a new 256-bit seed from the operating system. */
  public static Keystream createSecret() {
    byte[] seed = new byte[32];
    SEED_SOURCE.nextBytes(seed);
    return fromSeed(seed, "nareva/secret/v1");
  }

  @Override
  public int nextInt() {
    ensureWordAvailable();
    return words.get(position++);
  }

  @Override
  public long nextLong() {
    long low = Integer.toUnsignedLong(nextInt());
    return low | (long) nextInt() << Integer.SIZE;
  }

  /** Stores the next {@code count} words at {@code target[offset]}. */
  public void fillInts(int[] target, int offset, int count) {
    int end = Objects.checkFromIndexSize(offset, count, target.length) + count;
    for (int index = offset; index < end; ) {
      ensureWordAvailable();
      int length = Math.min(end - index, WORD_COUNT - position);
      Vectors.copyWords(bytes, position, target, index, length);
      position += length;
      index += length;
    }
  }

  /** Stores {@code count} exactly uniform residues, by Lemire's multiply-and-reject method. */
  public void fillResidues(Modulus modulus, int[] target, int offset, int count) {
    int end = Objects.checkFromIndexSize(offset, count, target.length) + count;
    long q = modulus.getValue();
    long rejectedCount = Integer.remainderUnsigned(-(int) q, (int) q);
    for (int index = offset; index < end; ) {
      ensureWordAvailable();
      int limit = position + Math.min(end - index, WORD_COUNT - position);
      for (int i = position; i < limit; i++) {
        long product = Integer.toUnsignedLong(words.get(i)) * q;
        target[index] = (int) (product >>> Integer.SIZE);
        // Branch-free: the next word overwrites a rejected value.
        index += (int) ((rejectedCount - 1 - (product & 0xFFFFFFFFL)) >>> 63);
      }
      position = limit;
    }
  }

  /**
   * Fills {@code target} with signed words that are exactly uniform mod q. The few words above the
   * last whole multiple of q are replaced in order, which needs no compaction. Returns the number
   * of words read.
   */
  int fillUniformWords(Modulus modulus, int[] target) {
    int q = modulus.getValue();
    int maxWord = Integer.MAX_VALUE - Integer.remainderUnsigned(-q, q);
    fillInts(target, 0, target.length);
    int wordCount = target.length;
    for (int i = Vectors.findAbove(target, 0, maxWord);
        i < target.length;
        i = Vectors.findAbove(target, i, maxWord)) {
      target[i] = nextInt();
      wordCount++;
    }
    return wordCount;
  }

  /** Returns the next {@code count} uniform residues. */
  public int[] sampleResidues(Modulus modulus, int count) {
    int[] residues = new int[count];
    fillResidues(modulus, residues, 0, count);
    return residues;
  }

  private void ensureWordAvailable() {
    if (position == WORD_COUNT) {
      refillWords();
    }
  }

  private void refillWords() {
    try {
      cipher.update(ZEROS, 0, ZEROS.length, bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR rejected an output buffer of the input size", e);
    }
    position = 0;
  }
}
