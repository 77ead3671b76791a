package org.nareva.config;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.protocol.v1.StandbyList;

/** The rules for the ordered lists of regions whose groups may serve another region's sites. */
final class Standbys {
  private static final int DEFAULT_COUNT = 2;

  private Standbys() {}

  /** Returns each region followed by its standbys. A region that the roster lacks is skipped. */
  static Map<String, List<String>> indexHosts(
      List<String> regionIds, Map<String, StandbyList> declared) {
    return Maps.toMap(
        regionIds,
        regionId -> {
          StandbyList list = declared.get(regionId);
          int index = regionIds.indexOf(regionId);
          Stream<String> standbyIds =
              list == null
                  ? IntStream.rangeClosed(1, DEFAULT_COUNT)
                      .mapToObj(offset -> regionIds.get((index + offset) % regionIds.size()))
                  : list.getRegionIdsList().stream().filter(regionIds::contains);
          return Stream.concat(Stream.of(regionId), standbyIds).distinct().toList();
        });
  }

  /**
   * Returns {@code standbyIds} as a message, after checking them against {@code members}' regions.
   */
  static StandbyList createList(
      String regionId, List<String> standbyIds, Collection<Member> members) {
    for (String id : Iterables.concat(List.of(regionId), standbyIds)) {
      ConfigException.require(
          members.stream()
              .anyMatch(member -> member.role() == Role.REGION && member.group().equals(id)),
          "the standbys of %s: the roster has no region \"%s\"",
          regionId,
          id);
    }
    ConfigException.require(
        !standbyIds.contains(regionId) && Set.copyOf(standbyIds).size() == standbyIds.size(),
        "the standbys of %s must be distinct other regions, not %s",
        regionId,
        standbyIds);
    return StandbyList.newBuilder().addAllRegionIds(standbyIds).build();
  }
}
