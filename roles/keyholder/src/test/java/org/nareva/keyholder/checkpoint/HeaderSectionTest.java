package org.nareva.keyholder.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.testing.TestFederation;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;

class HeaderSectionTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final String OTHER_ID = "region-0-site-1";
  private static TestFederation federation;

  private final HeaderSection section = new HeaderSection();

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation = new TestFederation(directory, 100, 8, List.of(8));
  }

  @Test
  void keepsEachSitesHighestTotal() {
    Signed highest = signHeader(SITE_ID, SITE_ID, 3);
    Signed absent = signHeader(OTHER_ID, OTHER_ID, 1);

    ByteString merged =
        section.merge(
            encode(highest, absent),
            encode(signHeader(SITE_ID, SITE_ID, 2)),
            federation.getRoster());

    assertThat(HeaderSection.parseHeaders(merged).values()).containsExactly(highest, absent);
  }

  @Test
  void inheritsOneHonestHoldersHeaderDespiteTwoForgers() {
    Signed old = signHeader(SITE_ID, SITE_ID, 1);
    Signed highest = signHeader(SITE_ID, SITE_ID, 2);
    ByteString forged = encode(signHeader(OTHER_ID, SITE_ID, 9));

    ByteString inherited =
        section.inherit(
            ByteString.EMPTY,
            List.of(
                forged, forged, encode(old), ByteString.copyFromUtf8("invalid"), encode(highest)),
            federation.getRoster());

    assertThat(HeaderSection.parseHeaders(inherited).values()).containsExactly(highest);
  }

  @Test
  void inheritsARemovedSitesHeaderFromThreeHolders() {
    ByteString value = encode(signHeader(SITE_ID, "removed", 2));

    assertThat(
            section.inherit(ByteString.EMPTY, List.of(value, value, value), federation.getRoster()))
        .isEqualTo(value);
  }

  private static Signed signHeader(String signerId, String siteId, long round) {
    return SiteHeader.sign(
        federation.getNode(signerId).getIdentity(),
        Header.newBuilder()
            .setFederation(federation.getRoster().getFederation())
            .setSiteId(siteId)
            .setRound(round)
            .setCost(1)
            .setTotalSpent(round)
            .build());
  }

  private static ByteString encode(Signed... headers) {
    return HeaderSection.encodeHeaders(List.of(headers));
  }
}
