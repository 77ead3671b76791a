package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RootKeyRotationTest {
  @TempDir Path directory;

  @Test
  void runningFederationFollowsARotationAndThenRefusesTheOldKey() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        var reader = Readers.openReader(federation, "national-0")) {
      Path operator = federation.directory.path();
      Path oldKey = federation.directory.getRootKeyFile();
      Path first = federation.directory.getRosterFile();
      Path newKey = directory.resolve("new.key");
      String newPublicKey = runSuccessfully("roster", "keygen", newKey).strip();
      federation.startNodes();
      assertThat(federation.getLatestVersion().getNumber()).isZero();

      Path second = signRoster("second", oldKey, first, "--new-root-key", newKey);
      runSuccessfully("roster", "publish", operator, second, "--timeout=120");
      federation.resumeTraining();

      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
      waitUntil(() -> reader.getLatestVersion().version().getNumber() == 1);
      runSuccessfully(
          List.of("audit", "--roster", second, "--root-key", newPublicKey),
          List.of(
              "--url", federation.getHttpUri("national-0"), "--state", directory.resolve("audit")));
      assertThat(runSuccessfully("roster", "inspect", second, "--root-public-key", newPublicKey))
          .contains("valid, by " + newPublicKey, "region-0-site-7", "epsilon");
      assertThat(runSuccessfully("roster", "inspect", first)).contains("NOT VERIFIED");

      Path forged = signRoster("forged-3", oldKey, signRoster("forged-2", oldKey, first));
      ByteString forgedContent = ByteString.copyFrom(Files.readAllBytes(forged));
      String message = "a root key that roster 2 replaced";
      assertThat(runCommand("roster", "publish", operator, forged).err()).contains(message);
      assertThat(
              runCommand("enrol", "install", operator.resolve("nodes/region-0-site-0"), forged)
                  .err())
          .contains(message);
      assertThatThrownBy(() -> reader.adoptRoster(forgedContent)).hasMessageContaining(message);
      assertThat(runCommand("roster", "inspect", forged, "--root-public-key", newPublicKey).err())
          .contains("not signed");
      assertThat(
              runCommand(
                      "roster",
                      "sign",
                      "--root-key",
                      oldKey,
                      "--from",
                      second,
                      "-o",
                      directory.resolve("x"))
                  .err())
          .contains("sign with the new one");
      runSuccessfully("roster", "publish", operator, signRoster("third", newKey, second));
    }
  }

  private Path signRoster(String name, Path key, Path previous, Object... options) {
    Path file = directory.resolve(name);
    runSuccessfully(
        "roster", "sign", "--root-key", key, "--from", previous, "-o", file, List.of(options));
    return file;
  }
}
