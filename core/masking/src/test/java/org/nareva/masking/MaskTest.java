package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.nareva.masking.Ring.DEGREE;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MaskTest {
  private final Keystream random = Fixtures.createStream();

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void matchesSchoolbookProductInFullAndPartialGroups(Modulus modulus) throws Exception {
    int q = modulus.getValue();
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    int[] masked = new int[11 * DEGREE];
    mask.apply(masked, key);

    ReferenceStream stream = new ReferenceStream(Fixtures.SPEC_HASH, "nareva/mask/v2");
    int[] keyCoefficients = interpolateCoefficients(key, q);
    for (int start = 0; start < masked.length; start += 8 * DEGREE) {
      int[] group = stream.readGroup(q);
      int[] expected = new int[group.length];
      for (int lane = 0; lane < 8; lane++) {
        int[] coefficients = interpolateCoefficients(selectLane(group, lane), q);
        int[] product = multiplySchoolbook(coefficients, keyCoefficients, q);
        for (int j = 0; j < DEGREE; j++) {
          expected[8 * j + lane] = product[j];
        }
      }
      int count = Math.min(group.length, masked.length - start);
      assertThat(Arrays.copyOfRange(masked, start, start + count))
          .isEqualTo(Arrays.copyOf(expected, count));
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void segmentMaskerPacksTheMaskedVectorAndDetectsAWrongMask(Modulus modulus) {
    int q = modulus.getValue();
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    int[] values = random.ints(Segment.LENGTH + 11 * DEGREE, 1 - q, q).toArray();
    int[] expected = values.clone();
    mask.apply(expected, key);
    var packing = new Packing(modulus);
    var fingerprint = new Fingerprint(modulus, Fixtures.SPEC_HASH);
    ByteBuffer packed = ByteBuffer.allocate((int) packing.getPackedSize(values.length));

    List<SegmentMasker> maskers = new ArrayList<>();
    for (Segment segment : Segment.split(values.length)) {
      maskers.add(new SegmentMasker(mask, key, segment, packing, fingerprint));
      for (int start = segment.start(); start < segment.end(); start += Mask.GROUP_LENGTH) {
        int end = Math.min(start + Mask.GROUP_LENGTH, segment.end());
        maskers.getLast().maskNext(Arrays.copyOfRange(values, start, end), end - start, packed);
      }
    }

    int[] actual = new int[values.length];
    packing.unpack(packed.flip(), actual, 0, actual.length);
    assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
    assertThat(maskers.stream().map(SegmentMasker::finishSegment).reduce(fingerprint::add))
        .hasValue(fingerprint.compute(expected));
    key[7] = (key[7] + 1) % q;
    assertThatIllegalStateException().isThrownBy(maskers.getLast()::finishSegment);
  }

  @Test
  void checksumMatchesOnlyTheSumOfTheAppliedMask() {
    var mask = new Mask(Modulus.of(1_032_193), new byte[32]);
    int[] key = mask.sampleKey(Keystream.fromSeed(new byte[0], "key"));
    int[] values = new int[3 * Mask.GROUP_LENGTH];
    for (int error = 0; error < 2; error++) {
      Arrays.fill(values, 0);
      Mask.Cursor cursor =
          mask.startApplyingWithChecksum(key, new Segment(1, Segment.LENGTH, values.length));
      cursor.transformNext(values, 0, values.length);
      long sum = Vectors.computeSum(values, 0, values.length);
      assertThat(cursor.hasChecksum(key, sum + error)).isEqualTo(error == 0);
    }
  }

  @Test
  void chunksMatchWholeVectorAndCannotFollowPartialGroup() {
    Mask mask = new Mask(Fixtures.LARGEST, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    int[] expected = new int[Mask.GROUP_LENGTH + DEGREE];
    mask.apply(expected, key);
    int[] actual = new int[expected.length];
    Mask.Cursor cursor = mask.startApplying(key, new Segment(0, 0, actual.length));
    cursor.transformNext(actual, 0, Mask.GROUP_LENGTH);
    cursor.transformNext(actual, Mask.GROUP_LENGTH, DEGREE);
    assertThat(actual).isEqualTo(expected);
    assertThatIllegalStateException().isThrownBy(() -> cursor.transformNext(actual, 0, DEGREE));
  }

  /** The key of all ones is the ring's unit, so the mask is {@code a} itself. */
  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void laterSegmentsHaveOwnStreamsOrContinueTheSingleStream(Modulus modulus) throws Exception {
    int q = modulus.getValue();
    int[] key = new int[DEGREE];
    Arrays.fill(key, 1);
    Segment segment = Segment.split(2 * Segment.LENGTH + Mask.GROUP_LENGTH).getLast();
    var singleStream = new ReferenceStream(Fixtures.SPEC_HASH, "nareva/mask/v2");
    for (int start = 0; start < segment.start(); start += Mask.GROUP_LENGTH) {
      var _ = singleStream.readGroup(q);
    }
    var ownStream = new ReferenceStream(Fixtures.SPEC_HASH, "nareva/mask/v2", segment.index());

    assertThat(computeFirstLane(Mask.withSingleStream(modulus, Fixtures.SPEC_HASH), key, segment))
        .isEqualTo(interpolateCoefficients(selectLane(singleStream.readGroup(q), 0), q));
    assertThat(computeFirstLane(new Mask(modulus, Fixtures.SPEC_HASH), key, segment))
        .isEqualTo(interpolateCoefficients(selectLane(ownStream.readGroup(q), 0), q));
  }

  private static int[] computeFirstLane(Mask mask, int[] key, Segment segment) {
    int[] values = new int[segment.length()];
    mask.startApplying(key, segment).transformNext(values, 0, values.length);
    return selectLane(values, 0);
  }

  @Test
  void matchesDocumentedTestVector() {
    Modulus modulus = Fixtures.SMALLEST;
    int[] values = new int[2 * DEGREE];
    new Mask(modulus, Fixtures.SPEC_HASH).apply(values, IntStream.range(0, DEGREE).toArray());
    ByteBuffer packed = ByteBuffer.allocate(4 * values.length);
    new Packing(modulus).pack(values, 0, values.length, packed);
    assertThat(Arrays.copyOf(values, 4)).containsExactly(4065, 9430, 8464, 3943);
    assertThat(Arrays.copyOfRange(values, 2048, 2052)).containsExactly(8031, 795, 1264, 8947);
    assertThat(packed.getLong(0)).isEqualTo(0xe18f59d8d6a440b7L);
    assertThat(new Fingerprint(modulus, Fixtures.SPEC_HASH).compute(values))
        .containsExactly(9426, 4162, 2470, 6026, 2434);
  }

  @ParameterizedTest
  @MethodSource({Fixtures.EDGE_MODULI, Fixtures.ALL_WIDTHS})
  void keySumUnmasksSumAtBothEndsOfTheRange(Modulus modulus) {
    int siteCount = 8;
    int maxMagnitude = modulus.getValue() / 2 / siteCount;
    int[] release = new int[9 * DEGREE];
    Arrays.setAll(release, i -> (i % 3 - 1) * maxMagnitude);
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] sum = new int[release.length];
    int[] keySum = new int[DEGREE];
    for (int site = 0; site < siteCount; site++) {
      int[] key = mask.sampleKey(random);
      int[] payload = release.clone();
      mask.apply(payload, key);
      Vectors.add(modulus, sum, 0, payload, 0, sum.length);
      Vectors.add(modulus, keySum, 0, key, 0, DEGREE);
    }
    mask.remove(sum, keySum);
    assertThat(sum).isEqualTo(Arrays.stream(release).map(x -> x * siteCount).toArray());
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void transformIsExactForExtremeInputs(Modulus modulus) {
    int q = modulus.getValue();
    int[] evaluations = new int[DEGREE];
    Arrays.setAll(evaluations, i -> i < DEGREE / 2 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
    double[] data = new double[Mask.GROUP_LENGTH];
    int[] entries = IntStream.range(0, data.length).map(i -> evaluations[i / 8]).toArray();
    double[] factors = new double[DEGREE];
    Arrays.fill(factors, q - 1);
    new InverseNtt(modulus).transformProduct(entries, factors, data);
    int[] expected = interpolateCoefficients(evaluations, q);
    for (int i = 0; i < data.length; i++) {
      assertThat(modulus.reduce((long) data[i]))
          .isEqualTo(modulus.multiply(expected[i / 8], -DEGREE));
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void roundTripCentersAnyInteger(Modulus modulus) {
    int half = modulus.getValue() / 2;
    int[] edges = {Integer.MIN_VALUE, Integer.MAX_VALUE, half, half + 1, -half, -half - 1, 0};
    int[] values = new int[DEGREE];
    Arrays.setAll(values, i -> edges[i % edges.length]);
    int[] expected = Arrays.stream(values).map(x -> modulus.center(modulus.reduce(x))).toArray();
    Mask mask = new Mask(modulus, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    mask.apply(values, key);
    mask.remove(values, key);
    assertThat(values).isEqualTo(expected);
  }

  @Test
  void rejectsPartialBlockAndInvalidKey() {
    Mask mask = new Mask(Fixtures.SMALLEST, Fixtures.SPEC_HASH);
    int[] key = mask.sampleKey(random);
    assertThatIllegalArgumentException().isThrownBy(() -> mask.apply(new int[DEGREE + 1], key));
    assertThatIllegalArgumentException().isThrownBy(() -> mask.apply(new int[DEGREE], new int[1]));
    key[7] = Fixtures.SMALLEST.getValue();
    assertThatIllegalArgumentException().isThrownBy(() -> mask.remove(new int[DEGREE], key));
  }

  private static int[] selectLane(int[] group, int lane) {
    return IntStream.range(0, DEGREE).map(i -> group[8 * i + lane]).toArray();
  }

  /** The quadratic-time definition of the inverse NTT in docs/design/masking.md. */
  private static int[] interpolateCoefficients(int[] evaluations, int q) {
    long base = 2;
    while (computePower(base, (q - 1) / 2, q) != q - 1) {
      base++;
    }
    long root = computePower(base, (q - 1) / 4096, q);
    int[] coefficients = new int[DEGREE];
    for (int i = 0; i < DEGREE; i++) {
      long inversePoint = computePower(root, -(2 * (Integer.reverse(i) >>> 21) + 1), q);
      long term = Math.floorMod(evaluations[i] * computePower(DEGREE, -1, q), q);
      for (int j = 0; j < DEGREE; j++) {
        coefficients[j] = (int) ((coefficients[j] + term) % q);
        term = term * inversePoint % q;
      }
    }
    return coefficients;
  }

  private static int[] multiplySchoolbook(int[] left, int[] right, int q) {
    int[] product = new int[DEGREE];
    for (int i = 0; i < DEGREE; i++) {
      for (int j = 0; j < DEGREE; j++) {
        long sign = i + j < DEGREE ? 1 : -1;
        int k = (i + j) % DEGREE;
        product[k] = Math.floorMod(product[k] + sign * left[i] * right[j], q);
      }
    }
    return product;
  }

  private static long computePower(long base, int exponent, int q) {
    return BigInteger.valueOf(base)
        .modPow(BigInteger.valueOf(exponent), BigInteger.valueOf(q))
        .longValueExact();
  }
}
