package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.Roster;
import org.nareva.documents.testing.TestFederation;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;

/** A mutated document is refused with a typed reason, or changes nothing that a rule protects. */
class DocumentFuzzTest {
  private static final int ITERATION_COUNT = 1000;

  private static TestFederation federation;
  private static Roster roster;
  private static RoundSpec spec;
  private static List<Signed> documents;

  @BeforeAll
  static void createDocuments(@TempDir Path directory) {
    federation = new TestFederation(directory, 100, 8, List.of(8));
    roster = federation.getRoster();
    spec = federation.createSpec(1, MODEL_HASH, federation.createRoundKeys(1).subList(0, 5));
    documents = TestFederation.getDocuments(federation.createContributions(spec));
  }

  @Test
  void refusesEveryMutatedSignedDocument() {
    fuzzSigned(documents.getFirst(), signed -> SiteHeader.verify(signed, spec, roster));
    fuzzSigned(federation.createRoundKey(0, 1), signed -> RoundKeys.verify(signed, roster, 1));
    fuzzSigned(
        ManifestApprovals.sign(federation.getHolder(0), MODEL_HASH),
        signed -> ManifestApprovals.verifyOne(signed, MODEL_HASH, roster));
  }

  @Test
  void acceptedSpecDiffersOnlyInTheAggregatorsChoices() {
    fuzz(
        spec.getBytes(),
        128,
        bytes ->
            assertThat(clearChoices(RoundSpec.verify(bytes, roster).getMessage()))
                .isEqualTo(clearChoices(spec.getMessage())));
  }

  @Test
  void acceptedManifestListsTheSameHeaders() {
    ByteString manifest = TestFederation.createManifest(spec.getBytes(), documents);
    List<Header> expected = RoundManifest.verify(manifest, roster).getHeaders();

    fuzz(
        manifest,
        manifest.size(),
        bytes -> assertThat(RoundManifest.verify(bytes, roster).getHeaders()).isEqualTo(expected));
  }

  /** A dishonest site signs whatever it likes, so these mutations pass the signature check. */
  @Test
  void acceptedSelfSignedHeaderMatchesTheSpec() {
    Signed document = documents.getFirst();
    String siteId = SiteHeader.parse(document).getSiteId();

    fuzz(
        document.getBody(),
        document.getBody().size(),
        bytes -> {
          Header mutated = SiteHeader.parse(document.toBuilder().setBody(bytes).build());
          Signed signed = SiteHeader.sign(federation.getIdentity(siteId), mutated);
          Header accepted = SiteHeader.verify(signed, spec, roster);
          assertThat(accepted.getSiteId()).isEqualTo(siteId);
          assertThat(accepted.getSpecHash()).isEqualTo(spec.getHash());
          assertThat(accepted.getCost()).isEqualTo(spec.getCost());
          assertThat(SiteHeader.sumFingerprints(List.of(accepted), spec))
              .containsExactly(accepted.getFingerprintList().toArray(Integer[]::new));
        });
  }

  private static Spec clearChoices(Spec message) {
    return message.toBuilder().clearModelHash().clearCheckedIn().build();
  }

  private static void fuzzSigned(Signed original, Consumer<Signed> verifier) {
    verifier.accept(original);
    Random random = new Random(1);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      Signed.Builder mutated = original.toBuilder();
      if (iteration % 4 == 0) {
        mutated.setSignature(mutate(original.getSignature(), 64, random));
      } else {
        mutated.setBody(mutate(original.getBody(), original.getBody().size(), random));
      }
      assertThatThrownBy(() -> verifier.accept(mutated.build()), "iteration %d", iteration)
          .isInstanceOf(RefusedException.class);
    }
  }

  /** Any exception other than a refusal fails the test. */
  private static void fuzz(ByteString original, int end, Consumer<ByteString> verifier) {
    verifier.accept(original);
    Random random = new Random(1);
    int refusalCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      try {
        verifier.accept(mutate(original, end, random));
      } catch (RefusedException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(ITERATION_COUNT / 2);
  }

  private static ByteString mutate(ByteString original, int end, Random random) {
    return ByteString.copyFrom(Mutations.mutate(original.toByteArray(), 0, end, random));
  }
}
