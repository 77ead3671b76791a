package org.nareva.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationDirectory;
import org.nareva.config.TestRootKey;
import org.nareva.documents.testing.TestFederation;
import org.nareva.protocol.Hashes;

/** Times the real command on 500 versions of 1,400 contributions. Needs 4 GB of temporary disk. */
@EnabledIfSystemProperty(named = "nareva.audit.measure", matches = "true")
class LargeAuditTest {
  private static final int RUN_COUNT = 3;

  @Test
  void verifiesOneWeekOfAFullFederation(@TempDir Path directory) throws Exception {
    var layout = new FederationDirectory(directory.resolve("federation"));
    var federation = new TestFederation(layout.path(), 4_000_000, 700, Collections.nCopies(35, 40));
    var history = new TestHistory(federation, directory.resolve("served"));
    history.packsAggregates = true;
    history.publishInitial();
    for (int round = 1; round <= Integer.getInteger("nareva.audit.versions", 500); round++) {
      history.publishRound(_ -> {});
      for (String name : List.of("weights", "optimizer_state", "aggregate")) {
        if (round > 1) {
          Files.delete(history.getFile((round - 1) + "." + name));
        }
      }
    }
    try (var api = new MockReadApi(directory.resolve("served"))) {
      // The last run reuses the state of the first, and so has nothing new to verify.
      for (int run = 0; run <= RUN_COUNT; run++) {
        Process process =
            new ProcessBuilder(
                    List.of(
                        "/usr/bin/time",
                        "--format=%e s elapsed, %U s user, %S s system, %M KiB resident",
                        "../../bin/nareva",
                        "audit",
                        "--roster=" + layout.getRosterFile(),
                        "--root-key=" + Hashes.toHex(TestRootKey.getRootPublicKey(layout)),
                        "--url=" + api.getUri(),
                        "--state=" + directory.resolve("state-" + run % RUN_COUNT),
                        "--max-epsilon=1000"))
                .redirectErrorStream(true)
                .start();
        process.getInputStream().transferTo(System.out);
        assertThat(process.waitFor()).isZero();
      }
    }
  }
}
