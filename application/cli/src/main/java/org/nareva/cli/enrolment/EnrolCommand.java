package org.nareva.cli.enrolment;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Address;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.SitePolicy;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "enrol",
    description = "Make this node's keys and signing request, and install the signed roster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      EnrolCommand.Request.class,
      VouchCommand.class,
      EnrolCommand.Rekey.class,
      EnrolCommand.Install.class
    })
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class EnrolCommand {
  private static final String NODE_DESCRIPTION = "The node's directory or node.toml.";

  private EnrolCommand() {}

  abstract static class KeyGeneration implements Callable<Integer> {

    @Spec CommandSpec spec;

    /** Returns the file of the signing request. */
    abstract Path generateKeys() throws IOException;

    @Override
    public Integer call() throws IOException {
      Path file = generateKeys();
      // The roster will pin these keys, so they must outlive a power loss.
      DurableFiles.syncCreated(file.toAbsolutePath().resolveSibling(""));
      PrintWriter out = spec.commandLine().getOut();
      out.printf("Send %s to the consortium. It holds no secret.%n", file);
      out.printf(
          "Confirm its fingerprint over another channel: %s%n",
          EnrolmentRequest.read(file).fingerprint());
      return ExitCode.OK;
    }
  }

  @Command(name = "request", description = "Create a node's directory, keys and signing request.")
  static final class Request extends KeyGeneration {
    @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
    Path directory;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's id.")
    String id;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "site, region, national, keyholder or operator.")
    String roleName;

    @Option(
        names = "--root-public-key",
        required = true,
        paramLabel = "HEX",
        description = "The consortium's root public key.")
    String rootPublicKey;

    @Option(names = "--region", paramLabel = "ID", description = "For a site or regional replica.")
    @Nullable String regionId;

    @Option(
        names = "--address",
        paramLabel = "HOST:PORT",
        description =
            "For a replica or key holder: where others dial it. A replica also takes PORT + 1 for"
                + " Raft, and PORT + 2 on loopback for HTTP.")
    @Nullable String address;

    @Option(
        names = "--listen-host",
        paramLabel = "HOST",
        description = "Default: that of --address.")
    @Nullable String listenHost;

    @Option(
        names = "--data-directory",
        paramLabel = "PATH",
        description = "Where the node keeps its state. Default: DIRECTORY/data.")
    @Nullable Path dataDirectory;

    @Option(names = "--csv", paramLabel = "FILE", description = "For a site: its records.")
    @Nullable Path csvFile;

    @Option(
        names = "--synthetic-index",
        paramLabel = "N",
        description = "For a trial site: use the synthetic hospital N instead of --csv.")
    @Nullable Integer syntheticIndex;

    @Option(
        names = "--weight",
        paramLabel = "W",
        description = "For a site: in (0, 1]. Default: 1.")
    @Nullable Double weight;

    @Override
    Path generateKeys() throws IOException {
      return NodeDirectory.create(
          directory, dataDirectory, createPlan(), RootKey.parsePublicKey(rootPublicKey));
    }

    private NodePlan createPlan() {
      Role role = parseRole(roleName);
      boolean isSite = role == Role.SITE;
      boolean isServer = role.isServer();
      requireOption("--region", regionId != null, isSite || role == Role.REGION);
      requireOption("--address", address != null, isServer);
      requireOption("--listen-host", listenHost != null, isServer && listenHost != null);
      requireOption(
          "--csv or --synthetic-index", csvFile != null || syntheticIndex != null, isSite);
      requireOption("--weight", weight != null, isSite && weight != null);
      String group =
          role == Role.NATIONAL ? Roster.NATIONAL_GROUP : Objects.requireNonNullElse(regionId, "");
      Endpoint api = address == null ? null : createEndpoint(Address.parse(address), 0);
      Endpoint raft = null;
      HttpConfig http = null;
      if (api != null && role.isAggregator()) {
        raft = createEndpoint(api.rosterAddress(), 1);
        http = new HttpConfig(Address.createLoopback(api.rosterAddress().port() + 2), null, null);
      }
      double siteWeight = isSite ? Objects.requireNonNullElse(weight, 1.0) : 0;
      return new NodePlan(
          id, role, group, siteWeight, 0, api, raft, http, Map.of(), Map.of(), createRecords());
    }

    private @Nullable RecordsConfig createRecords() {
      if (syntheticIndex == null) {
        return csvFile == null ? null : new RecordsConfig.Csv(csvFile);
      }
      if (csvFile != null) {
        throw new IllegalArgumentException("give --csv or --synthetic-index, not both");
      }
      return new RecordsConfig.Synthetic(
          0, syntheticIndex, RecordsConfig.Synthetic.DEFAULT_RECORD_COUNT);
    }

    private Endpoint createEndpoint(Address base, int portOffset) {
      int port = base.port() + portOffset;
      return new Endpoint(
          new Address(base.host(), port),
          new Address(Objects.requireNonNullElse(listenHost, base.host()), port));
    }

    private void requireOption(String name, boolean present, boolean expected) {
      if (present != expected) {
        throw new IllegalArgumentException(
            "role %s %s %s".formatted(roleName, expected ? "needs" : "does not take", name));
      }
    }

    private static Role parseRole(String name) {
      String letters = name.replaceAll("[-_ ]", "");
      return Arrays.stream(Role.values())
          .filter(role -> role.name().replace("_", "").equalsIgnoreCase(letters))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "--role must be site, region, national, keyholder or operator, not " + name));
    }
  }

  @Command(
      name = "rekey",
      description =
          "Create a signing key that replaces a leaked one, or one from init, and its request.")
  static final class Rekey extends KeyGeneration {
    @Parameters(paramLabel = "NODE", description = NODE_DESCRIPTION)
    Path path;

    @Override
    Path generateKeys() throws IOException {
      return NodeDirectory.open(path).renewKeys();
    }
  }

  @Command(
      name = "install",
      description = "Verify a signed roster that lists this node, and save it.")
  static final class Install implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(index = "0", paramLabel = "NODE", description = NODE_DESCRIPTION)
    Path path;

    @Parameters(index = "1", paramLabel = "ROSTER", description = "The consortium's roster file.")
    Path rosterFile;

    @Override
    public Integer call() throws IOException {
      NodeDirectory directory = NodeDirectory.open(path);
      Roster roster = directory.installRoster(rosterFile, DurableFiles::write);
      PrintWriter out = spec.commandLine().getOut();
      out.printf(
          "Installed roster %d of %s as %s.%n",
          roster.getVersion(), roster.getFederation(), directory.getRosterFile());
      NodeConfig config = NodeConfig.load(path);
      if (config.getSelf().role() == Role.SITE) {
        SitePolicy policy = config.getPolicy();
        out.printf(
            "Review policy.toml: unit %s, epsilon %s, delta %s, %d rounds, min_sites %d.%n",
            policy.unit(),
            policy.budget().epsilon(),
            policy.budget().delta(),
            policy.budget().plannedRounds(),
            policy.minSites());
      }
      if (config.getRoster().getVersion() < roster.getVersion()) {
        out.printf(
            "The node keeps roster %d until this one is published and active.%n",
            config.getRoster().getVersion());
      }
      out.printf(
          "Check the node with 'nareva doctor %s'. A running node needs no restart.%n", path);
      return ExitCode.OK;
    }
  }
}
