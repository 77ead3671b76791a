package org.nareva.masking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** The keystream of docs/design/masking.md, one AES block at a time. */
final class ReferenceStream {
  private final Cipher cipher;
  private final long substream;
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long counter;

  ReferenceStream(byte[] seed, String label) throws GeneralSecurityException {
    this(seed, label, 0);
  }

  @SuppressWarnings("InsecureCryptoUsage") // ECB is the raw block cipher under the counter mode.
  ReferenceStream(byte[] seed, String label, long substream) throws GeneralSecurityException {
    this.substream = substream;
    byte[] labelBytes = label.getBytes(UTF_8);
    ByteBuffer input = ByteBuffer.allocate(4 + labelBytes.length + seed.length);
    input.putInt(labelBytes.length).put(labelBytes).put(seed);
    byte[] key = MessageDigest.getInstance("SHA-256").digest(input.array());
    cipher = Cipher.getInstance("AES/ECB/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
  }

  long readWord() {
    if (!block.hasRemaining()) {
      byte[] counterBlock = ByteBuffer.allocate(16).putLong(substream).putLong(counter++).array();
      block = ByteBuffer.wrap(cipher.update(counterBlock)).order(ByteOrder.LITTLE_ENDIAN);
    }
    return Integer.toUnsignedLong(block.getInt());
  }

  /** Returns the NTT entries of one group of {@code a}. */
  int[] readGroup(int q) {
    int[] words = new int[8 * 2048];
    Arrays.setAll(words, _ -> (int) readWord());
    for (int i = 0; i < words.length; i++) {
      while (words[i] >= (1L << 31) - (1L << 32) % q) {
        words[i] = (int) readWord();
      }
    }
    return Arrays.stream(words).map(word -> Math.floorMod(word, q)).toArray();
  }

  int[] readResidues(int q, int count) {
    int[] residues = new int[count];
    for (int i = 0; i < count; ) {
      long product = readWord() * q;
      if (product % (1L << 32) >= (1L << 32) % q) {
        residues[i++] = (int) (product / (1L << 32));
      }
    }
    return residues;
  }
}
