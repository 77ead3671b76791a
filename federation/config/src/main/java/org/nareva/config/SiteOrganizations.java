package org.nareva.config;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The rules by which the root gives each hospital one site id for ever, since a spend is recorded
 * by site id. Each method throws {@link ConfigException} with the cause.
 */
final class SiteOrganizations {
  private SiteOrganizations() {}

  /** Requires that no two sites, listed or removed, belong to one organization. */
  static void requireDistinct(Roster roster) {
    Set<String> siteIds = listAllSiteIds(roster);
    for (String siteId : roster.getSiteOrganizations().keySet()) {
      ConfigException.require(
          siteIds.contains(siteId), "--organization names \"%s\", which is no site", siteId);
    }
    Map<String, String> sitesByOrganization = new HashMap<>();
    new TreeSet<>(roster.getSiteOrganizations().keySet())
        .forEach(
            siteId -> {
              String organization = roster.getSiteOrganizations().getOrDefault(siteId, "");
              String otherId =
                  sitesByOrganization.put(organization.toLowerCase(Locale.ROOT), siteId);
              ConfigException.require(
                  otherId == null,
                  "%s and %s both belong to organization %s; a hospital keeps its first site id, under which its spend is recorded",
                  String.valueOf(otherId),
                  siteId,
                  organization);
            });
  }

  /** Requires that no organization changes, and that no removed hospital returns unnoticed. */
  static void requireSuccessor(Roster previous, Roster next) {
    previous
        .getSiteOrganizations()
        .forEach(
            (siteId, organization) ->
                ConfigException.require(
                    organization.equals(next.getSiteOrganizations().get(siteId)),
                    "the organization of %s is %s, and cannot change",
                    siteId,
                    organization));
    var absentIds = new TreeSet<>(Sets.filter(next.getRemovedSiteIds(), id -> !next.hasSite(id)));
    for (String siteId : Sets.difference(listAllSiteIds(next), listAllSiteIds(previous))) {
      ConfigException.require(
          absentIds.isEmpty() || next.getSiteOrganizations().containsKey(siteId),
          "%s would start at a spend of zero; if it is the hospital of a removed site %s, enrol it under that id, and otherwise add --organization %s=ORGANIZATION",
          siteId,
          absentIds,
          siteId);
      Set<String> unknownIds = Sets.difference(absentIds, next.getSiteOrganizations().keySet());
      ConfigException.require(
          unknownIds.isEmpty(),
          "%s would start at a spend of zero, and may be the hospital of a removed site; add --organization ID=ORGANIZATION for each of %s",
          siteId,
          unknownIds);
    }
  }

  private static Set<String> listAllSiteIds(Roster roster) {
    return Sets.union(
        roster.getSites().stream().map(Member::id).collect(Collectors.toSet()),
        roster.getRemovedSiteIds());
  }
}
