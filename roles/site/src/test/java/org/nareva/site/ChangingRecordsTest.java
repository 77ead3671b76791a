package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;

/** A site whose own trainer reads the records in each round. */
@Timeout(60)
class ChangingRecordsTest {
  @TempDir Path directory;

  @Test
  void exportThatStartsDuringTrainingCostsNothing() throws Exception {
    Path file = Files.writeString(directory.resolve("records.csv"), "id\n1\n2\n");
    try (SiteFixture site = createSite(file, "echo id >" + file)) {
      site.startSite();

      assertDeclines(site);
    }
  }

  @Test
  void deletionInsideARecordsDirectoryCostsNothing() throws Exception {
    Path records = directory.resolve("records");
    Path part =
        Files.writeString(
            Files.createDirectories(records.resolve("2026")).resolve("part.csv"), "1\n");
    try (SiteFixture site = createSite(records, "true")) {
      site.startSite();
      site.region.awaitCheckIn(1);

      Files.delete(part);

      site.region.awaitCheckIn(0);
      assertDeclines(site);
    }
  }

  @Test
  void cacheOfTheTrainerInItsRecordsDirectoryIsIgnored() throws Exception {
    Path records = Files.createDirectory(directory.resolve("records"));
    Files.writeString(records.resolve("records.db"), "1\n");
    try (SiteFixture site = createSite(records, "echo 1 >$NAREVA_RECORDS/cache")) {
      site.startSite();

      site.publishView(1, Phase.PHASE_COLLECTING);
      SiteEvent outcome = site.awaitOutcome();

      assertSoftly(softly -> softly.assertThat(outcome).isInstanceOf(SiteEvent.Delivered.class));
    }
  }

  private SiteFixture createSite(Path records, String script) throws IOException {
    String text =
        """
        name = "test"
        privacy.unit = "hospital"
        privacy.planned_rounds = 2160
        model.dimension = 3000
        records = { label = "readmitted", numeric = ["stay"] }
        trainer.sandbox = "none"
        trainer.directory = "."
        trainer.command = ["sh", "-c", '%s; cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"']
        regions = [{ id = "region-0", sites = [{ csv = "%s" }, {}, {}, {}, {}, {}, {}, {}] }]
        """
            .formatted(script, records.getFileName());
    var file = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    var site = new SiteFixture(new TestFederation(directory.resolve("federation"), file));
    site.trainingDuration = Duration.ofSeconds(2);
    return site;
  }

  private static void assertDeclines(SiteFixture site) throws Exception {
    site.publishView(1, Phase.PHASE_COLLECTING);
    assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.RECORDS_UNAVAILABLE);
    assertThat(site.readLedger()).isEmpty();
  }
}
