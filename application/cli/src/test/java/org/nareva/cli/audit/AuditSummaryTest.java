package org.nareva.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nareva.audit.AuditState;

class AuditSummaryTest {
  @Test
  void deniesNoContributionToALostVersion() {
    var site = new AuditSummary.Site("site", List.of(), /* inLatestVersion= */ false, 0);
    var restore = new AuditState.Restore(4, 3, List.of(1L, 2L));
    var text = new StringWriter();

    new AuditSummary(
            "verified",
            "test",
            4,
            "00",
            5,
            8,
            1,
            1e-6,
            List.of(),
            List.of(restore),
            site,
            List.of())
        .printText(new PrintWriter(text));

    assertThat(text.toString())
        .contains("site may be included in the lost versions")
        .doesNotContain("not included in any version.");
  }
}
