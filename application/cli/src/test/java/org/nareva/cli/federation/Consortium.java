package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.cli.CommandResult;
import org.nareva.config.Address;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FreePorts;
import org.nareva.config.Member;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterFiles;
import org.nareva.protocol.v1.RosterCertificate;

/** Enrols nodes with the commands that people use, in the layout of {@link FederationDirectory}. */
final class Consortium {
  static final String SETTINGS =
      """
      name = "enrolled"
      model.dimension = 3000
      privacy = { unit = "hospital", epsilon = 8, planned_rounds = 2000, min_sites = 8 }

      [schedule]
      period = "500ms"
      deadline = "30s"
      grace = "20s"
      check_in_window = "3s"
      site_timeout = "3s"
      """;

  final FederationDirectory directory;
  final String rootPublicKey;

  /** The last roster that was published. */
  Path rosterFile;

  private int fileCount;

  /** Deploys one region of 9 sites, which come as one batch, without {@code init}. */
  Consortium(Path path) throws IOException {
    this(path, SETTINGS);
  }

  Consortium(Path path, String settings) throws IOException {
    directory = new FederationDirectory(Files.createDirectories(path.resolve("federation")));
    rootPublicKey = runSuccessfully("roster", "keygen", directory.getRootKeyFile()).strip();
    List<Path> region = requestRegion("north", 3, 9);
    List<Path> siteRequests = region.subList(3, region.size());
    Path batch = createPath();
    runSuccessfully("enrol", "vouch", getNode("north-replica-0"), "-o", batch, siteRequests);
    List<Path> requests = new ArrayList<>(region.subList(0, 3));
    requests.add(createRequest("operator", "--role=operator"));
    for (int index = 0; index < 3; index++) {
      requests.add(requestServer("national-" + index, "--role=national"));
    }
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      requests.add(requestServer("keyholder-" + index, "--role=keyholder"));
    }
    rosterFile = directory.getRosterFile();
    runSuccessfully(
        "roster",
        "sign",
        "--root-key",
        directory.getRootKeyFile(),
        "--settings",
        writeFile(settings),
        "-o",
        rosterFile,
        "--add",
        batch,
        requests);
    installRoster(rosterFile, requests);
    installRoster(rosterFile, siteRequests);
  }

  /** Flattens lists among {@code arguments}, and returns the standard output. */
  static String runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(flatten(arguments));
    assertThat(result.status()).as("%s", result).isZero();
    return result.out();
  }

  Path getNode(String id) {
    return directory.getNodeFile(id).getParent();
  }

  Path createRequest(String id, Object... options) {
    runSuccessfully(
        "enrol",
        "request",
        getNode(id),
        "--id",
        id,
        "--root-public-key",
        rootPublicKey,
        List.of(options));
    return getNode(id).resolve(id + ".request");
  }

  Path requestSite(String id, String regionId) {
    return createRequest(id, "--role=site", "--region", regionId, "--synthetic-index=0");
  }

  Path requestServer(String id, Object... options) {
    return createRequest(id, "--address", allocateServerAddress(), List.of(options));
  }

  /** Returns the first of three consecutive free ports. */
  static Address allocateServerAddress() {
    while (true) {
      Address first = FreePorts.allocateAddress();
      FreePorts.allocateAddress();
      if (FreePorts.allocateAddress().port() == first.port() + 2) {
        return first;
      }
    }
  }

  List<Path> requestRegion(String regionId, int replicaCount, int siteCount) {
    List<Path> requests = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      requests.add(
          requestServer(regionId + "-replica-" + index, "--role=region", "--region", regionId));
    }
    for (int index = 0; index < siteCount; index++) {
      requests.add(requestSite(regionId + "-site-" + index, regionId));
    }
    return requests;
  }

  CommandResult trySign(Path output, Object... changes) {
    return runCommand(
        flatten(
            "roster",
            "sign",
            "--root-key",
            directory.getRootKeyFile(),
            "--from",
            rosterFile,
            "-o",
            output,
            List.of(changes)));
  }

  Path signRoster(Object... changes) {
    Path output = createPath();
    CommandResult result = trySign(output, changes);
    assertThat(result.status()).as("%s", result).isZero();
    return output;
  }

  Path publishRoster(Object... changes) {
    Path file = signRoster(changes);
    runSuccessfully("roster", "publish", getNode("operator"), file, "--timeout=120");
    rosterFile = file;
    return file;
  }

  void installRoster(Path file, List<Path> requests) {
    requests.forEach(request -> runSuccessfully("enrol", "install", getNode(getId(request)), file));
  }

  Roster readRoster() {
    return RosterFiles.load(rosterFile, RootKey.parsePublicKey(rootPublicKey));
  }

  Path writeFile(String content) throws IOException {
    return Files.writeString(createPath(), content);
  }

  Path createPath() {
    return directory.path().resolveSibling("file-" + fileCount++);
  }

  static String getId(Path request) {
    return request.getFileName().toString().replace(".request", "");
  }

  private static Object[] flatten(Object... arguments) {
    return Stream.of(arguments)
        .flatMap(
            each ->
                each instanceof List<?> list ? Stream.of(flatten(list.toArray())) : Stream.of(each))
        .toArray();
  }

  /** Signs a roster's certificate with the keys in {@code directory}, and records no vote. */
  static CertifiedRoster certifyRoster(FederationDirectory directory, Roster roster) {
    RosterCertificate.Builder certificate = RosterCertificate.newBuilder();
    for (Member holder : roster.getKeyHolders()) {
      directory
          .loadNode(holder.id())
          .findIdentity(holder)
          .ifPresent(
              keys ->
                  certificate.putSignatures(holder.id(), CertifiedRoster.signVote(roster, keys)));
    }
    return new CertifiedRoster(roster, certificate.build());
  }
}
