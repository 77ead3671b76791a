package org.nareva.documents;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.nareva.config.Roster;
import org.nareva.masking.Keystream;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;
import org.nareva.masking.Shamir;

/**
 * Seals key shares with HPKE (RFC 9180, base mode: X-Wing, HKDF-SHA256, AES-256-GCM).
 *
 * <p>A sealed share is the encapsulated key followed by the ciphertext of either 2048 packed
 * residues or a seed that expands to them. The associated data is the spec's hash followed by the
 * site's id, so a share cannot be replayed for another spec or site. Anyone can seal: only the hash
 * in the signed header authenticates a share.
 */
public final class ShareSealing {
  private static final byte[] INFO = "nareva.key-share.v1".getBytes(StandardCharsets.US_ASCII);
  private static final int PUBLIC_KEY_SIZE = 1216;
  private static final int ENCAPSULATION_SIZE = 1120;
  private static final int TAG_SIZE = 16;
  private static final int SHARE_SEED_SIZE = 32;
  private static final int KEY_SEED_SIZE = 32;
  private static final int ENCAPSULATION_SEED_SIZE = 64;

  private static final BigInteger FIELD_PRIME =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

  /** The u-coordinates of the points of order 2, 4 or 8 on Curve25519 and its twist. */
  private static final Set<BigInteger> LOW_ORDER_POINTS =
      Set.of(
          BigInteger.ZERO,
          BigInteger.ONE,
          FIELD_PRIME.subtract(BigInteger.ONE),
          new BigInteger("b8495f16056286fdb1329ceb8d09da6ac49ff1fae35616aeb8413b7c7aebe0", 16),
          new BigInteger("57119fd0dd4e22d8868e1c58c45c44045bef839c55b1d0b1248c50a3bc959c5f", 16));

  private ShareSealing() {}

  /** A holder's key pair for one round. The private key cannot be serialized or printed. */
  public static final class KeyPair {
    private final AsymmetricCipherKeyPair keys;
    private final ByteString publicKey;

    private KeyPair(AsymmetricCipherKeyPair keys, ByteString publicKey) {
      this.keys = keys;
      this.publicKey = publicKey;
    }

    public ByteString getPublicKey() {
      return publicKey;
    }
  }

  /** Generates a key pair. {@code random} must be cryptographically secure. */
  public static KeyPair generateKeyPair(RandomGenerator random) {
    byte[] seed = new byte[KEY_SEED_SIZE];
    random.nextBytes(seed);
    HPKE hpke = createHpke();
    AsymmetricCipherKeyPair keys = hpke.deriveKeyPair(seed);
    Arrays.fill(seed, (byte) 0);
    return new KeyPair(keys, ByteString.copyFrom(hpke.serializePublicKey(keys.getPublic())));
  }

  /** A new mask key, and its sealed shares in the order of the spec's round keys. */
  @SuppressWarnings("ArrayRecordComponent") // The key is used as an array, and never compared.
  public record SharedKey(int[] key, List<ByteString> sealedShares) {}

  /** A new mask key, and the seeds of the first 5 holders' shares, which determine it. */
  public static final class MaskKey {
    private final byte[][] seeds = new byte[Roster.KEY_THRESHOLD][SHARE_SEED_SIZE];
    private final int[] entries;

    /** {@code random} is secret. */
    public MaskKey(MaskTerms terms, Keystream random) {
      int[][] shares = new int[seeds.length][];
      for (int index = 0; index < seeds.length; index++) {
        random.nextBytes(seeds[index]);
        shares[index] = expandSeed(terms.modulus(), seeds[index]);
      }
      int[] points = Ints.toArray(terms.holderPoints().subList(0, seeds.length));
      entries = new Shamir(terms.modulus(), seeds.length).interpolate(points, shares);
      Arrays.stream(shares).forEach(share -> Arrays.fill(share, 0));
    }

    public int[] getEntries() {
      return entries;
    }
  }

  /** Draws a mask key, and seals it with {@link #sealKey}. */
  public static SharedKey createSharedKey(RoundSpec spec, String siteId, Keystream random) {
    var key = new MaskKey(spec.getMaskTerms(), random);
    return new SharedKey(key.entries, sealKey(spec, siteId, key, random));
  }

  /**
   * Returns the sealed shares in the order of the spec's round keys, and erases the key's seeds.
   *
   * @throws IllegalStateException if the shares do not interpolate to the key, as when it was drawn
   *     for other holders or sealed before
   */
  public static List<ByteString> sealKey(
      RoundSpec spec, String siteId, MaskKey key, Keystream random) {
    int threshold = Roster.KEY_THRESHOLD;
    List<HolderKey> holderKeys = spec.getHolderKeys();
    int[] points = holderKeys.stream().mapToInt(HolderKey::point).toArray();
    int[][] shares = new int[points.length][];
    Shamir shamir = new Shamir(spec.getModulus(), threshold);
    List<ByteString> sealedShares = new ArrayList<>();
    for (int index = 0; index < points.length; index++) {
      ByteString publicKey = holderKeys.get(index).publicKey();
      if (index < threshold) {
        shares[index] = expandSeed(spec.getModulus(), key.seeds[index]);
        sealedShares.add(sealBytes(spec, siteId, publicKey, key.seeds[index], random));
      } else {
        shares[index] =
            shamir.evaluateAt(
                points[index], Arrays.copyOf(points, threshold), Arrays.copyOf(shares, threshold));
        sealedShares.add(seal(spec, siteId, publicKey, shares[index], random));
      }
    }
    // Adjacent windows share the key and 4 points, so all shares lie on one polynomial.
    for (int end = threshold; end <= points.length; end++) {
      int[] interpolated =
          shamir.interpolate(
              Arrays.copyOfRange(points, end - threshold, end),
              Arrays.copyOfRange(shares, end - threshold, end));
      if (!Arrays.equals(interpolated, key.entries)) {
        throw new IllegalStateException(
            "the shares of " + siteId + " do not interpolate to its key");
      }
    }
    Arrays.stream(shares).forEach(share -> Arrays.fill(share, 0));
    return List.copyOf(sealedShares);
  }

  /** Seals 2048 residues. {@code random} must be cryptographically secure. */
  public static ByteString seal(
      RoundSpec spec, String siteId, ByteString publicKey, int[] share, RandomGenerator random) {
    byte[] plaintext = new byte[getPackedShareSize(spec)];
    spec.createPacking().pack(share, 0, Ring.DEGREE, ByteBuffer.wrap(plaintext));
    return sealBytes(spec, siteId, publicKey, plaintext, random);
  }

  /** Seals {@code plaintext}, and erases it. */
  private static ByteString sealBytes(
      RoundSpec spec,
      String siteId,
      ByteString publicKey,
      byte[] plaintext,
      RandomGenerator random) {
    byte[] seed = new byte[ENCAPSULATION_SEED_SIZE];
    random.nextBytes(seed);
    try {
      HPKEContextWithEncapsulation context = createSender(publicKey, seed);
      byte[] ciphertext = context.seal(createAssociatedData(spec, siteId), plaintext);
      return ByteString.copyFrom(context.getEncapsulation())
          .concat(ByteString.copyFrom(ciphertext));
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException("AES-GCM encryption of a key share failed", e);
    } finally {
      Arrays.fill(plaintext, (byte) 0);
      Arrays.fill(seed, (byte) 0);
    }
  }

  /** Returns the share, or empty if it is not a share sealed to this key, spec and site. */
  public static Optional<int[]> open(
      RoundSpec spec, String siteId, KeyPair keyPair, ByteString sealedShare) {
    if (!hasValidSize(spec, sealedShare)) {
      return Optional.empty();
    }
    byte[] plaintext = new byte[0];
    try {
      plaintext =
          createHpke()
              .setupBaseR(
                  sealedShare.substring(0, ENCAPSULATION_SIZE).toByteArray(), keyPair.keys, INFO)
              .open(
                  createAssociatedData(spec, siteId),
                  sealedShare.substring(ENCAPSULATION_SIZE).toByteArray());
      if (plaintext.length == SHARE_SEED_SIZE) {
        return Optional.of(expandSeed(spec.getModulus(), plaintext));
      }
      int[] share = new int[Ring.DEGREE];
      spec.createPacking().unpack(ByteBuffer.wrap(plaintext), share, 0, Ring.DEGREE);
      return Optional.of(share);
    } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException e) {
      // In order: a wrong tag, a value outside the modulus, an X25519 point of low order.
      return Optional.empty();
    } finally {
      Arrays.fill(plaintext, (byte) 0);
    }
  }

  /** Returns the size in bytes of a sealed share that is not a seed. */
  static long getMaxSealedSize(RoundSpec spec) {
    return (long) ENCAPSULATION_SIZE + getPackedShareSize(spec) + TAG_SIZE;
  }

  /** Returns whether {@code sealedShare} has the size of a sealed seed or of sealed residues. */
  static boolean hasValidSize(RoundSpec spec, ByteString sealedShare) {
    return sealedShare.size() == ENCAPSULATION_SIZE + SHARE_SEED_SIZE + TAG_SIZE
        || sealedShare.size() == getMaxSealedSize(spec);
  }

  /**
   * Keeps a dishonest holder's key from making every site fail to seal. Decoding rejects unreduced
   * ML-KEM coefficients, and an X25519 agreement would fail on a point of low order.
   */
  static boolean isValidPublicKey(ByteString publicKey) {
    if (publicKey.size() != PUBLIC_KEY_SIZE) {
      return false;
    }
    try {
      byte[] bytes = publicKey.toByteArray();
      createHpke().deserializePublicKey(bytes);
      byte[] point =
          Arrays.copyOfRange(bytes, PUBLIC_KEY_SIZE - X25519.POINT_SIZE, PUBLIC_KEY_SIZE);
      Bytes.reverse(point);
      return !LOW_ORDER_POINTS.contains(new BigInteger(1, point).clearBit(255).mod(FIELD_PRIME));
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static HPKEContextWithEncapsulation createSender(ByteString publicKey, byte[] seed) {
    HPKE hpke = createHpke();
    return hpke.setupBaseS(hpke.deserializePublicKey(publicKey.toByteArray()), INFO, seed);
  }

  private static int[] expandSeed(Modulus modulus, byte[] seed) {
    return Keystream.fromSeed(seed, "nareva/share/v1").sampleResidues(modulus, Ring.DEGREE);
  }

  private static int getPackedShareSize(RoundSpec spec) {
    return Math.toIntExact(spec.createPacking().getPackedSize(Ring.DEGREE));
  }

  private static byte[] createAssociatedData(RoundSpec spec, String siteId) {
    return spec.getHash().concat(ByteString.copyFromUtf8(siteId)).toByteArray();
  }

  /** An HPKE instance holds digest state, so each operation creates its own. */
  private static HPKE createHpke() {
    return new HPKE(HPKE.mode_base, HPKE.kem_X_WING, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
  }
}
