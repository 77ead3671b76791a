package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;
import static org.nareva.documents.testing.TestFederation.createRandom;
import static org.nareva.documents.testing.TestFederation.getHeaders;
import static org.nareva.documents.testing.TestFederation.sumMasked;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.testing.TestFederation;
import org.nareva.documents.testing.TestFederation.Contribution;
import org.nareva.masking.Ring;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.tensors.IntSource;

class UnmaskingTest {
  private static RoundSpec spec;
  private static List<Contribution> contributions;

  private final int[] keySum = new int[Ring.DEGREE];
  private final Map<Integer, int[]> shareSums = new HashMap<>();
  private final int[] maskedTotal = sumMasked(spec, contributions);
  private final int[] aggregate = new int[maskedTotal.length];
  private List<Header> headers = getHeaders(contributions);

  @BeforeAll
  static void createContributions(@TempDir Path directory) {
    var federation = new TestFederation(directory, 5000, 8, List.of(9));
    spec = federation.createSpec(1, MODEL_HASH, federation.createRoundKeys(1));
    contributions = federation.createContributions(spec);
  }

  @BeforeEach
  void sumKeysAndShares() {
    contributions.forEach(c -> Vectors.add(spec.getModulus(), keySum, 0, c.key(), 0, Ring.DEGREE));
    for (int index = 0; index < 7; index++) {
      int[] sum = new int[Ring.DEGREE];
      for (Contribution contribution : contributions) {
        String siteId = contribution.shares().getSiteId();
        var sealed = contribution.shares().getSealedShares(index);
        var keyPair = TestFederation.createKeyPair(index, 1);
        int[] share = ShareSealing.open(spec, siteId, keyPair, sealed).orElseThrow();
        Vectors.add(spec.getModulus(), sum, 0, share, 0, Ring.DEGREE);
      }
      shareSums.put(index + 1, sum);
    }
  }

  @Test
  void recoversExactSumDespiteAnyTwoWrongShareSums() throws IOException {
    for (int first = 1; first <= 7; first++) {
      for (int second = first + 1; second <= 7; second++) {
        Map<Integer, int[]> answers = new HashMap<>(shareSums);
        answers.put(first, new int[Ring.DEGREE]);
        answers.put(second, keySum);

        assertThat(unmask(answers).orElseThrow()).isEqualTo(keySum);
        assertThat(aggregate).isEqualTo(TestFederation.sumReleases(contributions));
      }
    }
    assertThat(maskedTotal).isEqualTo(sumMasked(spec, contributions));
  }

  @Test
  void ignoresMalformedShareSumsAndUnknownPoints() throws IOException {
    shareSums.put(0, keySum);
    shareSums.put(1, new int[3]);
    shareSums.get(2)[0] = -1;
    assertThat(unmask()).isPresent();

    shareSums.remove(3);
    assertThat(unmask()).isEmpty();
  }

  @Test
  void failsWithThreeWrongShareSums() throws IOException {
    for (int point = 1; point <= 3; point++) {
      shareSums.put(point, spec.createMask().sampleKey(createRandom("wrong " + point)));
    }

    assertThat(unmask()).isEmpty();
  }

  @Test
  void fingerprintDetectsAnErrorTooSmallForTheNormCheck() {
    maskedTotal[17] = spec.getModulus().reduce(maskedTotal[17] + 1L);

    assertThatThrownBy(this::unmask)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("fingerprint");
  }

  @Test
  void normCheckDetectsKeySumOfAnotherList() throws IOException {
    int[] removed = contributions.getLast().masked();
    for (int i = 0; i < removed.length; i++) {
      maskedTotal[i] = spec.getModulus().reduce((long) maskedTotal[i] - removed[i]);
    }
    headers = headers.subList(0, 8);

    assertThat(unmask()).isEmpty();
  }

  @Test
  void packsSeveralSegmentsAsTheyAreUnmasked(@TempDir Path directory) throws IOException {
    var federation = new TestFederation(directory, Segment.LENGTH + 40_000, 8, List.of(8));
    RoundSpec largeSpec = federation.createSpec(1, MODEL_HASH, federation.createRoundKeys(1));
    List<Contribution> large = federation.createContributions(largeSpec);
    int[] largeKeySum = new int[Ring.DEGREE];
    large.forEach(
        c -> Vectors.add(largeSpec.getModulus(), largeKeySum, 0, c.key(), 0, Ring.DEGREE));
    IntSource total = IntSource.wrap(sumMasked(largeSpec, large));
    Path file = directory.resolve("aggregate");

    try (OutputStream output = Files.newOutputStream(file)) {
      Unmasking.AggregateReader packer = values -> PackedAggregate.write(output, largeSpec, values);
      assertThat(Unmasking.removeMask(total, largeKeySum, largeSpec, getHeaders(large), packer))
          .isTrue();
    }

    int[] stored = PackedAggregate.open(file, largeSpec).toArray();
    assertThat(Arrays.mismatch(stored, TestFederation.sumReleases(large))).isEqualTo(-1);
  }

  @Test
  void readerThatSkipsValuesFailsTheFingerprint() {
    assertThatThrownBy(
            () -> Unmasking.removeMask(IntSource.wrap(maskedTotal), keySum, spec, headers, _ -> {}))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("fingerprint");
  }

  private Optional<int[]> unmask() throws IOException {
    return unmask(shareSums);
  }

  private Optional<int[]> unmask(Map<Integer, int[]> answers) throws IOException {
    return TestFederation.unmaskTotal(maskedTotal, answers, spec, headers, aggregate);
  }
}
