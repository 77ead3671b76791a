package org.nareva.site.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.site.SiteFixture;

class ReleaseWarmUpTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 250_001})
  void replacesAndDeletesTheFileOfAnInterruptedWarmUp(int dimension) throws IOException {
    try (var site = createFixture(dimension)) {
      var outbox = new Outbox(directory);
      Files.write(outbox.getPath(0), new byte[1 << 20]);

      ReleaseWarmUp.buildReleases(site.federation.site, outbox, /* siteCount= */ 1);

      assertThat(directory.resolve("outbox")).isEmptyDirectory();
    }
  }

  @Test
  void scratchFileThatLosesItsContentDoesNotStopTheSite() throws IOException {
    try (var site = createFixture(100)) {
      var outbox = new Outbox(directory);
      Files.createSymbolicLink(outbox.getPath(0), Path.of("/dev/null"));
      assertThatException()
          .isThrownBy(
              () -> ReleaseWarmUp.buildReleases(site.federation.site, outbox, /* siteCount= */ 1));
      Files.createSymbolicLink(outbox.getPath(0), Path.of("/dev/null"));

      ReleaseWarmUp.runAtStartUp(site.federation.site, outbox, /* siteCount= */ 1);

      assertThat(directory.resolve("outbox")).isEmptyDirectory();
    }
  }

  @Test
  void warmUpSpecFailsVerification() throws IOException {
    try (var site = createFixture(100)) {
      RoundSpec spec = RoundSpec.createForWarmUp(site.federation.roster, 100);
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> RoundSpec.verify(spec.getBytes(), site.federation.roster));
    }
  }

  private SiteFixture createFixture(int dimension) throws IOException {
    return new SiteFixture(directory.resolve("federation"), dimension, Duration.ofMinutes(5));
  }
}
