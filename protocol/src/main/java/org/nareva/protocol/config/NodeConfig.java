package org.nareva.protocol.config;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.model.FloatTensors;

/**
 * One node's configuration file, keys and roster. Thread-safe.
 *
 * <p>A getter for something that the node's role lacks throws {@link IllegalStateException}.
 */
public final class NodeConfig {
  public static final String FILE_NAME = "node.toml";
  static final String POLICY_FILE_NAME = "policy.toml";

  private final Path file;
  private final Roster roster;
  private final Member self;
  private final Identity identity;
  private final Path dataDirectory;
  private final @Nullable Address apiListenAddress;
  private final @Nullable Address raftListenAddress;
  private final @Nullable HttpConfig http;
  private final DialOverrides dial;
  private final @Nullable SitePolicy policy;
  private final @Nullable RecordsConfig records;
  private final @Nullable TrainerConfig trainer;
  private final @Nullable ValidationConfig validation;
  private final Path initialModelFile;

  private record DialOverrides(Map<String, Address> api, Map<String, Address> raft) {
    static DialOverrides read(TomlTable table, Roster roster) {
      return new DialOverrides(
          table.readTable("api", api -> readOverrides(api, roster)),
          table.readTable("raft", raft -> readOverrides(raft, roster)));
    }
  }

  private NodeConfig(Path file, TomlTable table) {
    this.file = file.toAbsolutePath().normalize();
    ByteString rootPublicKey =
        table
            .get("root_public_key")
            .convert(hex -> ByteString.copyFrom(HexFormat.of().parseHex(hex)));
    roster = RosterFiles.load(table.get("roster").asPath(), rootPublicKey);
    self = table.get("id").convert(id -> requireMember(roster, id));
    identity = Identity.load(self.id(), this.file.resolveSibling(""));
    ConfigException.require(
        Member.computeCertificateHash(identity.getCertificate()).equals(self.certificateHash())
            && identity.getPublicSigningKey().equals(self.signingKey()),
        "the keys in this directory are not those that the roster lists for %s",
        self.id());
    dataDirectory =
        table.get("data_directory", TomlValue::asPath, this.file.resolveSibling("data"));
    apiListenAddress = readListenAddress(table, "api_listen", self.apiAddress());
    raftListenAddress = readListenAddress(table, "raft_listen", self.raftAddress());
    http = self.role().isAggregator() ? table.readTable("http", NodeConfig::readHttp) : null;
    dial = table.readTable("dial", overrides -> DialOverrides.read(overrides, roster));
    boolean isSite = self.role() == Role.SITE;
    policy = isSite ? SitePolicy.load(this.file.resolveSibling(POLICY_FILE_NAME)) : null;
    records = isSite ? table.readTable("records", NodeConfig::readRecords) : null;
    trainer = isSite ? TrainerConfig.find(table).orElse(null) : null;
    validation = self.role() == Role.NATIONAL ? ValidationConfig.find(table).orElse(null) : null;
    initialModelFile = InitialModel.getFile(table.get("roster").asPath());
    ConfigException.require(
        !(records instanceof RecordsConfig.Csv)
            || roster.getSettings().records() != null
            || trainer != null,
        "records.csv is set, but the federation has no [records] table to describe its columns");
  }

  /**
   * Loads a node's file, or the {@code node.toml} in a directory.
   *
   * @throws ConfigException if the file, the roster, the keys or the policy cannot be used
   */
  public static NodeConfig load(Path path) {
    Path file = Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
    return TomlTable.read(file, table -> new NodeConfig(file, table));
  }

  public Path getFile() {
    return file;
  }

  public Identity getIdentity() {
    return identity;
  }

  /** Returns the current roster. Call it for each decision, and do not keep the result. */
  public Roster getRoster() {
    return roster;
  }

  public Member getSelf() {
    return self;
  }

  /** Returns the directory of all state that this node writes. It may not exist yet. */
  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Address getApiListenAddress() {
    return requirePresent(apiListenAddress, self, "API port");
  }

  public Address getRaftListenAddress() {
    return requirePresent(raftListenAddress, self, "Raft port");
  }

  public HttpConfig getHttp() {
    return requirePresent(http, self, "HTTP port");
  }

  public Address getApiDialAddress(Member target) {
    return dial.api()
        .getOrDefault(target.id(), requirePresent(target.apiAddress(), target, "API port"));
  }

  public Address getRaftDialAddress(Member target) {
    return dial.raft()
        .getOrDefault(target.id(), requirePresent(target.raftAddress(), target, "Raft port"));
  }

  public SitePolicy getPolicy() {
    return requirePresent(policy, self, "policy");
  }

  public RecordsConfig getRecords() {
    return requirePresent(records, self, "records");
  }

  /** Returns the public records on which a national replica scores saved versions. */
  public Optional<ValidationConfig> getValidation() {
    return Optional.ofNullable(validation);
  }

  /** Returns the command that replaces the built-in trainer at this site. */
  public Optional<TrainerConfig> getTrainer() {
    return Optional.ofNullable(trainer);
  }

  /**
   * Reads the supplied version 0, if the federation has one.
   *
   * @throws ConfigException if the file beside the roster is not the one that the roster names
   */
  public Optional<FloatTensors> readInitialModel() {
    return Optional.ofNullable(getRoster().getSettings().initialModelSha256())
        .map(sha256 -> InitialModel.readVerified(initialModelFile, sha256));
  }

  private static <T> T requirePresent(@Nullable T value, Member member, String name) {
    if (value == null) {
      throw new IllegalStateException(member.role() + " " + member.id() + " has no " + name);
    }
    return value;
  }

  private static Member requireMember(Roster roster, String id) {
    return roster
        .findMember(id)
        .orElseThrow(() -> new ConfigException("\"" + id + "\" is not in the roster"));
  }

  private static @Nullable Address readListenAddress(
      TomlTable table, String key, @Nullable Address rosterAddress) {
    return rosterAddress == null ? null : table.get(key, TomlValue::asAddress, rosterAddress);
  }

  private static HttpConfig readHttp(TomlTable table) {
    return new HttpConfig(
        table.get("listen").asAddress(),
        table.find("certificate").map(TomlValue::asPath).orElse(null),
        table.find("key").map(TomlValue::asPath).orElse(null),
        table.find("token").map(TomlValue::asString).orElse(null));
  }

  private static Map<String, Address> readOverrides(TomlTable table, Roster roster) {
    Map<String, Address> addresses = new HashMap<>();
    for (String id : table.getKeys()) {
      addresses.put(requireMember(roster, id).id(), table.get(id).asAddress());
    }
    return addresses;
  }

  private static RecordsConfig readRecords(TomlTable table) {
    return table
        .find("csv")
        .<RecordsConfig>map(csv -> new RecordsConfig.Csv(csv.asPath()))
        .orElseGet(
            () ->
                new RecordsConfig.Synthetic(
                    table.get("synthetic_seed").asLong(),
                    table.get("hospital_index").asInt(),
                    table.get("record_count").asInt()));
  }
}
