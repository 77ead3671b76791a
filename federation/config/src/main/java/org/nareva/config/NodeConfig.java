package org.nareva.config;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.Signed;

/**
 * One node's configuration file, keys and roster. Thread-safe.
 *
 * <p>A getter for something that the node's role lacks throws {@link IllegalStateException}.
 */
public final class NodeConfig {
  public static final String FILE_NAME = "node.toml";
  static final String POLICY_FILE_NAME = "policy.toml";

  private final Path file;
  private final NodeDirectory directory;
  private final PeerObservations peers;
  private final @Nullable Address apiListenAddress;
  private final @Nullable Address raftListenAddress;
  private final @Nullable HttpConfig http;
  private final @Nullable HttpsCredentials httpsCredentials;
  private final DialOverrides dial;
  private final @Nullable SitePolicy policy;
  private final @Nullable RecordsConfig records;
  private final @Nullable TrainerConfig trainer;
  private final @Nullable ValidationConfig validation;
  private final Path initialModelFile;

  private final RosterStore rosters;

  /** This configuration for the first task. */
  private final NodeConfig base;

  private final Signed taskDefinition;

  /**
   * A roster and the keys that this node uses under it.
   *
   * @param self from the last roster that listed this node
   * @param identity the keys of {@code self}, or the previous ones if this node does not have those
   */
  public record Membership(Roster roster, Member self, Identity identity) {}

  private record DialOverrides(Map<String, Address> api, Map<String, Address> raft) {
    static DialOverrides read(TomlTable table, Predicate<String> isKnown) {
      return new DialOverrides(
          table.readTable("api", api -> readOverrides(api, isKnown)),
          table.readTable("raft", raft -> readOverrides(raft, isKnown)));
    }
  }

  private NodeConfig(Path file, TomlTable table) {
    base = this;
    taskDefinition = Signed.getDefaultInstance();
    peers = new PeerObservations();
    this.file = file.toAbsolutePath().normalize();
    directory = new NodeDirectory(this.file, table);
    RosterState state = directory.loadRosters();
    Roster roster = state.active().roster();
    Member self = table.get("id").convert(roster::requireMember);
    rosters = new RosterStore(directory, state, self);

    apiListenAddress = readListenAddress(table, "api_listen", self.apiAddress());
    raftListenAddress = readListenAddress(table, "raft_listen", self.raftAddress());
    http = self.role().isAggregator() ? table.readTable("http", NodeConfig::readHttp) : null;
    httpsCredentials =
        http == null || http.certificate() == null || http.key() == null
            ? null
            : new HttpsCredentials(http.certificate(), http.key());
    // An override for a member that a later roster removed must not stop this node.
    Predicate<String> isKnown = id -> roster.getVersion() > 1 || roster.findMember(id).isPresent();
    dial = table.readTable("dial", overrides -> DialOverrides.read(overrides, isKnown));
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
        "records.csv is set, but the federation has no [records] table for the built-in trainer;"
            + " add the federation's [trainer] table to this file");
  }

  private NodeConfig(NodeConfig base, Signed taskDefinition, @Nullable TaskRule rule) {
    this.base = base;
    this.taskDefinition = taskDefinition;
    policy = rule == null ? base.policy : base.getPolicy().applyRule(rule);
    records = rule == null || rule.csv() == null ? base.records : new RecordsConfig.Csv(rule.csv());
    trainer = rule == null ? null : selectTrainer(base, taskDefinition, rule);
    file = base.file;
    directory = base.directory;
    peers = base.peers;
    apiListenAddress = base.apiListenAddress;
    raftListenAddress = base.raftListenAddress;
    http = base.http;
    httpsCredentials = base.httpsCredentials;
    dial = base.dial;
    validation = base.validation;
    initialModelFile = base.initialModelFile;
    rosters = base.rosters;
  }

  /** The site's own trainer reads every column, so it serves no rule that lists columns. */
  private static @Nullable TrainerConfig selectTrainer(
      NodeConfig base, Signed taskDefinition, TaskRule rule) {
    Roster task = base.getRoster().selectTask(taskDefinition);
    if (!task.getTaskKind().isOneRound()) {
      return rule.trainer();
    }
    if (task.findEvaluation().filter(found -> found.getRequest().hasOwnModel()).isEmpty()) {
      return null;
    }
    return rule.trainer() == null && rule.columns() == null ? base.trainer : rule.trainer();
  }

  /**
   * Returns this configuration with a task's settings, and with the limits, records and trainer of
   * the site's {@code rule}.
   */
  public NodeConfig selectTask(Task task, @Nullable TaskRule rule) {
    return new NodeConfig(base, task.signed(), rule);
  }

  /**
   * As {@link #selectTask(Task, TaskRule)}, under the policy that this node started with, if any.
   */
  public NodeConfig selectTask(Task task) {
    return selectTask(
        task, base.policy == null ? null : base.policy.findTaskRule(task).orElse(null));
  }

  public NodeConfig selectFirstTask() {
    return base;
  }

  /** Returns the directory of a site's models, snapshots and trainer logs for the selected task. */
  public Path getTaskDirectory() {
    return getRoster()
        .findTask()
        .map(task -> getTasksDirectory().resolve(task.getId()))
        .orElse(getDataDirectory());
  }

  /** Returns the parent of the directories of all tasks but the first. */
  public Path getTasksDirectory() {
    return getDataDirectory().resolve("tasks");
  }

  /**
   * Loads a node's file, or the {@code node.toml} in a directory.
   *
   * @throws ConfigException if the file, the roster, the keys or the policy cannot be used
   */
  public static NodeConfig load(Path path) {
    Path file = resolveFile(path);
    return TomlTable.read(file, table -> new NodeConfig(file, table));
  }

  public Path getFile() {
    return file;
  }

  /**
   * Returns the current keys, which {@code enrol rekey} and a roster replace. Do not keep the
   * result.
   */
  public Identity getIdentity() {
    return getMembership().identity();
  }

  public Membership getMembership() {
    return rosters.getMembership();
  }

  /** Reads all keys in this node's directory: former, current and not yet listed. */
  public List<Identity> listIdentities() {
    return directory.listIdentities();
  }

  /** Returns the keys of {@code entry}, which may be from any roster, if this node has them. */
  public Optional<Identity> findIdentity(Member entry) {
    return rosters.findIdentity(entry);
  }

  /** Returns what generated this node's signing key, even if a format-1 roster lists it. */
  public KeyOrigin readKeyOrigin() {
    KeyOrigin listed = getSelf().keyMetadata().origin();
    return listed == KeyOrigin.UNKNOWN ? directory.readFormat1KeyOrigin(getSelf()) : listed;
  }

  public PeerObservations getPeers() {
    return peers;
  }

  /** Returns the active roster. Call it for each decision, and do not keep the result. */
  public Roster getRoster() {
    return getMembership().roster().selectTask(taskDefinition);
  }

  public RosterStore getRosters() {
    return rosters;
  }

  /** {@code listener} runs after each change of {@link #getRosters}, and must not block. */
  public void addRosterListener(Runnable listener) {
    rosters.addListener(listener);
  }

  public void removeRosterListener(Runnable listener) {
    rosters.removeListener(listener);
  }

  public ByteString getRootPublicKey() {
    return directory.getRootPublicKey();
  }

  /** Reads a roster file, which this node's pinned root must have signed. */
  public Roster readRoster(Path rosterFile) {
    return RosterFiles.load(rosterFile, directory.getRootPublicKey());
  }

  /** Parses a roster file, which the root key of its version must have signed. */
  public Roster verifyRoster(ByteString content) {
    return getRoster().verifyOtherVersion(content);
  }

  public Member getSelf() {
    return getMembership().self();
  }

  /** Returns the directory of all state that this node writes. It may not exist yet. */
  public Path getDataDirectory() {
    return directory.getDataDirectory();
  }

  public Address getApiListenAddress() {
    return requirePresent(apiListenAddress, getSelf(), "API port");
  }

  public Address getRaftListenAddress() {
    return requirePresent(raftListenAddress, getSelf(), "Raft port");
  }

  public HttpConfig getHttp() {
    return requirePresent(http, getSelf(), "HTTP port");
  }

  public Optional<HttpsCredentials> findHttpsCredentials() {
    return Optional.ofNullable(httpsCredentials);
  }

  public Optional<CertificateExpiry> findHttpsExpiry() {
    return findHttpsCredentials()
        .map(https -> new CertificateExpiry(getSelf().id(), https.loadExpiry()));
  }

  public Address getApiDialAddress(Member target) {
    return dial.api()
        .getOrDefault(target.id(), requirePresent(target.apiAddress(), target, "API port"));
  }

  public Address getRaftDialAddress(Member target) {
    return dial.raft()
        .getOrDefault(target.id(), requirePresent(target.raftAddress(), target, "Raft port"));
  }

  /** Returns the file that {@link #getPolicy} was read from. It may have changed since. */
  public Path getPolicyFile() {
    return file.resolveSibling(POLICY_FILE_NAME);
  }

  public SitePolicy getPolicy() {
    return requirePresent(policy, getSelf(), "policy");
  }

  public RecordsConfig getRecords() {
    return requirePresent(records, getSelf(), "records");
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
   * Reads the supplied version 0, if the first task is selected and has one.
   *
   * @throws ConfigException if the file beside the roster is not the one that the roster names
   */
  public Optional<InitialModel> readInitialModel() {
    return Optional.ofNullable(getRoster().getSettings().initialModelSha256())
        .filter(_ -> getRoster().findTask().isEmpty())
        .map(sha256 -> InitialModel.readVerified(initialModelFile, sha256));
  }

  /** Returns where the initial model is, if this node has it. */
  public Path getInitialModelFile() {
    return initialModelFile;
  }

  private static <T> T requirePresent(@Nullable T value, Member member, String name) {
    if (value == null) {
      throw new IllegalStateException(member.role() + " " + member.id() + " has no " + name);
    }
    return value;
  }

  static Path resolveFile(Path path) {
    return Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
  }

  private static @Nullable Address readListenAddress(
      TomlTable table, String key, @Nullable Address rosterAddress) {
    return rosterAddress == null ? null : table.get(key, TomlValue::asAddress, rosterAddress);
  }

  private static HttpConfig readHttp(TomlTable table) {
    ConfigException.require(
        table.find("token").isEmpty(),
        "http.token is no longer supported; replace it by http.require_token = true, and give each reader a token with 'nareva reader add'");
    return new HttpConfig(
        table.get("listen").asAddress(),
        table.find("certificate").map(TomlValue::asPath).orElse(null),
        table.find("key").map(TomlValue::asPath).orElse(null),
        table.get("require_token", TomlValue::asBoolean, false));
  }

  private static Map<String, Address> readOverrides(TomlTable table, Predicate<String> isKnown) {
    Map<String, Address> addresses = new HashMap<>();
    for (String id : table.getKeys()) {
      ConfigException.require(isKnown.test(id), "\"%s\" is not in the roster", id);
      addresses.put(id, table.get(id).asAddress());
    }
    return addresses;
  }

  private static RecordsConfig readRecords(TomlTable table) {
    if (table.getKeys().isEmpty()) {
      // Reports records.csv as the missing key, and not a key of the synthetic records.
      return new RecordsConfig.Csv(table.get("csv").asPath());
    }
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
