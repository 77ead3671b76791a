package org.nareva.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/** The nodes that a fault acts on. */
public sealed interface Target {
  /** Returns the region of a regional replica or site, and empty for the national tier. */
  OptionalInt getRegion();

  /** Returns the target as a workload file spells it. */
  String format();

  default String getGroupId() {
    OptionalInt region = getRegion();
    return region.isPresent() ? SiteIndex.formatRegionId(region.getAsInt()) : Roster.NATIONAL_GROUP;
  }

  /** Returns whether this target can turn out to be that node of that group. */
  default boolean mayInclude(Role role, String groupId, String nodeId) {
    return switch (this) {
      case Replicas _ -> role.isAggregator() && getGroupId().equals(groupId);
      case KeyHolder holder -> holder.formatId().equals(nodeId);
      case Site site -> site.index().formatId().equals(nodeId);
      case Sites sites -> role == Role.SITE && sites.ids().contains(nodeId);
    };
  }

  enum Selector {
    LEADER,
    FOLLOWER,
    ALL
  }

  record Replicas(OptionalInt region, Selector selector) implements Target {
    @Override
    public OptionalInt getRegion() {
      return region;
    }

    @Override
    public String format() {
      String group = region.isPresent() ? "region:" + region.getAsInt() : "national";
      return group + ":" + selector.name().toLowerCase(Locale.ROOT);
    }
  }

  record KeyHolder(int index) implements Target {
    @Override
    public OptionalInt getRegion() {
      return OptionalInt.empty();
    }

    @Override
    public String format() {
      return "keyholder:" + index;
    }

    public String formatId() {
      return "keyholder-" + index;
    }
  }

  /** The first {@code fraction} of each region's sites. National events trigger its faults. */
  record Sites(double fraction, Set<String> ids) implements Target {
    static Sites select(double fraction, List<Integer> regions) {
      Set<String> ids = new TreeSet<>();
      for (int region = 0; region < regions.size(); region++) {
        for (int site = 0; site < Math.round(fraction * regions.get(region)); site++) {
          ids.add(new SiteIndex(region, site).formatId());
        }
      }
      return new Sites(fraction, ids);
    }

    @Override
    public OptionalInt getRegion() {
      return OptionalInt.empty();
    }

    @Override
    public String format() {
      return "sites:" + fraction;
    }
  }

  record Site(SiteIndex index) implements Target {
    @Override
    public OptionalInt getRegion() {
      return OptionalInt.of(index.region());
    }

    @Override
    public String format() {
      return "site:" + index.region() + ":" + index.site();
    }
  }
}
