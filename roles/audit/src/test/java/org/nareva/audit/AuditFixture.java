package org.nareva.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.ModelReader;
import org.nareva.client.ReadEndpoints;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Roster;
import org.nareva.config.TestRootKey;
import org.nareva.documents.testing.TestFederation;
import org.nareva.storage.ProgressListener;

/** A federation of 26 sites with a floor of 18, whose mock read API serves versions 0 and 1. */
@SuppressWarnings("NullAway.Init")
abstract class AuditFixture {
  static final int DIMENSION = 3000;

  static TestFederation federation;
  static FederationDirectory federationDirectory;

  @TempDir Path directory;
  TestHistory history;
  MockReadApi api;
  OptionalLong capOverride = OptionalLong.empty();

  @BeforeAll
  static void createFederation(@TempDir Path path) {
    federation = new TestFederation(path, DIMENSION, 8, List.of(10, 8, 8));
    federationDirectory = new FederationDirectory(path);
  }

  @BeforeEach
  void serveHistory() throws IOException {
    history = new TestHistory(federation, directory.resolve("served"));
    history.publishInitial();
    history.publishRound(_ -> {});
    api = new MockReadApi(directory.resolve("served"));
  }

  @AfterEach
  void stopServer() {
    api.close();
  }

  Path getStateFile() {
    return directory.resolve("state.json");
  }

  Auditor.Result runAudit() throws IOException, InterruptedException {
    return runAuditWith(federation.getRoster());
  }

  Auditor.Result runAuditWith(Roster roster) throws IOException, InterruptedException {
    try (var reader =
        new ModelReader(
            new ReadEndpoints(List.of(api.getUri()), Duration.ofMinutes(1)),
            TestRootKey.getRootPublicKey(federationDirectory))) {
      return Auditor.verifyHistory(
          reader,
          new Auditor.Options(
              roster,
              TestRootKey.getRootPublicKey(federationDirectory),
              getStateFile(),
              Files.createTempDirectory(directory, "downloads"),
              capOverride,
              ProgressListener.NONE));
    }
  }

  void assertViolation(long version, Rule rule, String detail) {
    assertThatExceptionOfType(ViolationException.class)
        .isThrownBy(this::runAudit)
        .withMessageContaining(detail)
        .satisfies(e -> assertThat(e.getRule()).as(e.getMessage()).isEqualTo(rule))
        .satisfies(e -> assertThat(e.getVersion()).isEqualTo(version));
  }
}
