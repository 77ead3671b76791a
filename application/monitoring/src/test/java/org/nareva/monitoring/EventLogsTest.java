package org.nareva.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.nareva.site.SiteEvent;

class EventLogsTest {
  @Test
  void debugLogOmitsRelease() {
    String levelProperty = "org.slf4j.simpleLogger.log.org.nareva.node.traced-site";
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream originalErr = System.err;
    System.setProperty(levelProperty, "trace");
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      EventLogs.createSiteListener("traced-site")
          .accept(new SiteEvent.ValuesMasked(3, 0, new int[] {987_654_321}, 1));
    } finally {
      System.setErr(originalErr);
      System.clearProperty(levelProperty);
    }

    assertThat(log.toString(StandardCharsets.UTF_8).strip())
        .endsWith("traced-site - round 3: ValuesMasked")
        .hasLineCount(1);
  }
}
