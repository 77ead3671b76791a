package org.nareva.config;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /** What the root and the national group require of the roster that follows directly. */
  public static void requireSuccessor(Roster previous, Roster next) {
    requireValidChanges(previous, next);
    requireDescendant(previous, next);
  }

  private static void requireValidChanges(Roster previous, Roster next) {
    requireCompatible(previous, next);
    requirePublishable(next);
    requireSameRoles(previous, next);
    requireMajorityKept(previous, next, Roster.NATIONAL_GROUP);
    next.getRegionIds().forEach(regionId -> requireMajorityKept(previous, next, regionId));
    ConfigException.require(
        canReachFloor(next) || !canReachFloor(previous),
        "only %d sites would be in regions of %d or more, so no round could reach min_sites %d",
        countEligibleSites(next),
        Roster.MIN_REGION_SITES,
        next.getSettings().minSites());
  }

  /** Applies the rules of signing, as far as a node can that may have missed versions. */
  public static void requireInstallable(Roster current, Roster next) {
    ConfigException.require(
        next.getVersion() != current.getVersion(),
        "roster version %d is not above version %d; sign it from the current roster. If this node's roster is a discarded draft, stop the node, delete the roster file that its node.toml names, and install again",
        next.getVersion(),
        current.getVersion());
    if (next.getVersion() == current.getVersion() + 1) {
      requireValidChanges(current, next);
    } else {
      requireCompatible(current, next);
      requirePublishable(next);
    }
    // Unlike the national group, a node cannot tell which of the two files was published.
    ConfigException.require(
        !next.hasOtherAncestorThan(current),
        "roster %d was signed from another roster %d than this node's, whose changes it would undo; sign it from the last published roster. If this node's roster is the discarded draft, start the node, which adopts the next published roster, and then install again",
        next.getVersion(),
        current.getVersion());
  }

  /** Requires that {@code next}, which is not {@code previous}, can contain all its changes. */
  static void requireDescendant(Roster previous, Roster next) {
    requireCompatible(previous, next);
    ConfigException.require(
        !next.hasOtherAncestorThan(previous),
        "roster %d was signed from another roster %d than the current one, whose changes it would undo; sign it from the last published roster",
        next.getVersion(),
        previous.getVersion());
  }

  /**
   * Returns whether {@code next} is {@code published} or its ancestor, and follows {@code current}
   * with the same national replicas. The group then elects a leader under either roster.
   */
  static boolean mayAwaitActivation(Roster current, Roster next, Roster published) {
    return current.getVersion() < next.getVersion()
        && next.getVersion() <= published.getVersion()
        && !next.conflictsWith(current)
        && !next.conflictsWith(published)
        && next.getReplicas(Roster.NATIONAL_GROUP)
            .equals(current.getReplicas(Roster.NATIONAL_GROUP));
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
    ConfigException.require(
        getIds(before).equals(getIds(after)),
        "group %s must keep the replica ids %s; use --replace or --revoke for one of them",
        groupId,
        getIds(before));
    // A renewed replica keeps running, with its disk.
    long changedCount =
        after.stream()
            .filter(replica -> !before.contains(replica) || replica.isRevoked())
            .filter(replica -> !replica.isRenewalOf(previous.requireMember(replica.id())))
            .count();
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
