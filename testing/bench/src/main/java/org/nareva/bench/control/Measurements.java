package org.nareva.bench.control;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.config.Role;

/** The resources that nodes have used. {@code traffic} is by round, then by site id. */
public record Measurements(Map<Role, ProcessUsage> usage, Map<Long, Map<String, Traffic>> traffic) {
  /** Bytes on one site's link. */
  public record Traffic(long uploadedBytes, long downloadedBytes) {}

  public static Measurements combine(List<Measurements> parts) {
    var total = new Measurements(new EnumMap<>(Role.class), new HashMap<>());
    for (Measurements part : parts) {
      part.usage.forEach((role, usage) -> total.usage.merge(role, usage, ProcessUsage::combine));
      part.traffic.forEach(
          (round, sites) ->
              total.traffic.computeIfAbsent(round, _ -> new HashMap<>()).putAll(sites));
    }
    return total;
  }
}
