package org.nareva.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.RosterMember;

/** The changes from which the root signs a first or a next roster. Not thread-safe. */
public final class RosterDraft {
  private final RootKey root;
  private final @Nullable Roster previous;

  /** A replaced member keeps its index, which for a key holder is its evaluation point. */
  private final Map<String, Member> members = new LinkedHashMap<>();

  private final RosterDocument.Builder additions = RosterDocument.newBuilder();
  private final List<EnrolmentBatch> batches = new ArrayList<>();
  private @Nullable Path settingsFile;
  private RootKey signer;

  /** Starts from {@code previousFile}, or from no member if it is null. */
  public RosterDraft(RootKey root, @Nullable Path previousFile) {
    this.root = root;
    signer = root;
    previous = previousFile == null ? null : RosterFiles.load(previousFile, root.getPublicKey());
    if (previous != null) {
      ConfigException.require(
          previous.getRootPublicKeys().getLast().equals(root.getPublicKey()),
          "%s has replaced this root key; sign with the new one",
          String.valueOf(previousFile));
      previous.getMembers().forEach(member -> members.put(member.id(), member));
    }
  }

  /** Has {@code successor} sign this roster, and every later one. */
  public void rotateRootKey(RootKey successor) {
    ConfigException.require(
        previous != null && !previous.getRootPublicKeys().contains(successor.getPublicKey()),
        "--new-root-key needs --from, and a key that the federation has never used");
    signer = successor;
  }

  /** Has this roster take effect without a national leader, even if that refuses a paid round. */
  public void declareEmergency() {
    ConfigException.require(previous != null, "--emergency needs --from");
    additions.setIsEmergency(true);
  }

  /** Lets a reseed adopt the record with the hexadecimal {@code hash}, and its predecessors. */
  public void allowAdoption(String hash) {
    ConfigException.require(previous != null, "--adopt-record needs --from");
    ConfigException.require(
        hash.matches("\\p{XDigit}{64}"),
        "--adopt-record is %s; expected 64 hexadecimal digits",
        hash);
    additions.addAdoptableRecordHashes(ByteString.fromHex(hash));
  }

  public void addMember(EnrolmentRequest request) {
    Member member = acceptRequest(request);
    ConfigException.require(
        members.keySet().stream().noneMatch(member.id()::equalsIgnoreCase)
            && (previous == null || previous.findMember(member.id()).isEmpty()),
        "%s is already a member; use --replace to give it new keys",
        member.id());
    members.put(member.id(), member);
  }

  /** Adds sites with ids that no site has had, since an id carries a hospital's spend. */
  public void addBatch(EnrolmentBatch batch) {
    for (EnrolmentRequest request : batch.requests()) {
      String id = request.member().id();
      ConfigException.require(
          previous == null || previous.getRemovedSiteIds().stream().noneMatch(id::equalsIgnoreCase),
          "%s is the id of a removed site, which a batch cannot enrol; confirm its request with that hospital, and --add it separately",
          id);
      addMember(request);
    }
    batches.add(batch);
  }

  /** Runs on the final members, so that a voucher that this draft revokes counts for nothing. */
  private void requireVoucher(EnrolmentBatch batch) {
    ConfigException.require(
        members.values().stream()
            .anyMatch(
                member ->
                    member.role() == Role.REGION
                        && member.group().equals(batch.regionId())
                        && member.signingKey().equals(batch.voucherKey())),
        "no replica of region %s in this roster has signed its batch; --add that replica's request too, or ask for a new batch",
        batch.regionId());
  }

  /**
   * Gives a member the request's keys and addresses. A site keeps its weight, and a move in this
   * draft, although its request names the region that it leaves.
   */
  public void replaceMember(EnrolmentRequest request) {
    Member next = acceptRequest(request);
    if (previous != null
        && previous
            .findMember(next.id())
            .filter(old -> old.group().equals(next.group()))
            .isPresent()) {
      String groupId = getMember(next.id()).group();
      putReplacement(Member.fromMessage(next.toMessage().toBuilder().setGroup(groupId).build()));
    } else {
      putReplacement(next);
    }
  }

  /** Lists keys that nobody has, so that the member keeps its id until it is replaced. */
  public void revokeMember(String id) {
    if (previous != null && !getMember(id).isRevoked()) {
      additions
          .addRevocationsBuilder()
          .setSigningKey(getMember(id).signingKey())
          .setMemberId(id)
          .setRosterVersion(previous.getVersion() + 1);
    }
    putReplacement(
        getMember(id).withKeysOf(Identity.generate(id)).withKeyMetadata(KeyMetadata.REVOKED));
  }

  /** Assigns a site to another region. It keeps its keys, weight and spend. */
  public void moveSite(String id, String regionId) {
    Member site = getMember(id);
    ConfigException.require(site.role() == Role.SITE, "%s cannot move: it is not a site", id);
    members.put(id, Member.fromMessage(site.toMessage().toBuilder().setGroup(regionId).build()));
  }

  /** Sets a site's size class under the patient unit. 0 removes it. */
  public void setMaxPatientCount(String id, int count) {
    members.put(
        id,
        Member.fromMessage(getMember(id).toMessage().toBuilder().setMaxPatients(count).build()));
  }

  /** Records the permanent id of a listed or removed site's hospital, such as a registry's. */
  public void setOrganization(String siteId, String organizationId) {
    additions.putSiteOrganizations(siteId, Member.requireId(organizationId));
  }

  /** Replaces a region's ordered standbys, which must already be in this draft. */
  public void setStandbys(String regionId, List<String> standbyIds) {
    additions.putStandbys(regionId, Standbys.createList(regionId, standbyIds, members.values()));
  }

  public void removeMember(String id) {
    members.remove(getMember(id).id());
  }

  /** Removes a region's replicas and sites. */
  public void removeRegion(String regionId) {
    ConfigException.require(
        previous != null && previous.getRegionIds().contains(regionId),
        "the roster has no region \"%s\"",
        regionId);
    members.values().removeIf(member -> member.group().equals(regionId));
  }

  /** Takes the name and settings from a federation file, with defaults for the final site count. */
  public void setSettingsFile(Path file) {
    settingsFile = file;
  }

  /**
   * Signs the roster and writes it to {@code output}, which must not exist. A first roster's
   * initial model is written beside it.
   *
   * @throws ConfigException if the roster is invalid or cannot follow the previous one
   */
  public Roster signRoster(Path output) throws IOException {
    ConfigException.require(!Files.exists(output), "%s exists; name a new file", output);
    batches.forEach(this::requireVoucher);
    FederationTerms terms = readTerms();
    List<Member> listed = List.copyOf(members.values());
    Roster roster =
        previous == null
            ? root.signRoster(terms.name(), 1, terms.settings(), listed, additions.build())
            : root.signNextRoster(
                previous, signer, terms.name(), terms.settings(), listed, additions.build());
    RosterRules.requirePublishable(roster);
    SiteOrganizations.requireDistinct(roster);
    if (previous != null) {
      RosterRules.requireSuccessor(previous, roster);
      SiteOrganizations.requireSuccessor(previous, roster);
    } else if (terms.initialModel() != null) {
      terms.initialModel().write(InitialModel.getFile(output));
    }
    Files.write(output, roster.toBytes().toByteArray(), StandardOpenOption.CREATE_NEW);
    return roster;
  }

  private FederationTerms readTerms() {
    if (settingsFile != null) {
      int siteCount =
          (int) members.values().stream().filter(each -> each.role() == Role.SITE).count();
      ConfigException.require(siteCount > 0, "a roster needs at least one site");
      Settings current = previous == null ? null : previous.getSettings();
      return TomlTable.read(
          settingsFile, table -> FederationReader.readTerms(table, siteCount, current));
    }
    if (previous == null) {
      throw new ConfigException("give --from with the current roster, or --settings for the first");
    }
    return new FederationTerms(previous.getFederation(), previous.getSettings(), null);
  }

  private Member acceptRequest(EnrolmentRequest request) {
    ConfigException.require(
        request.rootPublicKey().equals(signer.getPublicKey())
            || (previous != null && previous.getRootPublicKeys().contains(request.rootPublicKey())),
        "the request of %s names another root public key",
        request.member().id());

    requireDialableAddresses(request.member());
    return request.member();
  }

  /** An address that is already listed may stay, because its peers may have dial overrides. */
  private void requireDialableAddresses(Member requested) {
    Member current = members.get(requested.id());
    if (current == null || !requested.isRenewalOf(current)) {
      Stream.of(requested.apiAddress(), requested.raftAddress())
          .filter(Objects::nonNull)
          .forEach(Address::requireDialable);
    }
  }

  private void putReplacement(Member next) {
    Member current = getMember(next.id());
    RosterRules.requireSameGroup(current, next);
    RosterMember.Builder message =
        next.toMessage().toBuilder()
            .setWeight(current.weight())
            .setMaxPatients(current.maxPatientCount())
            .clearFormerSigningKeys();
    // An operator's former keys verify its tasks, which a revocation ends.
    if (current.role() == Role.SITE || (current.role() == Role.OPERATOR && !next.isRevoked())) {
      message
          .addAllFormerSigningKeys(current.formerSigningKeys())
          .addFormerSigningKeys(current.signingKey());
    }
    members.put(next.id(), Member.fromMessage(message.build()));
  }

  private Member getMember(String id) {
    Member member = members.get(id);
    if (member == null) {
      throw new ConfigException("the roster has no member \"" + id + "\"");
    }
    return member;
  }
}
