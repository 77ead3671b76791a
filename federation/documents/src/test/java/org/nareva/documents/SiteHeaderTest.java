package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;
import static org.nareva.documents.testing.TestFederation.assertRefused;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nareva.config.Roster;
import org.nareva.documents.testing.TestFederation;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

class SiteHeaderTest {
  private static TestFederation federation;
  private static Roster roster;
  private static RoundSpec spec;
  private static List<Signed> documents;
  private static Header header;

  @BeforeAll
  static void createHeaders(@TempDir Path directory) {
    federation = new TestFederation(directory, 100, 8, List.of(8, 8));
    roster = federation.getRoster();
    spec = federation.createSpec(2, MODEL_HASH, federation.createRoundKeys(2));
    documents = TestFederation.getDocuments(federation.createContributions(spec));
    header = SiteHeader.parse(documents.getFirst());
  }

  static Stream<Named<UnaryOperator<Header.Builder>>> listInvalidEdits() {
    return Stream.of(
        Named.of("earlier round", h -> h.setRound(1)),
        Named.of("other spec", h -> h.setSpecHash(MODEL_HASH)),
        Named.of("other federation", h -> h.setFederation("other")),
        Named.of("lower cost", h -> h.setCost(h.getCost() - 1)),
        Named.of("higher cost", h -> h.setCost(h.getCost() + 1).setTotalSpent(Long.MAX_VALUE)),
        Named.of("total below cost", h -> h.setTotalSpent(h.getCost() - 1)),
        Named.of("no payload hash", h -> h.setPayload(h.getPayload().toBuilder().clearHash())),
        Named.of("short payload", h -> h.setPayload(h.getPayload().toBuilder().setSize(1))),
        Named.of("huge payload", h -> h.setPayload(h.getPayload().toBuilder().setSize(1L << 40))),
        Named.of("extra share hash", h -> h.addShareHashes(MODEL_HASH)),
        Named.of("empty share hash", h -> h.setShareHashes(6, ByteString.EMPTY)),
        Named.of("no fingerprint", Header.Builder::clearFingerprint),
        Named.of("negative fingerprint", h -> h.setFingerprint(0, -1)),
        Named.of("fingerprint of q", h -> h.setFingerprint(0, spec.getModulus().getValue())),
        Named.of("signer that is not a site", h -> h.setSiteId("region-0-replica-0")));
  }

  @ParameterizedTest
  @MethodSource("listInvalidEdits")
  void refusesCorrectlySignedHeaderThatViolatesTheSpec(UnaryOperator<Header.Builder> edit) {
    Signed edited = federation.signHeader(edit.apply(header.toBuilder()).build());

    assertRefused(Reason.INVALID_HEADER, () -> SiteHeader.verify(edited, spec, roster));
    assertRefused(Reason.INVALID_HEADER, () -> verifyRegionWithFirst(edited));
  }

  @Test
  void refusesSignatureOfAnotherSiteOrDomain() {
    Signed byAnotherSite = SiteHeader.sign(federation.getIdentity("region-0-site-1"), header);
    Signed inAnotherDomain =
        federation.getIdentity(header.getSiteId()).sign("nareva.approval.v1", header);

    for (Signed forged : List.of(byAnotherSite, inAnotherDomain)) {
      assertRefused(Reason.INVALID_SIGNATURE, () -> SiteHeader.verifySignature(forged, roster));
      assertRefused(Reason.INVALID_SIGNATURE, () -> verifyRegionWithFirst(forged));
    }
  }

  @Test
  void regionRequiresEightDistinctSitesOfItsOwn() {
    assertThat(verifyRegionWithFirst(documents.getFirst())).hasSize(8).startsWith(header);
    assertRefused(
        Reason.REGION_TOO_SMALL,
        () -> SiteHeader.verifyRegion("region-0", documents.subList(0, 7), spec, roster));
    assertRefused(Reason.DUPLICATE_SITE, () -> verifyRegionWithFirst(documents.get(1)));
    assertRefused(Reason.INVALID_HEADER, () -> verifyRegionWithFirst(documents.get(8)));
  }

  @Test
  void refusalDoesNotRepeatControlCharactersOfAnUnknownSiteId() {
    Header invented = header.toBuilder().setSiteId("a\nb" + "c".repeat(1000)).build();
    Signed document = Signed.newBuilder().setBody(invented.toByteString()).build();

    assertThatThrownBy(() -> SiteHeader.verifySignature(document, roster))
        .hasMessageContaining("'a?bccc")
        .satisfies(e -> assertThat(e.getMessage()).hasSizeLessThan(200));
  }

  private static List<Header> verifyRegionWithFirst(Signed first) {
    List<Signed> region = new ArrayList<>(documents.subList(0, 8));
    region.set(0, first);
    return SiteHeader.verifyRegion("region-0", region, spec, roster);
  }
}
