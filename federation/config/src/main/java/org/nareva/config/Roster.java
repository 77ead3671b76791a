package org.nareva.config;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.model.analysis.Analysis;
import org.nareva.model.heldout.ModelEvaluation;
import org.nareva.privacy.SizeClasses;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Revocation;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.StandbyList;
import org.nareva.records.RecordSchema;
import tools.jackson.core.JacksonException;

/**
 * The members and settings of a federation, as signed by its root. Immutable.
 *
 * <p>Every list is in roster order. No two members share an id or a signing key.
 */
public final class Roster {
  public static final String NATIONAL_GROUP = "national";
  public static final int KEY_HOLDER_COUNT = 7;
  public static final int KEY_THRESHOLD = 5;
  public static final int MIN_REGION_SITES = 8;

  /**
   * A region's headers must fit one 4 MiB log command, and its shares for one key holder one 64 MiB
   * request. A site adds under 835 bytes to the first and under 10 KB to the second.
   */
  static final int MAX_REGION_SITES = 5_000;

  /** Every header repeats the name. */
  private static final int MAX_NAME_SIZE = 128;

  /** In bytes of definitions. A parsed query takes about ten times its definition's size. */
  private static final int MAX_TASK_VIEW_WEIGHT = 512 << 10;

  static final int FORMAT_VERSION = 2;
  static final String DOMAIN = "nareva.roster.v1";

  private final Signed signed;
  private final ByteString hash;
  private volatile ByteString fileHash = ByteString.EMPTY;
  private final String federation;
  private final long version;
  private final Settings settings;
  private final long highestEarlierCap;
  private final long highestEarlierAllowance;
  private final Map<String, String> siteOrganizations;
  private final Set<String> removedSiteIds;
  private final List<ByteString> ancestorHashes;
  private final KeyOrigin rootKeyOrigin;
  private final RootKeyChain rootKeys;
  private final Signed excerpt;
  private final boolean isEmergency;
  private final List<Revocation> revocations;

  /** From {@link #revocations}, or from those of a later roster that is not active yet. */
  private final Set<ByteString> revokedSigningKeys;

  private final List<Member> members;
  private final Map<String, Member> membersById;
  private final Map<ByteString, Member> membersBySigningKey;

  private final Map<String, List<Member>> sitesByRegion;
  private final Map<String, List<Member>> replicasByGroup;
  private final List<String> regionIds;
  private final Map<String, StandbyList> declaredStandbys;
  private final Map<String, List<String>> hostIdsByRegion;
  private final List<Member> sites;
  private final List<Member> keyHolders;
  private final List<Member> operators;
  private final double totalWeight;
  private final SizeClasses sizeClasses;

  /** This roster with the first task's settings. */
  private final Roster base;

  private final @Nullable Task task;
  private final Supplier<Boolean> isTaskAuthorized;
  private final Cache<Signed, Roster> taskViews;
  private final Supplier<Optional<Analysis>> analysis = Suppliers.memoize(this::parseAnalysis);
  private final Supplier<Optional<String>> taskConflict =
      Suppliers.memoize(this::computeTaskConflict);

  private Roster(
      Signed signed, RosterDocument document, RootKeyChain rootKeys, List<Revocation> enforced) {
    isEmergency = document.getIsEmergency();
    revocations = document.getRevocationsList();
    revokedSigningKeys =
        enforced.stream().map(Revocation::getSigningKey).collect(toUnmodifiableSet());
    this.signed = signed;
    this.rootKeys = rootKeys;
    hash = Hashes.compute(signed.getBody());
    federation = document.getFederation();
    version = document.getVersion();
    excerpt = document.getExcerpt();
    highestEarlierCap = document.getHighestEarlierCap();
    highestEarlierAllowance = document.getHighestEarlierAllowance();
    siteOrganizations = document.getSiteOrganizationsMap();
    removedSiteIds = Set.copyOf(document.getRemovedSiteIdsList());
    ancestorHashes = document.getAncestorHashesList();
    rootKeyOrigin = KeyOrigin.parseField(document.getRootKeyOrigin());
    settings = Mappers.JSON.readValue(document.getSettingsJson(), Settings.class);
    members = document.getMembersList().stream().map(Member::fromMessage).toList();
    membersById = new HashMap<>();
    membersBySigningKey = new HashMap<>();

    for (Member member : members) {
      ConfigException.require(
          membersById.put(member.id(), member) == null
              && membersBySigningKey.put(member.signingKey(), member) == null,
          "%s repeats the id or signing key of another member",
          member.id());
    }
    sites = members.stream().filter(member -> member.role() == Role.SITE).toList();
    keyHolders = members.stream().filter(member -> member.role() == Role.KEY_HOLDER).toList();
    operators = members.stream().filter(member -> member.role() == Role.OPERATOR).toList();
    sitesByRegion = indexByGroup(sites);
    replicasByGroup =
        indexByGroup(members.stream().filter(member -> member.role().isAggregator()).toList());
    regionIds = replicasByGroup.keySet().stream().filter(id -> !id.equals(NATIONAL_GROUP)).toList();
    declaredStandbys = document.getStandbysMap();
    hostIdsByRegion = Standbys.indexHosts(regionIds, declaredStandbys);
    sizeClasses = SizeClasses.create(sites.stream().mapToInt(Member::maxPatientCount).toArray());
    totalWeight = sites.stream().map(Member::weight).reduce(0.0, Double::sum);
    base = this;
    task = null;
    isTaskAuthorized = () -> true;
    taskViews =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_TASK_VIEW_WEIGHT)
            .weigher((Signed definition, Roster _) -> definition.getSerializedSize())
            .build();
    validate();
  }

  private Roster(Roster base, Task task) {
    this.base = base;
    this.task = task;
    isTaskAuthorized = Suppliers.memoize(() -> task.isAuthorizedBy(base));
    settings = task.mergeSettings(base.settings);
    taskViews = base.taskViews;
    signed = base.signed;
    hash = base.hash;
    federation = base.federation;
    version = base.version;
    highestEarlierCap = base.highestEarlierCap;
    highestEarlierAllowance = base.highestEarlierAllowance;
    siteOrganizations = base.siteOrganizations;
    removedSiteIds = base.removedSiteIds;
    ancestorHashes = base.ancestorHashes;
    rootKeyOrigin = base.rootKeyOrigin;
    rootKeys = base.rootKeys;
    excerpt = base.excerpt;
    isEmergency = base.isEmergency;
    revocations = base.revocations;
    revokedSigningKeys = base.revokedSigningKeys;
    members = base.members;
    membersById = base.membersById;
    membersBySigningKey = base.membersBySigningKey;
    sitesByRegion = base.sitesByRegion;
    replicasByGroup = base.replicasByGroup;
    regionIds = base.regionIds;
    declaredStandbys = base.declaredStandbys;
    hostIdsByRegion = base.hostIdsByRegion;
    sites = base.sites;
    keyHolders = base.keyHolders;
    operators = base.operators;
    totalWeight = base.totalWeight;
    sizeClasses = base.sizeClasses;
  }

  /**
   * Returns this roster with the settings of a task. An empty {@code definition} selects the first.
   *
   * @throws ConfigException if {@code definition} is malformed
   */
  public Roster selectTask(Signed definition) {
    return definition.getBody().isEmpty()
        ? base
        : taskViews
            .asMap()
            .computeIfAbsent(definition, _ -> new Roster(base, Task.parse(definition)));
  }

  /** Returns the selected task, unless that is the first. */
  public Optional<Task> findTask() {
    return Optional.ofNullable(task);
  }

  public String getTaskId() {
    return task == null ? Task.FIRST_ID : task.getId();
  }

  public TaskKind getTaskKind() {
    return task == null ? TaskKind.TRAINING : task.getKind();
  }

  /**
   * Returns the parameters of the selected task, if that has one round.
   *
   * @throws ConfigException if they are invalid
   */
  public Optional<Analysis> findAnalysis() {
    return analysis.get();
  }

  /** As {@link #findAnalysis}, if the selected task is an evaluation. */
  public Optional<ModelEvaluation> findEvaluation() {
    return getTaskKind() == TaskKind.EVALUATION
        ? findAnalysis().map(ModelEvaluation.class::cast)
        : Optional.empty();
  }

  /** Returns how many values the sites download. Only an evaluation's are not the dimension. */
  public int countModelValues() {
    return findEvaluation()
        .map(evaluation -> evaluation.getRequest().countValues())
        .orElse(settings.dimension());
  }

  private Optional<Analysis> parseAnalysis() {
    return findTask().flatMap(selected -> selected.parseAnalysis(settings));
  }

  /** Returns the column that identifies a patient in every task, if the roster names one. */
  public Optional<String> findPatientId() {
    return Optional.ofNullable(base.settings.records()).map(RecordSchema::patientId);
  }

  /** Returns whether the root, or an operator of this roster, has signed the selected task. */
  public boolean isTaskAuthorized() {
    return isTaskAuthorized.get();
  }

  /** Returns why the selected task can have no round under this roster. */
  public Optional<String> findTaskConflict() {
    return task == null ? Optional.empty() : taskConflict.get();
  }

  /** Throws {@link #findTaskConflict} as a {@link ConfigException}. */
  public void requireValidTask() {
    findTaskConflict()
        .ifPresent(
            conflict -> {
              throw new ConfigException(conflict);
            });
  }

  private Optional<String> computeTaskConflict() {
    return new TaskValidator(this, base.settings).findConflict();
  }

  private void validate() {
    int nameSize = ByteString.copyFromUtf8(federation).size();
    ConfigException.require(
        nameSize <= MAX_NAME_SIZE, "name has %d bytes; the limit is %d", nameSize, MAX_NAME_SIZE);
    // Two sets of 5 in 7 share 3 holders, so 2 cheating holders cannot approve two manifests.
    ConfigException.require(
        keyHolders.size() == KEY_HOLDER_COUNT,
        "expected %d key holders, found %d",
        KEY_HOLDER_COUNT,
        keyHolders.size());
    ConfigException.require(replicasByGroup.containsKey(NATIONAL_GROUP), "no national replica");
    for (String regionId : sitesByRegion.keySet()) {
      ConfigException.require(
          replicasByGroup.containsKey(regionId), "region %s has sites but no replica", regionId);
      int siteCount = getSites(regionId).size();
      ConfigException.require(
          siteCount <= MAX_REGION_SITES,
          "region %s has %d sites; the limit is %d, so split it",
          regionId,
          siteCount,
          MAX_REGION_SITES);
    }
    settings.requireCalibration(sizeClasses);
  }

  /** Parses a roster file, which {@code rootPublicKey} or a successor of it must have signed. */
  public static Roster verify(ByteString content, ByteString rootPublicKey) {
    try {
      Signed signed = Signed.parseFrom(content);
      var rootKeys = RootKeyChain.verify(signed, rootPublicKey);
      RootKeyChain.requireSigned(Signatures.verify(rootKeys.keys().getLast(), DOMAIN, signed));
      RosterDocument document = RosterDocument.parseFrom(signed.getBody());
      ConfigException.require(
          document.getFormatVersion() >= 1 && document.getFormatVersion() <= FORMAT_VERSION,
          "roster has format version %d, and this release reads 1 to %d; upgrade Nareva",
          document.getFormatVersion(),
          FORMAT_VERSION);
      return new Roster(signed, document, rootKeys, document.getRevocationsList());
    } catch (InvalidProtocolBufferException | JacksonException e) {
      throw new ConfigException("not a valid roster file; get a new copy", e);
    }
  }

  /** Parses an earlier or a later roster file, which must use the root key of its version. */
  public Roster verifyOtherVersion(ByteString content) {
    Roster other = RosterFiles.verifyOnce(content, rootKeys.keys().getFirst());
    requireRootKeyOf(other);
    return other;
  }

  void requireRootKeyOf(Roster other) {
    rootKeys.requireRotationsIn(other.rootKeys, other.version);
  }

  /** Returns whether {@code other} uses a root key after a rotation that this roster records. */
  boolean hasReplacedRootKeyOf(Roster other) {
    return rootKeys.findOmittedRotation(other.rootKeys, other.version).isPresent();
  }

  /** Returns this roster, with the members that {@code later} revokes no longer admitted. */
  Roster withRevocationsOf(Roster later) {
    if (later.version <= version || later.revocations.equals(revocations)) {
      return this;
    }
    List<Revocation> enforced = new ArrayList<>(later.revocations);
    for (Revocation revocation : later.revocations) {
      // A roster in between may have replaced the key that the member still uses.
      Member member = membersById.get(revocation.getMemberId());
      if (member != null && revocation.getRosterVersion() > version) {
        enforced.add(revocation.toBuilder().setSigningKey(member.signingKey()).build());
      }
    }
    try {
      return new Roster(signed, RosterDocument.parseFrom(signed.getBody()), rootKeys, enforced);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("roster " + version + " has been parsed before", e);
    }
  }

  /** Returns the revocations of this and all earlier rosters, oldest first. */
  public List<Revocation> getRevocations() {
    return revocations;
  }

  public boolean isRevoked(ByteString signingKey) {
    return revokedSigningKeys.contains(signingKey);
  }

  /** Returns whether this roster takes effect as soon as it is published. */
  public boolean isEmergency() {
    return isEmergency;
  }

  /** Returns whether the files show that neither roster was signed from the other. */
  public boolean conflictsWith(Roster other) {
    return version == other.version
        ? !hash.equals(other.hash)
        : hasOtherAncestorThan(other) || other.hasOtherAncestorThan(this);
  }

  /** Returns whether this roster descends from another file with the version of {@code earlier}. */
  boolean hasOtherAncestorThan(Roster earlier) {
    long distance = version - earlier.version;
    return distance >= 1
        && distance <= ancestorHashes.size()
        && !ancestorHashes.get(ancestorHashes.size() - (int) distance).equals(earlier.hash);
  }

  /** Returns the root's public keys, oldest first. The last one signed this roster. */
  public List<ByteString> getRootPublicKeys() {
    return List.copyOf(rootKeys.keys());
  }

  RootKeyChain getRootKeys() {
    return rootKeys;
  }

  Signed getExcerpt() {
    return excerpt;
  }

  /** Returns the content of the roster file. */
  public ByteString toBytes() {
    return signed.toByteString();
  }

  /** Returns the hash of {@link #toBytes}. */
  public ByteString getFileHash() {
    if (fileHash.isEmpty()) {
      fileHash = Hashes.compute(toBytes());
    }
    return fileHash;
  }

  public String getFederation() {
    return federation;
  }

  public long getVersion() {
    return version;
  }

  public ByteString getHash() {
    return hash;
  }

  public Settings getSettings() {
    return settings;
  }

  /** Returns the highest cap of this roster and its predecessors, in units of 1e-12 rho. */
  public long getHighestCap() {
    return Math.max(highestEarlierCap, base.settings.budget().getCap());
  }

  /** Returns the most that a release can have cost under this roster or its predecessors. */
  public long getHighestAllowance() {
    return Math.max(highestEarlierAllowance, base.settings.budget().getAllowance());
  }

  Map<String, String> getSiteOrganizations() {
    return siteOrganizations;
  }

  List<ByteString> getAncestorHashes() {
    return ancestorHashes;
  }

  Map<String, StandbyList> getDeclaredStandbys() {
    return declaredStandbys;
  }

  Set<String> getRemovedSiteIds() {
    return removedSiteIds;
  }

  /** Returns an upper bound on the sites of this or any earlier roster, from format 2. */
  public int getMaxSiteCount() {
    return getSites().size() + removedSiteIds.size();
  }

  /** Returns whether this or an earlier roster removed the site, which may have returned since. */
  public boolean wasSiteRemoved(String siteId) {
    return removedSiteIds.contains(siteId);
  }

  public KeyOrigin getRootKeyOrigin() {
    return rootKeyOrigin;
  }

  public List<Member> getMembers() {
    return members;
  }

  public Optional<Member> findMember(String id) {
    return Optional.ofNullable(membersById.get(id));
  }

  public boolean hasSite(String id) {
    return findMember(id).filter(member -> member.role() == Role.SITE).isPresent();
  }

  Member requireMember(String id) {
    return findMember(id)
        .orElseThrow(() -> new ConfigException("\"" + id + "\" is not in the roster"));
  }

  /** Returns empty for a revoked or a former key. */
  public Optional<Member> findKeyOwner(ByteString signingKey) {
    return Optional.ofNullable(membersBySigningKey.get(signingKey))
        .filter(_ -> !isRevoked(signingKey));
  }

  public List<String> getRegionIds() {
    return regionIds;
  }

  /** Returns the groups that may serve a region's sites: its own, then its standbys in order. */
  public List<String> getHostIds(String regionId) {
    return hostIdsByRegion.getOrDefault(regionId, List.of());
  }

  /** Returns whether {@code replica} is of a group that may serve the sites of {@code regionId}. */
  public boolean isHost(Member replica, String regionId) {
    return replica.role() == Role.REGION && getHostIds(regionId).contains(replica.group());
  }

  public List<Member> getSites() {
    return sites;
  }

  /** Returns an empty list for an unknown region. */
  public List<Member> getSites(String regionId) {
    return sitesByRegion.getOrDefault(regionId, List.of());
  }

  /** Returns an empty list for an unknown group. */
  public List<Member> getReplicas(String groupId) {
    return replicasByGroup.getOrDefault(groupId, List.of());
  }

  List<Member> getOperators() {
    return operators;
  }

  public List<Member> getKeyHolders() {
    return keyHolders;
  }

  /** Returns the sum of all sites' weights, added in roster order. */
  public double getTotalWeight() {
    return totalWeight;
  }

  public SizeClasses getSizeClasses() {
    return sizeClasses;
  }

  private static Map<String, List<Member>> indexByGroup(List<Member> members) {
    Map<String, List<Member>> groups = new LinkedHashMap<>();
    for (Member member : members) {
      groups.computeIfAbsent(member.group(), _ -> new ArrayList<>()).add(member);
    }
    groups.replaceAll((_, group) -> List.copyOf(group));
    return groups;
  }
}
