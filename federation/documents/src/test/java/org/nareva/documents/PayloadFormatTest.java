package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;
import static org.nareva.documents.testing.TestFederation.assertRefused;
import static org.nareva.documents.testing.TestFederation.createPayload;
import static org.nareva.documents.testing.TestFederation.getHeaders;
import static org.nareva.documents.testing.TestFederation.sumMasked;

import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.testing.TestFederation;
import org.nareva.documents.testing.TestFederation.Contribution;
import org.nareva.masking.Mask;
import org.nareva.masking.ModulusSwitch;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.SegmentMasker;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SiteShares;

class PayloadFormatTest {
  private static RoundSpec spec;
  private static List<Contribution> contributions;
  private static List<SiteShares> shares;
  private static Contribution first;

  @TempDir Path directory;

  @BeforeAll
  static void createContributions(@TempDir Path federationDirectory) {
    // Two whole chunks and a partial one.
    int dimension = 2 * PayloadFormat.CHUNK_LENGTH + 3000;
    var federation = new TestFederation(federationDirectory, dimension, 8, List.of(8));
    spec = federation.createSpec(1, MODEL_HASH, federation.createRoundKeys(1));
    contributions = federation.createContributions(spec);
    shares = contributions.stream().map(Contribution::shares).toList();
    first = contributions.getFirst();
  }

  @Test
  void sumOfSitePayloadsVerifiesAsRegionSummary() throws IOException {
    int[] sum = new int[spec.getPaddedLength()];
    for (Contribution contribution : contributions) {
      Path file = writeFile(contribution.payload());
      assertThat(PayloadFormat.verify(file, spec, List.of(contribution.getHeader())).getSitesList())
          .containsExactly(contribution.shares());
      PayloadFormat.addTo(sum, file, spec, PayloadKind.SITE);
    }
    Path summary = writeFile(createPayload(spec, sum, shares));

    assertThat(sum).isEqualTo(sumMasked(spec, contributions));
    assertThat(PayloadFormat.verify(summary, spec, getHeaders(contributions)).getSitesList())
        .isEqualTo(shares);
    assertThat(PayloadFormat.readShares(summary, spec, 8).getSitesList()).isEqualTo(shares);
  }

  @Test
  void sitePayloadIsSwitchedAndOpensToReleasePlusRoundingError() throws IOException {
    int[] release = new int[spec.getPaddedLength()];
    int[] contribution = release.clone();
    var output = new ByteArrayOutputStream();
    ShareBundle bundle = ShareBundle.newBuilder().addSites(first.shares()).build();

    Packing packing = spec.createPacking(PayloadKind.SITE);
    ByteBuffer packed = ByteBuffer.allocate((int) packing.getPackedSize(release.length));
    var masker =
        new SegmentMasker(
            spec.createMask(),
            first.key(),
            new Segment(0, 0, release.length),
            packing,
            spec.createFingerprint());
    for (int start = 0; start < release.length; start += Mask.GROUP_LENGTH) {
      int[] group = new int[Math.min(Mask.GROUP_LENGTH, release.length - start)];
      masker.maskNext(group, group.length, packed);
      System.arraycopy(group, 0, contribution, start, group.length);
    }
    int[] fingerprint = masker.finishSegment();
    output.write(packed.array(), 0, packed.position());
    bundle.writeTo(output);

    int uploadBits = spec.getMessage().getUploadBits();
    assertThat(output.size())
        .isEqualTo(release.length / 8 * uploadBits + bundle.getSerializedSize());
    int maxError = new ModulusSwitch(spec.getModulus(), uploadBits).getMaxError();
    assertThat(Arrays.stream(contribution).map(Math::abs).max()).hasValue(maxError);
    Header header =
        first.getHeader().toBuilder()
            .clearFingerprint()
            .addAllFingerprint(Ints.asList(fingerprint))
            .build();
    Path file = writeFile(output.toByteArray());
    PayloadFormat.verify(file, spec, List.of(header));
    int[] opened = new int[release.length];
    PayloadFormat.addTo(opened, file, spec, PayloadKind.SITE);
    spec.createMask().remove(opened, first.key());
    assertThat(opened).isEqualTo(contribution);
  }

  @Test
  void refusesSummaryThatOmitsOneListedVector() {
    int[] sumOfSeven = sumMasked(spec, contributions.subList(0, 7));

    assertRefused(Reason.FINGERPRINT_MISMATCH, () -> verifySummary(sumOfSeven, shares));
  }

  @Test
  void refusesMissingReorderedOrSubstitutedShares() {
    int[] sum = sumMasked(spec, contributions);
    SiteShares substituted =
        first.shares().toBuilder().setSealedShares(6, shares.get(1).getSealedShares(6)).build();

    assertRefused(Reason.INVALID_SHARES, () -> verifySummary(sum, shares.subList(0, 7)));
    assertRefused(Reason.INVALID_SHARES, () -> verifySummary(sum, shares.reversed()));
    assertRefused(
        Reason.INVALID_SHARES,
        () -> verifyFirst(createPayload(spec, first.masked(), List.of(substituted))));
  }

  @Test
  void refusesValueOutsideTheModulus() {
    byte[] payload = first.payload().clone();
    int vectorSize = (int) spec.getVectorSize(PayloadKind.SITE);
    Arrays.fill(payload, vectorSize - 4, vectorSize, (byte) 0xff);

    assertRefused(Reason.MALFORMED, () -> verifyFirst(payload));
    assertRefused(
        Reason.MALFORMED,
        () ->
            PayloadFormat.addTo(
                new int[spec.getPaddedLength()], writeFile(payload), spec, PayloadKind.SITE));
  }

  @Test
  void refusesOversizedFileWithoutReadingIt() throws IOException {
    Path file = writeFile(first.payload());
    try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }

    assertRefused(
        Reason.MALFORMED, () -> PayloadFormat.verify(file, spec, List.of(first.getHeader())));
    assertRefused(Reason.MALFORMED, () -> PayloadFormat.readShares(file, spec, 1));
  }

  @Test
  void refusesTruncatedVector() {
    byte[] truncated =
        Arrays.copyOf(first.payload(), (int) spec.getVectorSize(PayloadKind.SITE) - 1);

    assertRefused(
        Reason.MALFORMED,
        () ->
            PayloadFormat.addTo(
                new int[spec.getPaddedLength()], writeFile(truncated), spec, PayloadKind.SITE));
  }

  @Test
  void refusesEveryFuzzedPayload() {
    Random random = new Random(1);
    int vectorSize = (int) spec.getVectorSize(PayloadKind.SITE);
    for (int iteration = 0; iteration < 1000; iteration++) {
      // Half of the mutations fall on the end of the vector and the trailer's framing.
      byte[] mutated =
          iteration % 2 == 0
              ? Mutations.mutate(first.payload(), random)
              : Mutations.mutate(first.payload(), vectorSize - 8, vectorSize + 32, random);
      assertThatThrownBy(() -> verifyFirst(mutated), "iteration %d", iteration)
          .isInstanceOf(RefusedException.class);
    }
  }

  private void verifyFirst(byte[] payload) throws IOException {
    PayloadFormat.verify(writeFile(payload), spec, List.of(first.getHeader()));
  }

  private void verifySummary(int[] sum, List<SiteShares> trailer) throws IOException {
    Path file = writeFile(createPayload(spec, sum, trailer));
    PayloadFormat.verify(file, spec, getHeaders(contributions));
  }

  private Path writeFile(byte[] content) throws IOException {
    Path file = directory.resolve("payload");
    Files.deleteIfExists(file);
    return Files.write(file, content);
  }
}
