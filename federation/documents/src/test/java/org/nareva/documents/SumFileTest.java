package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.documents.testing.TestFederation;
import org.nareva.documents.testing.TestFederation.Contribution;
import org.nareva.masking.Segment;
import org.nareva.protocol.RefusedException;

class SumFileTest {
  private static final List<Path> PAYLOADS = new ArrayList<>();
  private static RoundSpec spec;
  private static byte[] expectedBytes;
  private static int[] expectedFingerprint;

  @TempDir Path directory;

  @BeforeAll
  static void createPayloads(@TempDir Path payloadDirectory) throws IOException {
    int dimension = Segment.LENGTH + Segment.CHUNK_LENGTH + 3000;
    var federation = new TestFederation(payloadDirectory.resolve("f"), dimension, 8, List.of(8));
    spec = federation.createSpec(1, TestFederation.MODEL_HASH, federation.createRoundKeys(1));
    List<Contribution> contributions = federation.createContributions(spec);
    for (Contribution contribution : contributions) {
      PAYLOADS.add(
          Files.write(payloadDirectory.resolve("p" + PAYLOADS.size()), contribution.payload()));
    }
    expectedBytes =
        Arrays.copyOf(
            TestFederation.createPayload(
                spec,
                TestFederation.sumMasked(spec, contributions),
                contributions.stream().map(Contribution::shares).toList()),
            (int) spec.getVectorSize(PayloadKind.SUMMARY));
    expectedFingerprint =
        SiteHeader.sumFingerprints(TestFederation.getHeaders(contributions), spec);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "6, 3", "8, 4"})
  void anyPassesGiveTheSameSummary(int earlyCount, int passSize) throws Exception {
    Path path = Files.write(directory.resolve("sum"), new byte[expectedBytes.length + 1]);
    var sum = new SumFile(path, spec);
    for (int index = 0; index < earlyCount; index += passSize) {
      sum.addPayloads(PAYLOADS.subList(index, index + passSize));
    }
    MessageDigest digest = MessageDigest.getInstance("SHA-256");

    int[] fingerprint = sum.finishSum(PAYLOADS.subList(earlyCount, PAYLOADS.size()), digest);

    assertThat(fingerprint).isEqualTo(expectedFingerprint);
    assertThat(Arrays.mismatch(Files.readAllBytes(path), expectedBytes)).isEqualTo(-1);
    assertThat(digest.digest()).isEqualTo(digest.digest(expectedBytes));
  }

  @Test
  void damageBetweenPassesChangesTheFingerprint() throws Exception {
    Path path = directory.resolve("sum");
    var sum = new SumFile(path, spec);
    sum.addPayloads(PAYLOADS.subList(0, 4));
    byte[] bytes = Files.readAllBytes(path);
    Arrays.fill(bytes, bytes.length - 64, bytes.length, (byte) 0);
    Files.write(path, bytes);

    assertThat(sum.finishSum(PAYLOADS.subList(4, 8), MessageDigest.getInstance("SHA-256")))
        .isNotEqualTo(expectedFingerprint);
  }

  @Test
  void refusesATruncatedPayload() throws IOException {
    byte[] bytes = Files.readAllBytes(PAYLOADS.getFirst());
    Path payload = Files.write(directory.resolve("half"), Arrays.copyOf(bytes, bytes.length / 2));
    var sum = new SumFile(directory.resolve("sum"), spec);

    assertThatThrownBy(() -> sum.addPayloads(List.of(payload)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("truncated");
  }
}
