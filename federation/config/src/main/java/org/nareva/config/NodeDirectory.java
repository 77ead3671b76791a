package org.nareva.config;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.CertifiedRosterFile;
import org.nareva.protocol.v1.RosterSet;
import tools.jackson.databind.node.ObjectNode;

/**
 * The files that make a node a member: its keys, its pinned root and its rosters. Unlike {@link
 * NodeConfig}, it can be opened before a roster lists the node.
 *
 * <p>The first keys are beside {@code node.toml}, and each {@code enrol rekey} adds a directory
 * {@code keys-N}. The roster selects which are in use, so no key file is ever overwritten.
 */
public final class NodeDirectory {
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
  public static Path create(
      Path path, @Nullable Path dataDirectory, NodePlan node, ByteString rootPublicKey)
      throws IOException {
    ConfigFiles.requireEmpty(path);
    Identity identity = Identity.generate(node.id());
    Member member = node.createMember(identity, KeyOrigin.ENROLMENT);
    ObjectNode table = NodeToml.createTable(node, Path.of(ROSTER_FILE_NAME), rootPublicKey);
    if (dataDirectory != null) {
      table.put("data_directory", dataDirectory.toAbsolutePath().toString());
    }
    Path requestFile = saveKeys(path, identity, member, rootPublicKey);
    if (node.role() == Role.KEY_HOLDER) {
      FirstStartMarker.writeMarker(path);
    }
    ConfigFiles.createPrivate(
        path.resolve(NodeConfig.FILE_NAME), Mappers.TOML.writeValueAsString(table));
    return requestFile;
  }

  /** Writes further keys and returns their signing request. The current keys stay in use. */
  public Path renewKeys() throws IOException {
    Member self = loadRoster().requireMember(id);
    // The highest number is always the newest, since administrators delete the older ones.
    int number =
        1
            + listKeyDirectories().stream()
                .map(each -> String.valueOf(each.getFileName()))
                .map(name -> Ints.tryParse(name.substring(KEY_DIRECTORY_PREFIX.length())))
                .filter(Objects::nonNull)
                .reduce(1, Math::max);
    Identity identity = Identity.generate(id);
    return saveKeys(
        path.resolve(KEY_DIRECTORY_PREFIX + number),
        identity,
        self.withKeysOf(identity),
        rootPublicKey);
  }

  /**
   * Replaces the configured roster file with {@code source}, which must list this node's keys. A
   * site without a policy file gets one with the roster's limits. A node that has stored a
   * certified roster keeps using that one.
   */
  public Roster installRoster(Path source, FileWriter writer) throws IOException {
    Roster roster = RosterFiles.load(source, rootPublicKey);
    Optional<Roster> published =
        findStoredRosters()
            .map(RosterState::published)
            .filter(CertifiedRoster::isCertified)
            .map(CertifiedRoster::roster);
    if (published.isPresent() && !published.get().getHash().equals(roster.getHash())) {
      RosterRules.requireDescendant(published.get(), roster);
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
        !Files.notExists(dataDirectory)
            && (!Files.notExists(rosterFile) || ConfigFiles.hasEntries(dataDirectory));
    if (self.role() == Role.SITE && Files.notExists(policyFile) && !hasRun) {
      var policy = SitePolicy.create(roster.getSettings(), /* trustsTrainerClipping= */ false);
      writer.write(policyFile, policy.toToml().getBytes(StandardCharsets.UTF_8));
    }
    writer.write(rosterFile, roster.toBytes().toByteArray());
    return roster;
  }

  /** Signs {@code requestFiles} as one batch, which is possible before a roster lists this node. */
  public void writeBatch(Path output, List<Path> requestFiles) throws IOException {
    Optional<Roster> roster =
        Files.exists(rosterFile) ? Optional.of(loadRoster()) : Optional.empty();
    Member self =
        roster
            .map(each -> each.requireMember(id))
            .orElseGet(() -> EnrolmentRequest.read(EnrolmentRequest.getFile(path, id)).member());
    EnrolmentBatch.write(
        output,
        self,
        loadIdentity(self),
        roster.map(Roster::getRootPublicKeys).orElse(List.of(rootPublicKey)),
        requestFiles);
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

  private Roster loadRoster() {
    return loadRosters().active().roster();
  }

  /** Returns the stored rosters, or the installed one if this node cannot run under those. */
  RosterState loadRosters() {
    Roster installed = RosterFiles.load(rosterFile, rootPublicKey);
    return findStoredRosters()
        .filter(stored -> !isReplacedBy(stored.active(), installed))
        .orElseGet(() -> RosterState.createInstalled(installed));
  }

  /** A data directory may come from another machine, or from a release without certificates. */
  private boolean isReplacedBy(CertifiedRoster stored, Roster installed) {
    Roster roster = stored.roster();
    if (!roster.getFederation().equals(installed.getFederation())) {
      return true;
    }
    return installed.getVersion() > roster.getVersion()
        && !roster.hasReplacedRootKeyOf(installed)
        && !(stored.isCertified()
            && roster
                .findMember(id)
                .filter(self -> listIdentities().stream().anyMatch(self::hasKeysOf))
                .isPresent());
  }

  /** Returns whether a release without certificates stored {@code roster} as the active one. */
  boolean hasMigratedRoster(Roster roster) {
    return readStoredRosters().filter(roster.toBytes()::equals).isPresent();
  }

  boolean hasCertifiedRoster() {
    return findStoredRosters().filter(stored -> stored.active().isCertified()).isPresent();
  }

  /** Throws if the file is unreadable: an installed roster must not replace a later one. */
  private Optional<ByteString> readStoredRosters() {
    Path file = dataDirectory.resolve(ROSTER_FILE_NAME);
    return Files.notExists(file)
        ? Optional.empty()
        : Optional.of(ByteString.copyFrom(ConfigFiles.read(file)));
  }

  private Optional<RosterState> findStoredRosters() {
    Optional<ByteString> content = readStoredRosters();
    if (content.isEmpty()) {
      return Optional.empty();
    }
    try {
      RosterSet stored = RosterSet.parseFrom(content.get());
      if (!stored.hasActive()) {
        return Optional.of(
            RosterState.createInstalled(RosterFiles.verifyOnce(content.get(), rootPublicKey)));
      }
      CertifiedRoster active = parseStored(stored.getActive());
      return Optional.of(
          new RosterState(
              active, stored.hasPublished() ? parseStored(stored.getPublished()) : active));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      // Damaged, or under another root key. The node fetches its rosters again.
      return Optional.empty();
    }
  }

  private CertifiedRoster parseStored(CertifiedRosterFile file) {
    return new CertifiedRoster(
        RosterFiles.verifyOnce(file.getContent(), rootPublicKey), file.getCertificate());
  }

  void storeRosters(RosterState state, FileWriter writer) throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      // A key holder or an operator has no other file that would make this entry durable.
      Files.createDirectories(dataDirectory);
      try (var parent = FileChannel.open(dataDirectory.resolve(".."))) {
        parent.force(true);
      }
    }
    RosterSet.Builder stored = RosterSet.newBuilder().setActive(state.active().toMessage());
    if (!state.published().equals(state.active())) {
      stored.setPublished(state.published().toMessage());
    }
    writer.write(dataDirectory.resolve(ROSTER_FILE_NAME), stored.build().toByteArray());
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

  private Optional<Path> findKeyDirectory(Member self) {
    return Stream.concat(listRenewalDirectories().stream(), Stream.of(path))
        .filter(directory -> readPublicKey(directory).equals(self.signingKey()))
        .findFirst();
  }

  /** A request still names the key if its file is deleted or damaged. Otherwise returns empty. */
  private ByteString readPublicKey(Path directory) {
    try {
      return Identity.load(id, directory).getPublicSigningKey();
    } catch (ConfigException _) {
      try {
        return EnrolmentRequest.read(EnrolmentRequest.getFile(directory, id)).member().signingKey();
      } catch (ConfigException _) {
        return ByteString.EMPTY;
      }
    }
  }

  /**
   * Returns the origin of a key that a format-1 roster lists. That format stored a certificate
   * beside the key, and exactly those of {@code init} have no expiry.
   */
  KeyOrigin readFormat1KeyOrigin(Member self) {
    try {
      X509Certificate certificate =
          PemFiles.read(
              findKeyDirectory(self).orElse(path).resolve("tls.crt"), TlsCertificate::parseX509);
      return certificate.getNotAfter().toInstant().equals(CertificateExpiry.NEVER)
          ? KeyOrigin.INIT
          : KeyOrigin.ENROLMENT;
    } catch (ConfigException _) {
      return KeyOrigin.UNKNOWN;
    }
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
