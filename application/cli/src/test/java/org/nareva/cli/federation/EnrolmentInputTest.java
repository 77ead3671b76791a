package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.cli.CommandResult;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterFiles;
import org.nareva.privacy.SizeClasses;
import org.nareva.storage.DurableFiles;

/** What the enrolment commands and the doctor say about bad input. No node runs. */
class EnrolmentInputTest {
  @TempDir static Path path;
  private static Consortium consortium;

  @BeforeAll
  static void enrolNodes() throws IOException {
    consortium = new Consortium(path);
  }

  private static void assertSignRefused(String message, Object... changes) {
    Path output = consortium.createPath();
    CommandResult result = consortium.trySign(output, changes);
    assertThat(result.err()).contains(message);
    assertThat(result.status()).isEqualTo(2);
    assertThat(output).doesNotExist();
  }

  private static Path requestElsewhere(String id, String rootPublicKey, String regionId) {
    Path directory = consortium.createPath();
    Consortium.runSuccessfully(
        "enrol",
        "request",
        directory,
        "--id",
        id,
        "--role=Site",
        "--region",
        regionId,
        "--csv=records.csv",
        "--root-public-key",
        rootPublicKey);
    return directory.resolve(id + ".request");
  }

  @Test
  void hospitalCannotResetItsSpendWithANewSiteId() {
    Path request = requestElsewhere("renamed", consortium.rootPublicKey, "north");
    Path declared = consortium.signRoster("--organization=north-site-0=RJ1");
    Function<List<Object>, CommandResult> signNext =
        changes ->
            runCommand(
                Stream.concat(
                        Stream.of(
                            "roster",
                            "sign",
                            "--root-key",
                            consortium.directory.getRootKeyFile(),
                            "--from",
                            declared,
                            "-o",
                            consortium.createPath(),
                            "--remove=north-site-0",
                            "--add",
                            request),
                        changes.stream())
                    .toArray());

    assertThat(signNext.apply(List.of()).err()).contains("removed site [north-site-0]");
    assertThat(signNext.apply(List.of("--organization=renamed=rj1")).err())
        .contains("keeps its first site id");
    assertThat(signNext.apply(List.of("--organization", "renamed=RJ1", "north-site-0=RJ2")).err())
        .contains("cannot change");
    assertThat(signNext.apply(List.of("--organization=renamed=RJ2")).status()).isZero();
  }

  @Test
  void newSiteNeedsTheOrganizationOfEachRemovedSite() {
    Path request = requestElsewhere("replacement", consortium.rootPublicKey, "north");
    Path base = consortium.signRoster("--organization=north-site-0=RJ1");
    Function<String, CommandResult> signNext =
        organization ->
            runCommand(
                "roster",
                "sign",
                "--root-key",
                consortium.directory.getRootKeyFile(),
                "--from",
                base,
                "-o",
                consortium.createPath(),
                "--remove=north-site-1",
                "--add",
                request,
                "--organization",
                "replacement=RJ2",
                organization);

    assertThat(signNext.apply("north-site-0=RJ1").err()).contains("for each of [north-site-1]");
    assertThat(signNext.apply("north-site-1=RJ2").err()).contains("keeps its first site id");
    assertThat(signNext.apply("north-site-1=RJ3").status()).isZero();
  }

  @Test
  void sizeClassIsSignedAndOnlyASiteHasOne() throws IOException {
    Path declared = consortium.signRoster("--max-patients=north-site-0=2000000");

    SizeClasses sizes =
        Roster.verify(
                ByteString.copyFrom(Files.readAllBytes(declared)),
                ByteString.fromHex(consortium.rootPublicKey))
            .getSizeClasses();

    assertThat(sizes.declaredPatientCount()).isEqualTo(2_000_000);
    assertThat(sizes.undeclaredSiteCount()).isEqualTo(sizes.siteCount() - 1);
    for (String invalid : List.of("north-site-0=-1", "north-site-0=9000000", "national-0=5")) {
      CommandResult result =
          runCommand(
              "roster",
              "sign",
              "--root-key",
              consortium.directory.getRootKeyFile(),
              "--from",
              declared,
              "-o",
              consortium.createPath(),
              "--max-patients",
              invalid);
      assertThat(result.err()).contains("max_patients of");
    }
  }

  @Test
  void installWritesNoPolicyBesideALedgerThatWasMovedHere() throws IOException {
    Path request = requestElsewhere("moved", consortium.rootPublicKey, "north");
    Path node = request.getParent();
    Files.writeString(Files.createDirectories(node.resolve("data")).resolve("ledger.db"), "");
    var result = runCommand("enrol", "install", node, consortium.signRoster("--add", request));
    assertThat(result.err()).contains("policy.toml");
    assertThat(node.resolve("policy.toml")).doesNotExist();
  }

  @Test
  void refusesChangesThatARunningFederationCannotFollow() throws IOException {
    assertSignRefused("no majority of 3", "--remove", "north-replica-0", "north-replica-1");
    assertSignRefused("no majority of 3", "--remove", "national-0", "--revoke", "national-1");
    assertSignRefused("change at most 1", "--revoke", "national-0", "national-1");
    assertSignRefused("expected 7 key holders", "--remove", "keyholder-0");
    assertSignRefused("needs an operator", "--remove", "operator");
    assertSignRefused("no round could reach", "--remove", "north-site-0", "north-site-1");
    assertSignRefused("no member \"north\"", "--remove", "north");
    assertSignRefused(
        "model.dimension cannot change",
        "--settings",
        consortium.writeFile(Consortium.SETTINGS.replace("3000", "4000")));
  }

  @Test
  void everyCommandShowsOneFingerprintForABatch() throws IOException {
    Path first = requestElsewhere("first", consortium.rootPublicKey, "north");
    Path second = requestElsewhere("second", consortium.rootPublicKey, "north");
    Path batch = consortium.createPath();
    String output =
        Consortium.runSuccessfully(
            "enrol", "vouch", consortium.getNode("north-replica-1"), second, first, "-o", batch);
    String fingerprint = output.substring(output.lastIndexOf(' ') + 1).strip();
    String summary = "Batch of 2 sites of region north, with fingerprint " + fingerprint;
    Path mailed =
        consortium.writeFile("Hello,\r\n" + Files.readString(batch).replace("\n", "\r\n"));

    assertThat(fingerprint).hasSize(64);
    assertThat(Consortium.runSuccessfully("roster", "inspect", mailed))
        .contains(summary, EnrolmentRequest.read(first).fingerprint());
    assertThat(consortium.trySign(consortium.createPath(), "--add", mailed).out())
        .contains(summary, "11 sites in 1 regions");
    assertSignRefused("is a batch", "--replace", batch);
  }

  @Test
  void vouchRefusesRequestsThatTheRootWouldRefuse() {
    Path own = requestElsewhere("own", consortium.rootPublicKey, "north");
    Path foreign = requestElsewhere("foreign", consortium.rootPublicKey, "south");

    assertVouchRefused("only a regional replica", "national-0", own, own);
    assertVouchRefused("repeats the id own", "north-replica-0", own, own);
    assertVouchRefused("only sites of region north", "north-replica-0", own, foreign);
    assertVouchRefused(
        "another root public key",
        "north-replica-0",
        own,
        requestElsewhere("a", "0".repeat(64), "north"));
  }

  private static void assertVouchRefused(
      String message, String voucherId, Path first, Path second) {
    Path output = consortium.createPath();
    CommandResult result =
        runCommand("enrol", "vouch", consortium.getNode(voucherId), "-o", output, first, second);
    assertThat(result.err()).contains(message);
    assertThat(result.status()).isEqualTo(2);
    assertThat(output).doesNotExist();
  }

  @Test
  void refusesRequestsThatDoNotFitTheRoster() {
    String root = consortium.rootPublicKey;
    assertSignRefused("already a member", "--add", requestElsewhere("North-Site-0", root, "north"));
    assertSignRefused("cannot move", "--replace", requestElsewhere("north-site-0", root, "south"));
    assertSignRefused(
        "cannot change its role", "--replace", requestElsewhere("operator", root, "north"));
    assertSignRefused("has sites but no replica", "--add", requestElsewhere("a", root, "south"));
    assertSignRefused(
        "another root public key", "--add", requestElsewhere("a", "0".repeat(64), "north"));
  }

  @Test
  void acceptsARequestPastedIntoAMessageButNotAnEditedOne() throws IOException {
    String text = Files.readString(requestElsewhere("a", consortium.rootPublicKey, "north"));
    assertThat(text).doesNotContain("PRIVATE");
    consortium.signRoster(
        "--add", consortium.writeFile("Hello,\r\n\r\n" + text.replace("\n", "\r\n") + "Regards"));

    List<String> lines = text.lines().toList();
    byte[] content =
        Base64.getDecoder().decode(String.join("", lines.subList(1, lines.size() - 1)));
    byte[] edited =
        new String(content, StandardCharsets.ISO_8859_1)
            .replace("north", "south")
            .getBytes(StandardCharsets.ISO_8859_1);
    String forged =
        String.join(
            "\n", lines.getFirst(), Base64.getEncoder().encodeToString(edited), lines.getLast());
    assertSignRefused("not an intact signing request", "--add", consortium.writeFile(forged));
  }

  @Test
  void installRefusesAnOlderRosterAndOneWithOtherKeys() throws IOException {
    Path node = consortium.getNode("north-site-3");
    assertThat(
            runCommand("enrol", "install", node, consortium.signRoster("--revoke", "north-site-3"))
                .err())
        .contains("not those that the roster lists");
    NodeConfig config = NodeConfig.load(node);
    Roster second = config.readRoster(consortium.signRoster());
    config
        .getRosters()
        .activateRoster(
            Consortium.certifyRoster(consortium.directory, second), DurableFiles::write);
    assertThat(runCommand("enrol", "install", node, consortium.rosterFile).err())
        .contains("version 1 is not above version 2");
  }

  @Test
  void aStoredRosterOutlivesARestartAndNeverGoesBack() throws IOException {
    NodeConfig config = consortium.directory.loadNode("north-site-4");
    ByteString first = config.getRoster().toBytes();
    ByteString second = ByteString.copyFrom(Files.readAllBytes(consortium.signRoster()));

    assertThat(config.getRosters().activateCommitted(second, DurableFiles::write)).isTrue();
    assertThat(config.getRosters().activateCommitted(first, DurableFiles::write)).isFalse();
    assertThat(consortium.directory.loadNode("north-site-4").getRoster().getVersion()).isEqualTo(2);
    Files.writeString(config.getDataDirectory().resolve("roster"), "damaged");
    assertThat(consortium.directory.loadNode("north-site-4").getRoster().getVersion()).isEqualTo(1);
  }

  @Test
  void requestRefusesAHostNameThatNoPeerCanDial() {
    Path node = consortium.createPath();
    CommandResult result =
        runCommand(
            "enrol",
            "request",
            node,
            "--id=a",
            "--role=keyholder",
            "--address=key_holder:7400",
            "--root-public-key",
            consortium.rootPublicKey);
    assertThat(result.status()).isEqualTo(2);
    assertThat(result.err()).contains("\"key_holder\"", "without _");
    assertThat(node).doesNotExist();
  }

  @Test
  void oneRosterMovesAndRenewsASite() throws IOException {
    String id = "north-site-3";
    Path request = NodeDirectory.open(consortium.getNode(id)).renewKeys();
    Path file =
        consortium.signRoster(
            "--add",
            consortium.requestRegion("west", 1, 0),
            "--replace",
            request,
            "--move",
            id + "=west");

    Member moved =
        RosterFiles.load(file, RootKey.parsePublicKey(consortium.rootPublicKey))
            .findMember(id)
            .orElseThrow();
    assertThat(moved.group()).isEqualTo("west");
    assertThat(moved.signingKey()).isEqualTo(EnrolmentRequest.read(request).member().signingKey());
  }

  @Test
  void standbysAreSignedInOrderAndTheDoctorWarnsOfAnUnreachableOne() throws IOException {
    List<Path> requests = new ArrayList<>(consortium.requestRegion("east", 1, 1));
    requests.addAll(consortium.requestRegion("south", 1, 0));
    Path file =
        consortium.signRoster("--add", requests, "--standbys", "east=north, south", "south=");
    consortium.installRoster(file, requests);

    Roster roster = RosterFiles.load(file, RootKey.parsePublicKey(consortium.rootPublicKey));
    assertThat(roster.getHostIds("east")).containsExactly("east", "north", "south");
    assertThat(roster.getHostIds("south")).containsExactly("south");
    assertThat(runCommand("doctor", consortium.getNode("east-site-0")).out())
        .containsPattern("FAIL  east-replica-0 .*no connection")
        .containsPattern("WARN  south-replica-0 .*needed only while a standby serves a region");
    assertSignRefused("nowhere", "--standbys", "north=nowhere");
  }

  @Test
  void signingNamesARevocationThatStopsRounds() {
    CommandResult result =
        consortium.trySign(consortium.createPath(), "--revoke", "north-site-0", "north-site-1");

    assertThat(result.status()).isZero();
    assertThat(result.out()).contains("Region north has 7 sites with keys");
  }

  @Test
  void doctorNamesEachProblem() throws IOException {
    Path node = consortium.getNode("north-site-5");
    Files.setPosixFilePermissions(
        node.resolve("signing.key"), PosixFilePermissions.fromString("rw-r--r--"));
    Files.writeString(node.resolve("data"), "a file instead of a directory");
    CommandResult result = runCommand("doctor", node);
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.out())
        .contains("chmod 600", "FAIL  disk", "WARN  records", "OK    policy")
        .containsPattern("FAIL  north-replica-0 .*no connection");

    Path other = consortium.getNode("north-site-6");
    Files.write(other.resolve("signing.key"), Files.readAllBytes(node.resolve("signing.key")));
    assertThat(runCommand("doctor", other).out()).contains("not those that the roster lists");
    Path pending = requestElsewhere("a", consortium.rootPublicKey, "north").getParent();
    assertThat(runCommand("doctor", pending).out())
        .contains("FAIL  configuration", "enrol install");
  }

  @ParameterizedTest
  @ValueSource(strings = {"national-0", "north-replica-0", "operator"})
  void doctorChecksTheApiPortOfRegionalReplicas(String id) {
    assertThat(runCommand("doctor", consortium.getNode(id)).out())
        .containsPattern("FAIL  north-replica-1 at .*no connection");
  }
}
