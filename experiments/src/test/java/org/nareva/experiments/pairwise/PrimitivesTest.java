package org.nareva.experiments.pairwise;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.experiments.pairwise.NodeProcess.ReleaseDrawn;
import org.nareva.experiments.pairwise.NodeProcess.RoundEnded;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;

class PrimitivesTest {
  @ParameterizedTest
  @ValueSource(bytes = {0, 1, -1})
  void recoversSecretFromAnyThresholdSubsetAndFromNoSmallerOne(byte fill) {
    byte[] secret = new byte[SecretSharing.SECRET_LENGTH];
    Arrays.fill(secret, fill);
    Set<Integer> holders = Set.of(0, 3, 4, 200, 1399);
    var shares = SecretSharing.splitSecret(secret, 3, holders, new SecureRandom());

    for (Set<Integer> subset : Sets.powerSet(holders)) {
      byte[] combined = SecretSharing.combineShares(Maps.filterKeys(shares, subset::contains));
      if (!subset.isEmpty()) {
        assertThat(Arrays.equals(combined, secret)).as("%s", subset).isEqualTo(subset.size() >= 3);
      }
    }
  }

  @Test
  void expandsRangesOfOneCounterModeStream() throws GeneralSecurityException {
    var key = new SecretKeySpec(new byte[32], "AES");
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(new byte[16]));
    int[] expected = new int[4096];
    ByteBuffer.wrap(cipher.doFinal(new byte[4 * expected.length]))
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .get(expected);
    MaskSum masks = new MaskSum();
    masks.addTerm(key, true);

    int[] actual = new int[expected.length];
    masks.applyTo(actual, 1024, 4096);
    masks.applyTo(actual, 0, 1024);

    assertThat(actual).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {12289, 1179649, 2013265921})
  void packsLosslesslyAtTheSizeOfTheProduct(int prime) {
    Modulus modulus = Modulus.of(prime);
    VectorCodec codec = new VectorCodec(modulus.getBitWidth());
    int[] values = new SplittableRandom(1).ints(2048, 0, prime).toArray();

    ByteString packed = codec.packValues(values, 0, values.length);
    int[] unpacked = new int[values.length];
    codec.addPacked(Arrays.copyOf(packed.toByteArray(), packed.size() + Long.BYTES), unpacked);
    codec.centerValues(unpacked);
    codec.centerValues(values);

    assertThat(packed.size()).isEqualTo(new Packing(modulus).getPackedSize(values.length));
    assertThat(unpacked).isEqualTo(values);
  }

  @Test
  void buildsRegularGraphsAndDetectsDisconnectedSurvivors() {
    var sites = ContiguousSet.closedOpen(0, 40);
    MaskGraph complete = new MaskGraph(sites, MaskGraph.COMPLETE, ByteString.EMPTY);
    MaskGraph sparse = new MaskGraph(sites, 10, ByteString.EMPTY);

    assertThat(sites).allMatch(site -> complete.getNeighbors(site).size() == 39);
    assertThat(sites).allMatch(site -> sparse.getNeighbors(site).size() == 10);
    assertThat(complete.getThreshold()).isEqualTo(27);
    assertThat(sparse.getThreshold()).isEqualTo(6);
    assertThat(sparse.isConnected(sites)).isTrue();
    Set<Integer> survivors = new HashSet<>(Sets.difference(sites, sparse.getNeighbors(0)));
    assertThat(sparse.isConnected(survivors)).isFalse();
  }

  @Test
  void rejectsSumThatDiffersFromTheListedReleases() {
    SumChecker checker = new SumChecker();
    checker.addRelease(new ReleaseDrawn(1, 0, 5));
    checker.addRelease(new ReleaseDrawn(1, 1, 7));
    checker.addRelease(new ReleaseDrawn(1, 2, 100));

    assertThat(checker.isExact(createResult(12))).isTrue();
    assertThat(checker.isExact(createResult(112))).isFalse();
  }

  private static RoundEnded createResult(long fingerprint) {
    return new RoundEnded(1, null, 0, Map.of(), Set.of(0, 1), 0, fingerprint);
  }
}
