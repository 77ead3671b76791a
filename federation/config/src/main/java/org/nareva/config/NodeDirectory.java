package org.nareva.config;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The files that make a node a member: its keys, its pinned root and its rosters. Unlike {@link
 * NodeConfig}, it can be opened before a roster lists the node.
 *
 * <p>The first keys are beside {@code node.toml}, and each renewal adds a directory {@code keys-N}.
 * The roster selects which are in use, so no key file is ever overwritten.
 */
public final class NodeDirectory {
  private static final String URGENT_ROSTER_FILE_NAME = "roster.urgent";
  private static final String PENDING_ROSTER_FILE_NAME = "roster.pending";
  private static final String DEFERRED_ROSTER_FILE_NAME = "roster.deferred";
  private static final String ROSTER_FILE_NAME = "roster";
  private static final String KEY_DIRECTORY_PREFIX = "keys-";

  /** Replaces a file atomically and durably, in an existing directory. */
  @FunctionalInterface
  public interface FileWriter {
    void write(Path file, byte[] content) throws IOException;
  }

  private final Path path;
  private final String id;
  private final ByteString rootPublicKey;
  private final Path rosterFile;
  private final Path dataDirectory;

  NodeDirectory(Path file, TomlTable table) {
    path = file.resolveSibling("");
    id = table.get("id").asString();
    rootPublicKey = table.get("root_public_key").convert(RootKey::parsePublicKey);
    rosterFile = table.get("roster").asPath();
    dataDirectory = table.get("data_directory", TomlValue::asPath, path.resolve("data"));
  }

  /** Opens a node's directory or its {@code node.toml}. */
  public static NodeDirectory open(Path path) {
    Path file = NodeConfig.resolveFile(path);
    return TomlTable.read(
        file,
        table -> {
          // NodeConfig checks the other keys, which depend on the role.
          table.getKeys().forEach(table::find);
          return new NodeDirectory(file.toAbsolutePath().normalize(), table);
        });
  }

  /** Writes new keys, {@code node.toml} and a signing request into a new or empty directory. */
  public static Path create(Path path, NodePlan node, ByteString rootPublicKey, Instant expiry)
      throws IOException {
    ConfigFiles.requireEmpty(path);
    Identity identity = Identity.generate(node.id(), expiry);
    Member member = node.createMember(identity);
    ObjectNode table = NodeToml.createTable(node, Path.of(ROSTER_FILE_NAME), rootPublicKey);
    Path requestFile = saveKeys(path, identity, member, rootPublicKey);
    if (node.role() == Role.KEY_HOLDER) {
      FirstStartMarker.writeMarker(path);
    }
    ConfigFiles.createPrivate(
        path.resolve(NodeConfig.FILE_NAME), Mappers.TOML.writeValueAsString(table));
    return requestFile;
  }

  /** Writes further keys and returns their signing request. The current keys stay in use. */
  public Path renewKeys(Instant expiry) throws IOException {
    Member self = loadRoster().requireMember(id);
    // The highest number is always the newest, since administrators delete the older ones.
    int number =
        1
            + listKeyDirectories().stream()
                .map(each -> String.valueOf(each.getFileName()))
                .map(name -> Ints.tryParse(name.substring(KEY_DIRECTORY_PREFIX.length())))
                .filter(Objects::nonNull)
                .reduce(1, Math::max);
    Identity identity = Identity.generate(id, expiry);
    return saveKeys(
        path.resolve(KEY_DIRECTORY_PREFIX + number),
        identity,
        self.withKeysOf(identity),
        rootPublicKey);
  }

  /**
   * Replaces the configured roster file with {@code source}, which must list this node's keys. A
   * site without a policy file gets one with the roster's limits.
   */
  public Roster installRoster(Path source, FileWriter writer) throws IOException {
    Roster roster = RosterFiles.load(source, rootPublicKey);
    if (Files.exists(rosterFile)) {
      Roster current = loadRoster();
      if (!current.getHash().equals(roster.getHash())) {
        RosterRules.requireInstallable(current, roster);
      }
      requireNoPendingConflict(roster);
    }
    Member self =
        roster
            .findMember(id)
            .orElseThrow(() -> new ConfigException(source + " does not list \"" + id + "\""));
    loadIdentity(self);
    Path policyFile = path.resolve(NodeConfig.POLICY_FILE_NAME);
    // A policy file that was deleted, or left behind when the ledger moved here, must not be
    // replaced by limits that others chose.
    boolean hasRun =
        Files.exists(dataDirectory) && (Files.exists(rosterFile) || hasEntries(dataDirectory));
    if (self.role() == Role.SITE && Files.notExists(policyFile) && !hasRun) {
      var policy = SitePolicy.create(roster.getSettings(), /* trustsTrainerClipping= */ false);
      writer.write(policyFile, policy.toToml().getBytes(StandardCharsets.UTF_8));
    }
    writer.write(rosterFile, roster.toBytes().toByteArray());
    return roster;
  }

  /** The running replica would refuse such a {@code roster}, and a restarted one discard it. */
  private void requireNoPendingConflict(Roster roster) {
    Optional<Roster> pending = findPendingRoster().filter(roster::conflictsWith);
    if (pending.isPresent()) {
      throw new IllegalStateException(
          "roster %d conflicts with the published roster %d, which awaits the end of a round; sign its changes again from that one"
              .formatted(roster.getVersion(), pending.get().getVersion()));
    }
  }

  private static boolean hasEntries(Path directory) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      // A new ext4 volume has this directory.
      return Streams.stream(entries).anyMatch(entry -> !entry.endsWith("lost+found"));
    }
  }

  /** Has the running node adopt the installed {@code roster} even during a round. */
  public void markRosterUrgent(Roster roster, FileWriter writer) throws IOException {
    writer.write(path.resolve(URGENT_ROSTER_FILE_NAME), roster.getHash().toByteArray());
  }

  boolean isRosterUrgent(Roster roster) throws IOException {
    Path file = path.resolve(URGENT_ROSTER_FILE_NAME);
    return Files.exists(file)
        && ByteString.copyFrom(Files.readAllBytes(file)).equals(roster.getHash());
  }

  public Path getRosterFile() {
    return rosterFile;
  }

  ByteString getRootPublicKey() {
    return rootPublicKey;
  }

  Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns the roster that the running node stored, unless the configured one may follow it. */
  Roster loadRoster() {
    Roster configured = RosterFiles.load(rosterFile, rootPublicKey);
    try {
      Roster stored = RosterFiles.load(dataDirectory.resolve(ROSTER_FILE_NAME), rootPublicKey);
      if (!stored.hasReplacedRootKeyOf(configured)) {
        RosterRules.requireCompatible(configured, stored);
      }
      return stored;
    } catch (ConfigException _) {
      // Absent, older, damaged or from an earlier run. The node fetches a higher one again.
      return configured;
    }
  }

  /** Like {@link #loadRoster}, but keeps the round's roster if the configured one is pending. */
  Roster loadStartupRoster(@Nullable Roster pending) {
    Roster highest = loadRoster();
    try {
      return pending == null || isRosterUrgent(highest)
          ? highest
          : findStoredRoster(ROSTER_FILE_NAME)
              .filter(stored -> RosterRules.mayAwaitActivation(stored, highest, pending))
              .orElse(highest);
    } catch (IOException _) {
      // The roster may be urgent.
      return highest;
    }
  }

  /**
   * Returns the roster that a national replica saw published, until it has adopted that version.
   */
  Optional<Roster> findPendingRoster() {
    return findUnadoptedRoster(PENDING_ROSTER_FILE_NAME);
  }

  /** Returns the installed roster that a regional replica deferred, until it has that version. */
  Optional<Roster> findDeferredRoster() {
    return findUnadoptedRoster(DEFERRED_ROSTER_FILE_NAME);
  }

  private Optional<Roster> findUnadoptedRoster(String fileName) {
    return findStoredRoster(fileName)
        .filter(
            pending ->
                findStoredRoster(ROSTER_FILE_NAME)
                    .filter(stored -> stored.getVersion() < pending.getVersion())
                    .isPresent());
  }

  private Optional<Roster> findStoredRoster(String fileName) {
    try {
      return Optional.of(RosterFiles.load(dataDirectory.resolve(fileName), rootPublicKey));
    } catch (ConfigException _) {
      // Absent, damaged or from an earlier run.
      return Optional.empty();
    }
  }

  /** Stores {@code current} too, since {@code enrol install} may overwrite its only copy. */
  void storePendingRoster(Roster current, Roster pending, FileWriter writer) throws IOException {
    storeRoster(current, writer);
    writer.write(dataDirectory.resolve(PENDING_ROSTER_FILE_NAME), pending.toBytes().toByteArray());
  }

  void storeDeferredRoster(Roster current, Roster deferred, FileWriter writer) throws IOException {
    storeRoster(current, writer);
    writer.write(
        dataDirectory.resolve(DEFERRED_ROSTER_FILE_NAME), deferred.toBytes().toByteArray());
  }

  void storeRosterIfNewer(Roster roster, FileWriter writer) throws IOException {
    if (findStoredRoster(ROSTER_FILE_NAME).map(Roster::getVersion).orElse(0L)
        < roster.getVersion()) {
      storeRoster(roster, writer);
    }
  }

  void storeRoster(Roster roster, FileWriter writer) throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      // A key holder or an operator has no other file that would make this entry durable.
      Files.createDirectories(dataDirectory);
      try (var parent = FileChannel.open(dataDirectory.resolve(".."))) {
        parent.force(true);
      }
    }
    writer.write(dataDirectory.resolve(ROSTER_FILE_NAME), roster.toBytes().toByteArray());
  }

  /** Returns every set of keys that can be loaded, oldest first: former, current and unlisted. */
  List<Identity> listIdentities() {
    List<Identity> identities = new ArrayList<>();
    for (Path directory : Iterables.concat(List.of(path), listRenewalDirectories())) {
      try {
        identities.add(Identity.load(id, directory));
      } catch (ConfigException _) {
        // Administrators delete former private keys.
      }
    }
    return identities;
  }

  private List<Path> listRenewalDirectories() {
    return listKeyDirectories().stream()
        .filter(renewal -> Files.exists(EnrolmentRequest.getFile(renewal, id)))
        .toList();
  }

  private List<Path> listKeyDirectories() {
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(path, KEY_DIRECTORY_PREFIX + "*")) {
      return Streams.stream(directories)
          .sorted(
              Comparator.comparingInt((Path each) -> each.toString().length())
                  .thenComparing(Comparator.naturalOrder()))
          .toList();
    } catch (IOException e) {
      throw new ConfigException("cannot list " + path + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the roster has revoked this node, or lists another machine's keys for it. */
  public boolean isUnlisted() {
    return findKeyDirectory(loadRoster().requireMember(id)).isEmpty()
        && !listIdentities().isEmpty();
  }

  /** Returns the keys that the roster lists for {@code self}. */
  Identity loadIdentity(Member self) {
    Identity identity = Identity.load(id, findKeyDirectory(self).orElse(path));
    ConfigException.require(
        self.hasKeysOf(identity),
        "the keys in this directory are not those that the roster lists for %s",
        id);
    return identity;
  }

  /** Reads only certificates, because administrators delete former private keys. */
  private Optional<Path> findKeyDirectory(Member self) {
    return Stream.concat(listRenewalDirectories().stream(), Stream.of(path))
        .filter(directory -> Identity.hasCertificateOf(directory, self))
        .findFirst();
  }

  /** The request is written last, so keys without one are incomplete and were never listed. */
  private static Path saveKeys(
      Path directory, Identity identity, Member member, ByteString rootPublicKey)
      throws IOException {
    Files.createDirectories(directory);
    identity.save(directory);
    Path file = EnrolmentRequest.getFile(directory, member.id());
    EnrolmentRequest.write(file, identity, member, rootPublicKey);
    return file;
  }
}
