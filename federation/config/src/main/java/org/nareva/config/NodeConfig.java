package org.nareva.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.RosterFile;
import org.nareva.tensors.FloatTensors;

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
  private final PeerObservations peers = new PeerObservations();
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

  private final List<Runnable> rosterListeners = new CopyOnWriteArrayList<>();
  private volatile Membership membership;
  private final AtomicReference<@Nullable Roster> lastPublishedRoster = new AtomicReference<>();
  private final Optional<Roster> rosterDeferredAtStart;
  private final long installedVersionAtStart;
  private @Nullable Roster storedPendingRoster;
  private volatile BooleanSupplier rosterDeferral = () -> false;
  private volatile Consumer<Roster> deferredRosterListener = _ -> {};
  private volatile Predicate<Roster> keyHolderRosterFilter = _ -> true;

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
    this.file = file.toAbsolutePath().normalize();
    directory = new NodeDirectory(this.file, table);
    storedPendingRoster = directory.findPendingRoster().orElse(null);
    lastPublishedRoster.set(storedPendingRoster);
    rosterDeferredAtStart = directory.findDeferredRoster();
    Roster roster = directory.loadStartupRoster(rosterDeferredAtStart.orElse(storedPendingRoster));
    installedVersionAtStart = storedPendingRoster == null ? 0 : directory.loadRoster().getVersion();
    Member self = table.get("id").convert(roster::requireMember);
    membership = new Membership(roster, self, directory.loadIdentity(self));
    peers.recordCertificate(self, membership.identity().getCertificate());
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

  /** Returns the current keys, which a renewal changes. Do not keep the result. */
  public Identity getIdentity() {
    return membership.identity();
  }

  public Membership getMembership() {
    return membership;
  }

  /** Reads all keys in this node's directory: former, current and not yet listed. */
  public List<Identity> listIdentities() {
    return directory.listIdentities();
  }

  /** Returns the keys of {@code entry}, which may be from any roster, if this node has them. */
  public Optional<Identity> findIdentity(Member entry) {
    return Optional.of(getIdentity())
        .filter(entry::hasKeysOf)
        .or(() -> listIdentities().stream().filter(entry::hasKeysOf).findAny());
  }

  public CertificateExpiry getCertificateExpiry() {
    Identity identity = getIdentity();
    return CertificateExpiry.of(identity.getId(), identity.getCertificate());
  }

  public PeerObservations getPeers() {
    return peers;
  }

  /** Returns the file that {@code enrol install} replaces. */
  public Path getInstalledRosterFile() {
    return directory.getRosterFile();
  }

  /** Returns whether {@code enrol install --now} installed {@code roster}. */
  public boolean isRosterUrgent(Roster roster) throws IOException {
    return directory.isRosterUrgent(roster);
  }

  /** Returns the current roster. Call it for each decision, and do not keep the result. */
  public Roster getRoster() {
    return membership.roster();
  }

  /**
   * Verifies a roster file, and if its version is higher, stores it and then uses it, with the keys
   * that it lists for this node.
   *
   * @return whether the roster changed
   * @throws ConfigException if the root did not sign it, or a running node cannot switch to it
   */
  public boolean adoptRoster(ByteString content, NodeDirectory.FileWriter writer)
      throws IOException {
    return adoptRoster(content, ByteString.EMPTY, writer);
  }

  /**
   * The roster with {@code publishedHash} may also replace a draft that it does not descend from.
   */
  public synchronized boolean adoptRoster(
      ByteString content, ByteString publishedHash, NodeDirectory.FileWriter writer)
      throws IOException {
    Roster next = verifyRoster(content);
    boolean isHigher = next.getVersion() > getRoster().getVersion();
    if (isHigher) {
      requireAdoptable(next, publishedHash);
      switchRoster(next, writer);
    }
    confirmRoster(publishedHash);
    return isHigher;
  }

  private void requireAdoptable(Roster next, ByteString publishedHash) {
    if (next.getHash().equals(publishedHash) || isRosterPublished(next)) {
      RosterRules.requireCompatible(getRoster(), next);
      return;
    }
    RosterRules.requireDescendant(getRoster(), next);
    Roster published = lastPublishedRoster.get();
    if (published != null) {
      RosterRules.requireDescendant(published, next);
    }
  }

  /** Returns whether this node's roster conflicts with the last one known to be published. */
  public synchronized boolean hasDiscardedDraft() {
    return conflictsWithPublishedRoster(getRoster());
  }

  public boolean conflictsWithPublishedRoster(Roster roster) {
    Roster published = lastPublishedRoster.get();
    return published != null && published.conflictsWith(roster);
  }

  /** Returns whether this replica's log will activate {@code next}, and no election needs it. */
  public boolean mayAwaitActivation(Roster next) {
    Roster published = lastPublishedRoster.get();
    return published != null && RosterRules.mayAwaitActivation(getRoster(), next, published);
  }

  /** Stores a published roster that is not in use yet, for a restart and {@code enrol install}. */
  public synchronized void storePendingRoster(NodeDirectory.FileWriter writer) throws IOException {
    Roster published = lastPublishedRoster.get();
    if (published != null
        && published.getVersion() > getRoster().getVersion()
        && !hasDiscardedDraft()
        && (storedPendingRoster == null
            || !storedPendingRoster.getHash().equals(published.getHash()))) {
      directory.storePendingRoster(getRoster(), published, writer);
      storedPendingRoster = published;
    }
  }

  /**
   * Makes a regional replica's next start keep the round's roster instead of the installed {@code
   * next}, unless it may need that one to reach its peers or the national group.
   */
  public synchronized void storeDeferredRoster(Roster next, NodeDirectory.FileWriter writer)
      throws IOException {
    Roster current = getRoster();
    String groupId = getSelf().group();
    if (getSelf().role() == Role.REGION
        && RosterRules.mayAwaitActivation(current, next, next)
        && next.getReplicas(groupId).equals(current.getReplicas(groupId))) {
      directory.storeDeferredRoster(current, next, writer);
    }
  }

  /**
   * Keeps a later start from deferring a roster in favour of one that is older than the current.
   */
  public synchronized void storeStartupRoster(NodeDirectory.FileWriter writer) throws IOException {
    if (storedPendingRoster != null || rosterDeferredAtStart.isPresent()) {
      directory.storeRosterIfNewer(getRoster(), writer);
    }
  }

  /**
   * Returns whether this replica has not adopted a pending roster that was installed before its
   * start.
   */
  public boolean isBehindRosterInstalledAtStart() {
    return getRoster().getVersion() < installedVersionAtStart;
  }

  /** Returns whether an earlier process of this node deferred {@code roster}. */
  public boolean wasRosterDeferredAtStart(Roster roster) {
    return rosterDeferredAtStart.map(Roster::getHash).equals(Optional.of(roster.getHash()));
  }

  /** {@code active} may have a lower version, so it must come from this replica's own log. */
  public synchronized void replaceDiscardedDraft(Roster active, NodeDirectory.FileWriter writer)
      throws IOException {
    if (hasDiscardedDraft()) {
      ConfigException.require(
          active.findMember(getSelf().id()).flatMap(this::findIdentity).isPresent(),
          "roster %d conflicts with the published roster %d, whose keys this replica lacks; sign its changes again from the last published roster",
          getRoster().getVersion(),
          active.getVersion());
      switchRoster(active, writer);
    }
  }

  private void switchRoster(Roster next, NodeDirectory.FileWriter writer) throws IOException {
    directory.storeRoster(next, writer);
    membership = createMembership(next);
    notifyRosterListeners();
  }

  /** Records that the national group has committed {@code roster}. */
  public void recordPublishedRoster(Roster roster) {
    lastPublishedRoster.updateAndGet(
        last -> last == null || roster.getVersion() >= last.getVersion() ? roster : last);
  }

  /** Records that this node's roster is published, if it has {@code publishedHash}. */
  public void confirmRoster(ByteString publishedHash) {
    Roster current = getRoster();
    if (current.getHash().equals(publishedHash)) {
      recordPublishedRoster(current);
    }
  }

  private boolean isRosterPublished(Roster roster) {
    Roster last = lastPublishedRoster.get();
    return last != null && roster.getVersion() <= last.getVersion() && !last.conflictsWith(roster);
  }

  /** Returns {@code roster} as this node passes it on. */
  public RosterFile createRosterFile(Roster roster) {
    return RosterFile.newBuilder()
        .setContent(roster.toBytes())
        .setPublishedHash(isRosterPublished(roster) ? roster.getHash() : ByteString.EMPTY)
        .build();
  }

  /** A replica then passes its roster on. */
  public synchronized void notifyRosterListeners() {
    rosterListeners.forEach(Runnable::run);
  }

  /** Returns whether a newer roster would now refuse a round for which sites may have paid. */
  public boolean isRosterDeferred() {
    return rosterDeferral.getAsBoolean();
  }

  public void setRosterDeferral(BooleanSupplier deferral) {
    rosterDeferral = deferral;
  }

  /**
   * Reports a verified roster that this node would adopt, were it not for the round in progress.
   */
  public void deferRoster(Roster next, ByteString publishedHash) {
    if (next.getVersion() > getRoster().getVersion()) {
      requireAdoptable(next, publishedHash);
      deferredRosterListener.accept(next);
    }
  }

  /** {@code listener} must not block. */
  public void setDeferredRosterListener(Consumer<Roster> listener) {
    deferredRosterListener = listener;
  }

  /** A key holder that has adopted {@code roster} refuses the rounds of every lower one. */
  public boolean maySendToKeyHolders(Roster roster) {
    return keyHolderRosterFilter.test(roster);
  }

  public void setKeyHolderRosterFilter(Predicate<Roster> filter) {
    keyHolderRosterFilter = filter;
  }

  /** {@code listener} runs after each adopted or newly urgent roster, and must not block. */
  public void addRosterListener(Runnable listener) {
    rosterListeners.add(listener);
  }

  public void removeRosterListener(Runnable listener) {
    rosterListeners.remove(listener);
  }

  /** Looks again for the roster's keys, if this node could not read them when it adopted it. */
  public synchronized void reloadIdentity() {
    membership = createMembership(getRoster());
  }

  private Membership createMembership(Roster roster) {
    Member self = roster.findMember(getSelf().id()).orElse(getSelf());
    return new Membership(roster, self, findIdentity(self).orElse(getIdentity()));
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
    return membership.self();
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
        .map(
            https ->
                new CertificateExpiry(
                    getSelf().id(), CertificateExpiry.Kind.HTTPS, https.loadExpiry()));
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

  static Path resolveFile(Path path) {
    return Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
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
