package org.nareva.bench.workload;

import java.util.Locale;
import java.util.OptionalInt;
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
