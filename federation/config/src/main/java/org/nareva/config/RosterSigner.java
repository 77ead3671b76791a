package org.nareva.config;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;

/** Writes and signs roster documents. */
final class RosterSigner {
  private RosterSigner() {}

  static Roster sign(
      Ed25519PrivateKeyParameters rootKey,
      KeyOrigin origin,
      String federation,
      long version,
      Settings settings,
      List<Member> members,
      RosterDocument additions) {
    return sign(
        rootKey,
        additions.toBuilder()
            .setFederation(federation)
            .setVersion(version)
            .setRootKeyOrigin(origin.toField()),
        settings,
        members);
  }

  /**
   * Signs the roster that follows {@code previous}. A new {@code rootKey} needs a {@code rotation}.
   *
   * @param additions the new revocations, organizations and standbys, and the emergency flag
   */
  static Roster signNext(
      Roster previous,
      Ed25519PrivateKeyParameters rootKey,
      KeyOrigin origin,
      Optional<Signed> rotation,
      String name,
      Settings nextSettings,
      List<Member> nextMembers,
      RosterDocument additions) {
    Set<String> removedIds = new TreeSet<>(previous.getSites().stream().map(Member::id).toList());
    nextMembers.forEach(member -> removedIds.remove(member.id()));
    removedIds.addAll(previous.getRemovedSiteIds());
    RosterDocument.Builder document =
        RosterDocument.newBuilder()
            .setFederation(name)
            .setVersion(previous.getVersion() + 1)
            .setRootKeyOrigin(origin.toField())
            .addAllRemovedSiteIds(removedIds)
            .addAllAncestorHashes(previous.getAncestorHashes())
            .addAncestorHashes(previous.getHash())
            .setHighestEarlierCap(previous.getHighestCap())
            .setHighestEarlierAllowance(previous.getHighestAllowance())
            .putAllSiteOrganizations(previous.getSiteOrganizations())
            .putAllStandbys(previous.getDeclaredStandbys())
            .addAllRootKeyRotations(previous.getRootKeys().documents())
            .addAllRootKeyRotations(rotation.stream().toList())
            .addAllRevocations(previous.getRevocations())
            .addAllFormerNationalGroups(FormerNationalGroups.listAfterChange(previous, nextMembers))
            .addAllAdoptableRecordHashes(FormerNationalGroups.listAdoptableHashes(previous))
            .mergeFrom(additions);
    return sign(rootKey, document, nextSettings, nextMembers);
  }

  private static Roster sign(
      Ed25519PrivateKeyParameters rootKey,
      RosterDocument.Builder builder,
      Settings settings,
      List<Member> members) {
    RosterDocument document =
        builder
            .setFormatVersion(Roster.FORMAT_VERSION)
            .setSettingsJson(Mappers.JSON.writeValueAsString(settings))
            .addAllMembers(members.stream().map(Member::toMessage).toList())
            .build();
    builder.setExcerpt(RosterExcerpt.signExcerpt(rootKey, document));
    Signed signed = Signatures.sign(rootKey, Roster.DOMAIN, builder.build().toByteString());
    return Roster.verify(signed.toByteString(), Signatures.getPublicKey(rootKey));
  }
}
