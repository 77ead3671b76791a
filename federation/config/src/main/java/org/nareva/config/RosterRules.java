package org.nareva.config;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.Revocation;

/** Which roster may follow another. Each method throws {@link ConfigException} with the cause. */
public final class RosterRules {
  /** A roster travels in one gRPC reply. */
  private static final int MAX_SIZE = 4_000_000;

  private RosterRules() {}

  /** What every node requires, however many versions it has missed. */
  static void requireCompatible(Roster previous, Roster next) {
    requireUnchanged("name", previous.getFederation(), next.getFederation());
    ConfigException.require(
        next.getVersion() > previous.getVersion(),
        "roster version %d is not above version %d; sign it from the current roster",
        next.getVersion(),
        previous.getVersion());
    previous.requireRootKeyOf(next);
    Settings before = previous.getSettings();
    Settings after = next.getSettings();
    // The saved model has this shape, and each site built and tried its trainer with these values.
    requireUnchanged("model.dimension", before.dimension(), after.dimension());
    requireUnchanged("privacy.unit", before.unit(), after.unit());
    requireUnchanged("model.initial", before.initialModelSha256(), after.initialModelSha256());
    requireUnchanged("model.optimizer", before.optimizer(), after.optimizer());
    requireUnchanged("[records]", before.records(), after.records());
    requireUnchanged("[training]", before.training(), after.training());
  }

  /** What the root and the operator require of the roster that follows directly. */
  public static void requireSuccessor(Roster previous, Roster next) {
    requireDescendant(previous, next);
    requirePublishable(next);
    requireSameRoles(previous, next);
    requireMajorityKept(previous, next, Roster.NATIONAL_GROUP);
    next.getRegionIds().forEach(regionId -> requireMajorityKept(previous, next, regionId));
    requireActivatable(previous, next);
    ConfigException.require(
        canReachFloor(next) || !canReachFloor(previous),
        "only %d sites would be in regions of %d or more, so no round could reach min_sites %d",
        countEligibleSites(next),
        Roster.MIN_REGION_SITES,
        next.getSettings().minSites());
  }

  /** Requires that {@code next}, which is not {@code previous}, can contain all its changes. */
  public static void requireDescendant(Roster previous, Roster next) {
    requireCompatible(previous, next);
    ConfigException.require(
        !next.hasOtherAncestorThan(previous),
        "roster %d was signed from another roster %d than the current one, whose changes it would undo; sign it from the last published roster",
        next.getVersion(),
        previous.getVersion());
    requireRevocationsKept(previous, next);
  }

  /** Requires that {@code next} revokes every key that {@code previous} does. */
  public static void requireRevocationsKept(Roster previous, Roster next) {
    for (Revocation revocation : previous.getRevocations()) {
      ConfigException.require(
          next.isRevoked(revocation.getSigningKey()),
          "roster %d would undo the revocation of %s by roster %d; sign it from the last published roster",
          next.getVersion(),
          revocation.getMemberId(),
          revocation.getRosterVersion());
    }
  }

  /** Requires that 5 key holders can certify {@code next}, and that a leader can activate it. */
  private static void requireActivatable(Roster previous, Roster next) {
    int limit = Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD;
    ConfigException.require(
        next.getKeyHolders().stream().filter(Member::isRevoked).count() <= limit,
        "more than %d key holders would be revoked, so too few could certify this roster; --replace the others",
        limit);
    if (next.isEmergency()) {
      return;
    }
    ConfigException.require(
        countChanged(previous, next.getKeyHolders()) <= limit,
        "more than %d key holders would be new or revoked; change them in several rosters, or add --emergency if they are lost",
        limit);
    List<Member> replicas = previous.getReplicas(Roster.NATIONAL_GROUP);
    ConfigException.require(
        2 * replicas.stream().filter(each -> next.isRevoked(each.signingKey())).count()
            < replicas.size(),
        "the revocation would leave no national majority to activate this roster; add --emergency");
  }

  private static long countChanged(Roster previous, List<Member> members) {
    return members.stream().filter(member -> isChanged(previous, member)).count();
  }

  /** A renewed member keeps running, with its disk, and so is unchanged. */
  public static boolean isChanged(Roster previous, Member member) {
    return member.isRevoked()
        || previous
            .findMember(member.id())
            .filter(before -> member.equals(before) || member.isRenewalOf(before))
            .isEmpty();
  }

  /** Requires that no id changes its role, and that only sites change their group. */
  private static void requireSameRoles(Roster previous, Roster next) {
    for (Member member : next.getMembers()) {
      previous
          .findMember(member.id())
          .filter(before -> before.role() != Role.SITE || member.role() != Role.SITE)
          .ifPresent(before -> requireSameGroup(before, member));
    }
  }

  public static boolean canReachFloor(Roster roster) {
    return countEligibleSites(roster)
        >= Math.max(Roster.MIN_REGION_SITES, roster.getSettings().minSites());
  }

  static void requireSameGroup(Member before, Member after) {
    ConfigException.require(
        before.role() == after.role(),
        "%s cannot change its role from %s to %s",
        before.id(),
        before.role(),
        after.role());
    ConfigException.require(
        before.group().equals(after.group()),
        "%s cannot move from region %s to %s; only a site can, with --move ID=REGION",
        before.id(),
        before.group(),
        after.group());
  }

  static void requirePublishable(Roster roster) {
    ConfigException.require(
        roster.getMembers().stream()
            .anyMatch(member -> member.role() == Role.OPERATOR && !member.isRevoked()),
        "a roster needs an operator, who publishes the next one");
    int size = roster.toBytes().size();
    ConfigException.require(
        size <= MAX_SIZE, "the roster has %d bytes; the limit is %d", size, MAX_SIZE);
    Map<Address, String> owners = new HashMap<>();
    for (Member member : roster.getMembers()) {
      ConfigException.require(
          !roster.isRevoked(member.signingKey()),
          "the keys of %s are revoked; ask for a new request",
          member.id());
      for (Address address : Arrays.asList(member.apiAddress(), member.raftAddress())) {
        String owner = address == null ? null : owners.put(address, member.id());
        ConfigException.require(
            owner == null, "%s has an address of %s", member.id(), String.valueOf(owner));
      }
    }
  }

  private static void requireMajorityKept(Roster previous, Roster next, String groupId) {
    List<Member> before = previous.getReplicas(groupId);
    List<Member> after = next.getReplicas(groupId);
    if (before.isEmpty()) {
      return;
    }
    // They elect the leader that changes the voters, and sign versions until the others catch up.
    List<Member> kept = after.stream().filter(each -> getIds(before).contains(each.id())).toList();
    int largerSize = Math.max(before.size(), after.size());
    if (!getIds(before).equals(getIds(after))) {
      long unchangedCount = kept.size() - countChanged(previous, kept);
      ConfigException.require(
          2 * unchangedCount > largerSize,
          "group %s would keep %d of its replicas unchanged, which is no majority of %d; add or remove fewer in one roster",
          groupId,
          unchangedCount,
          largerSize);
      return;
    }
    long changedCount = countChanged(previous, after);
    int limit = Math.max(1, (before.size() - 1) / 2);
    ConfigException.require(
        // An earlier release may have revoked more, and those must stay replaceable.
        changedCount <= Math.max(limit, before.stream().filter(Member::isRevoked).count()),
        "%d replicas of group %s change or stay revoked; change at most %d in one roster, so that a majority runs",
        changedCount,
        groupId,
        limit);
  }

  private static List<String> getIds(List<Member> members) {
    return members.stream().map(Member::id).sorted().toList();
  }

  private static int countEligibleSites(Roster roster) {
    return roster.getRegionIds().stream()
        .mapToInt(regionId -> roster.getSites(regionId).size())
        .filter(siteCount -> siteCount >= Roster.MIN_REGION_SITES)
        .sum();
  }

  private static void requireUnchanged(
      String key, @Nullable Object before, @Nullable Object after) {
    ConfigException.require(
        Objects.equals(before, after),
        "%s cannot change in a running federation, but %s would become %s",
        key,
        String.valueOf(before),
        String.valueOf(after));
  }
}
