package org.nareva.bench;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.cluster.Placement;
import org.nareva.bench.run.Runner;
import org.nareva.config.Address;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that spread a run over several hosts. */
final class HostOptions {
  private static final int DEFAULT_PORT = 7700;
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final String LABEL = "HOST[:PORT]";

  static final class AddressConverter implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      HostAndPort parsed = HostAndPort.fromString(text.strip()).withDefaultPort(DEFAULT_PORT);
      return new Address(parsed.getHost(), parsed.getPort());
    }
  }

  @Option(
      names = "--hosts",
      paramLabel = LABEL,
      split = ",",
      converter = AddressConverter.class,
      description = "Hosts for each role that has no option of its own. Default: this machine.")
  private List<Address> hosts = new ArrayList<>();

  @Option(
      names = "--national-hosts",
      paramLabel = LABEL,
      split = ",",
      converter = AddressConverter.class,
      description = "Hosts for national replicas.")
  private List<Address> nationalHosts = new ArrayList<>();

  @Option(
      names = "--keyholder-hosts",
      paramLabel = LABEL,
      split = ",",
      converter = AddressConverter.class,
      description = "Hosts for key holders. Default: --hosts, or else the national hosts.")
  private List<Address> keyHolderHosts = new ArrayList<>();

  @Option(
      names = "--region-hosts",
      paramLabel = LABEL,
      split = ",",
      converter = AddressConverter.class,
      description = "Hosts for regional replicas.")
  private List<Address> regionHosts = new ArrayList<>();

  @Option(
      names = "--site-hosts",
      paramLabel = LABEL,
      split = ",",
      converter = AddressConverter.class,
      description = "Hosts for sites and their links.")
  private List<Address> siteHosts = new ArrayList<>();

  @Option(names = "--token-file", paramLabel = "FILE", description = "Holds the hosts' token.")
  private @Nullable Path tokenFile;

  /** Returns null if no host is named. */
  Runner.@Nullable Hosts resolveHosts(CommandSpec spec) throws IOException {
    if (Stream.of(hosts, nationalHosts, keyHolderHosts, regionHosts, siteHosts)
        .allMatch(List::isEmpty)) {
      return null;
    }
    List<Address> national = selectHosts(spec, "--national-hosts", nationalHosts, hosts);
    var placement =
        new Placement(
            national,
            selectHosts(
                spec, "--keyholder-hosts", keyHolderHosts, hosts.isEmpty() ? national : hosts),
            selectHosts(spec, "--region-hosts", regionHosts, hosts),
            selectHosts(spec, "--site-hosts", siteHosts, hosts));
    if (tokenFile == null) {
      throw new ParameterException(spec.commandLine(), "hosts require --token-file");
    }
    return new Runner.Hosts(placement, readToken(spec, tokenFile));
  }

  static String readToken(CommandSpec spec, Path file) throws IOException {
    String token = Files.readString(file).strip();
    if (!token.matches("\\p{Graph}{" + MIN_TOKEN_LENGTH + ",}")) {
      throw new ParameterException(
          spec.commandLine(),
          "%s must hold one token of at least %d ASCII characters"
              .formatted(file, MIN_TOKEN_LENGTH));
    }
    return token;
  }

  private static List<Address> selectHosts(
      CommandSpec spec, String option, List<Address> named, List<Address> defaults) {
    if (named.isEmpty() && defaults.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "add " + option + " or --hosts");
    }
    return (named.isEmpty() ? defaults : named).stream().distinct().toList();
  }
}
