package org.nareva.config;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.PatientSum;
import org.nareva.protocol.v1.RosterMember;
import org.nareva.protocol.v1.Signed;

/**
 * The public facts about one node.
 *
 * @param group the region id of a site or regional replica, {@link Roster#NATIONAL_GROUP} for a
 *     national replica, otherwise empty
 * @param weight in (0, 1] for a site, otherwise 0
 * @param maxPatientCount a site's size class under the patient unit, or 0 if it declares none
 * @param apiAddress present for aggregators and key holders
 * @param raftAddress present for aggregators
 * @param formerSigningKeys the keys that a site had in earlier rosters, or an operator since its
 *     last revocation
 */
public record Member(
    String id,
    Role role,
    String group,
    double weight,
    int maxPatientCount,
    @Nullable Address apiAddress,
    @Nullable Address raftAddress,
    ByteString signingKey,
    List<ByteString> formerSigningKeys,
    KeyMetadata keyMetadata) {
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

  public Member {
    requireId(id);
    formerSigningKeys = List.copyOf(formerSigningKeys);
    if (role == Role.SITE || role == Role.REGION) {
      requireId(group);
      ConfigException.require(
          !group.equalsIgnoreCase(Roster.NATIONAL_GROUP), "region id \"%s\" is reserved", group);
    } else {
      String expected = role == Role.NATIONAL ? Roster.NATIONAL_GROUP : "";
      ConfigException.require(group.equals(expected), "group of %s must be \"%s\"", id, expected);
    }
    ConfigException.require(
        role == Role.SITE ? weight > 0 && weight <= 1 : weight == 0,
        "weight of %s is %s; a site's must be in (0, 1], and any other node's 0",
        id,
        weight);
    ConfigException.require(
        maxPatientCount >= 0
            && maxPatientCount <= (role == Role.SITE ? PatientSum.MAX_PATIENT_COUNT : 0),
        "max_patients of %s is %d; only a site has it, and at most %d",
        id,
        maxPatientCount,
        PatientSum.MAX_PATIENT_COUNT);
    ConfigException.require(
        (apiAddress != null) == role.isServer() && (raftAddress != null) == role.isAggregator(),
        "addresses of %s do not match role %s",
        id,
        role);
  }

  /** Returns whether this member signed {@code signed} under {@code domain}. */
  public boolean verify(String domain, Signed signed) {
    return Signatures.verify(signingKey, domain, signed);
  }

  /** Like {@link #verify}, but also accepts a key that an earlier roster listed for this member. */
  public boolean verifyWithAnyKey(String domain, Signed signed) {
    return verify(domain, signed)
        || formerSigningKeys.stream().anyMatch(key -> Signatures.verify(key, domain, signed));
  }

  /** Returns whether the roster lists exactly the keys of {@code identity} for this member. */
  public boolean hasKeysOf(Identity identity) {
    return identity.getPublicSigningKey().equals(signingKey);
  }

  Member withKeysOf(Identity identity) {
    return fromMessage(
            toMessage().toBuilder().setSigningKey(identity.getPublicSigningKey()).build())
        .withKeyMetadata(new KeyMetadata(KeyOrigin.ENROLMENT, signingKey));
  }

  Member withKeyMetadata(KeyMetadata metadata) {
    return fromMessage(metadata.writeTo(toMessage().toBuilder()).build());
  }

  /** Returns whether the node that runs as {@code previous} can switch to this entry's keys. */
  boolean isRenewalOf(Member previous) {
    return keyMetadata.replacedSigningKey().equals(previous.signingKey)
        && Objects.equals(apiAddress, previous.apiAddress)
        && Objects.equals(raftAddress, previous.raftAddress);
  }

  public boolean isRevoked() {
    return keyMetadata.origin() == KeyOrigin.REVOCATION;
  }

  /** Ids are also directory names, so they hold no separator or dot. */
  static String requireId(String id) {
    ConfigException.require(
        ID.matcher(id).matches(), "\"%s\" must be 1 to 64 ASCII letters, digits, - or _", id);
    return id;
  }

  static Member fromMessage(RosterMember message) {
    return new Member(
        message.getId(),
        Role.valueOf(message.getRole()),
        message.getGroup(),
        message.getWeight(),
        message.getMaxPatients(),
        message.getApiAddress().isEmpty() ? null : Address.parse(message.getApiAddress()),
        message.getRaftAddress().isEmpty() ? null : Address.parse(message.getRaftAddress()),
        message.getSigningKey(),
        message.getFormerSigningKeysList(),
        KeyMetadata.fromMessage(message));
  }

  RosterMember toMessage() {
    return keyMetadata
        .writeTo(RosterMember.newBuilder())
        .setId(id)
        .setRole(role.name())
        .setGroup(group)
        .setWeight(weight)
        .setMaxPatients(maxPatientCount)
        .setApiAddress(Objects.toString(apiAddress, ""))
        .setRaftAddress(Objects.toString(raftAddress, ""))
        .setSigningKey(signingKey)
        .addAllFormerSigningKeys(formerSigningKeys)
        .build();
  }
}
