package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;
import static org.nareva.documents.testing.TestFederation.assertRefused;
import static org.nareva.documents.testing.TestFederation.createKeyPair;
import static org.nareva.documents.testing.TestFederation.createRandom;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.documents.testing.TestFederation;
import org.nareva.masking.Shamir;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

class ShareSealingTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final ShareSealing.KeyPair KEY_PAIR = createKeyPair(0, 1);

  private static TestFederation federation;
  private static RoundSpec spec;
  private static int[] share;
  private static ByteString sealedShare;

  @BeforeAll
  static void sealShare(@TempDir Path directory) {
    federation = new TestFederation(directory, 100, 8, List.of(8));
    spec = federation.createSpec(1, MODEL_HASH, federation.createRoundKeys(1));
    share = spec.createMask().sampleKey(createRandom("share"));
    sealedShare =
        ShareSealing.seal(spec, SITE_ID, KEY_PAIR.getPublicKey(), share, createRandom("seal"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000000000000000000000000000000000000000000000000000080",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0200000000000000000000000000000000000000000000000000000000000000",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f11d7",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
        "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"
      })
  void acceptsAPointExactlyIfAnAgreementSucceeds(String hex) {
    byte[] point = HexFormat.of().parseHex(hex);
    ByteString valid = ShareSealing.generateKeyPair(createRandom("holder")).getPublicKey();
    ByteString key =
        valid.substring(0, valid.size() - point.length).concat(ByteString.copyFrom(point));
    assertThat(ShareSealing.isValidPublicKey(key))
        .isEqualTo(X25519.calculateAgreement(new byte[32], 0, point, 0, new byte[32], 0));
  }

  @Test
  void opensOnlyWithTheSameKeySpecAndSite() {
    RoundSpec otherSpec =
        federation.createSpec(1, Hashes.compute(MODEL_HASH), federation.createRoundKeys(1));

    assertThat(ShareSealing.open(spec, SITE_ID, KEY_PAIR, sealedShare)).contains(share);
    assertThat(ShareSealing.open(spec, SITE_ID, createKeyPair(1, 1), sealedShare)).isEmpty();
    assertThat(ShareSealing.open(otherSpec, SITE_ID, KEY_PAIR, sealedShare)).isEmpty();
    assertThat(ShareSealing.open(spec, "region-0-site-1", KEY_PAIR, sealedShare)).isEmpty();
  }

  @Test
  void derivesBothEncapsulationsFromTheInjectedRandomness() {
    ByteString publicKey = KEY_PAIR.getPublicKey();
    ByteString same = ShareSealing.seal(spec, SITE_ID, publicKey, share, createRandom("seal"));
    ByteString other = ShareSealing.seal(spec, SITE_ID, publicKey, share, createRandom("other"));

    assertThat(same).isEqualTo(sealedShare);
    assertThat(other.substring(0, 1088)).isNotEqualTo(same.substring(0, 1088));
    assertThat(other.substring(1088, 1120)).isNotEqualTo(same.substring(1088, 1120));
  }

  @Test
  void rejectsCorruptTruncatedAndLowOrderCiphertexts() {
    for (int index = 0; index < sealedShare.size(); index += 37) {
      byte[] corrupt = sealedShare.toByteArray();
      corrupt[index] ^= 1;
      assertThat(ShareSealing.open(spec, SITE_ID, KEY_PAIR, ByteString.copyFrom(corrupt)))
          .isEmpty();
      assertThat(ShareSealing.open(spec, SITE_ID, KEY_PAIR, sealedShare.substring(0, index)))
          .isEmpty();
    }
    ByteString zeros = ByteString.copyFrom(new byte[sealedShare.size()]);
    assertThat(ShareSealing.open(spec, SITE_ID, KEY_PAIR, zeros)).isEmpty();
  }

  @Test
  void sealsSharesAtRosterPointsWhenHoldersAreAbsent() {
    List<Signed> keys = federation.createRoundKeys(1).subList(2, 7);
    RoundSpec fiveKeySpec = federation.createSpec(1, MODEL_HASH, keys);
    var contribution = federation.createContribution(fiveKeySpec, SITE_ID, 0);

    int[][] shares = new int[5][];
    for (int index = 0; index < 5; index++) {
      ByteString sealed = contribution.shares().getSealedShares(index);
      shares[index] =
          ShareSealing.open(fiveKeySpec, SITE_ID, createKeyPair(index + 2, 1), sealed)
              .orElseThrow();
    }

    assertThat(new Shamir(spec.getModulus(), 5).interpolate(new int[] {3, 4, 5, 6, 7}, shares))
        .isEqualTo(contribution.key());
  }

  @Test
  void anyFiveOfFiveSeedsAndTwoFullSharesYieldTheKeyAndNoFourDo() {
    var sharedKey = ShareSealing.createSharedKey(spec, SITE_ID, createRandom("key"));
    int fullSize = sealedShare.size();
    assertThat(sharedKey.sealedShares())
        .extracting(ByteString::size)
        .containsExactly(1168, 1168, 1168, 1168, 1168, fullSize, fullSize);
    int[][] shares = new int[7][];
    for (int index = 0; index < shares.length; index++) {
      ByteString sealed = sharedKey.sealedShares().get(index);
      shares[index] =
          ShareSealing.open(spec, SITE_ID, createKeyPair(index, 1), sealed).orElseThrow();
    }

    for (int subset : IntStream.range(1, 128).toArray()) {
      int[] points =
          IntStream.rangeClosed(1, 7).filter(x -> ((subset >> (x - 1)) & 1) == 1).toArray();
      int[][] selected = Arrays.stream(points).mapToObj(x -> shares[x - 1]).toArray(int[][]::new);
      int[] result = new Shamir(spec.getModulus(), 1).interpolate(points, selected);
      assertThat(Arrays.equals(result, sharedKey.key())).isEqualTo(points.length >= 5);
    }
  }

  @Test
  void refusesSignedPublicKeysThatNoSiteCouldSealTo() {
    byte[] lowOrderPoint = KEY_PAIR.getPublicKey().toByteArray();
    Arrays.fill(lowOrderPoint, 1184, 1216, (byte) 0);
    byte[] orderFourPoint = lowOrderPoint.clone();
    orderFourPoint[1184] = 1;
    byte[] unreducedCoefficients = KEY_PAIR.getPublicKey().toByteArray();
    Arrays.fill(unreducedCoefficients, 0, 12, (byte) 0xff);

    for (byte[] publicKey :
        List.of(lowOrderPoint, orderFourPoint, unreducedCoefficients, new byte[32])) {
      Signed signed =
          RoundKeys.sign(
              federation.getHolder(0), federation.getRoster(), 1, ByteString.copyFrom(publicKey));
      assertRefused(Reason.INVALID_SPEC, () -> RoundKeys.verify(signed, federation.getRoster(), 1));
    }
  }
}
