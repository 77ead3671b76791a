package org.nareva.bench.campaign;

import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Derives a workload with one outage of several nodes from a seed. The outage starts in round 2,
 * and a correct system saves the last round with every site.
 */
final class OutageGenerator {
  private static final int OUTAGE_ROUND = 2;
  private static final int KIND_COUNT = 8;

  private final Sampler sampler;
  private final ObjectNode root = JsonMapper.shared().createObjectNode();
  private final int regionCount;
  private final int region;

  private OutageGenerator(long seed) {
    sampler = new Sampler(seed);
    regionCount = sampler.drawInt(3, 4);
    region = sampler.drawInt(0, regionCount - 1);
  }

  /** Returns the workload file of {@code seed}. Consecutive seeds cycle through the kinds. */
  static ObjectNode generateWorkload(long seed) {
    return new OutageGenerator(seed).generateFields(seed);
  }

  private ObjectNode generateFields(long seed) {
    root.put("description", "An outage generated from seed " + seed + ".").put("seed", seed);
    for (int index = 0; index < regionCount; index++) {
      root.withArrayProperty("regions").add(sampler.drawInt(9, 12));
    }
    root.put("dimension", sampler.drawInt(20_000, 400_000)).put("rounds", 5);
    root.put("period_s", 10).put("deadline_s", 40).put("floor_fraction", 0.5);
    root.put("national_replicas", sampler.drawElement(List.of(3, 3, 5)));
    switch (Math.floorMod(seed, KIND_COUNT)) {
      case 0 -> addLongOutage();
      case 1 -> addTierRestart();
      case 2 -> addRestore();
      case 3 -> addPartition();
      case 4 -> addSlowLeader();
      case 5 -> addRegionLoss();
      case 6 -> addMajorityRestart();
      default -> addSiteOutage();
    }
    return root;
  }

  /** Outlasts the deadline, so that a round opens during the outage. */
  private void addLongOutage() {
    root.put("rounds", 9);
    double delay = sampler.drawDouble(0, 8);
    boolean hitsKeyHolders = sampler.drawBoolean(0.5);
    for (int index = 0; index < (hitsKeyHolders ? 3 : regionCount / 2 + 1); index++) {
      String target = hitsKeyHolders ? "keyholder:" + index : formatRegion(index, "all");
      addFault("kill", target, createDelay(delay)).put("duration_s", 45);
    }
  }

  private void addTierRestart() {
    ObjectNode when = drawTrigger();
    for (String tier : List.of("national:all", "region:*:all", "keyholder:*")) {
      if (tier.startsWith("national") || sampler.drawBoolean(0.6)) {
        addFault("kill", tier, when).put("duration_s", sampler.drawDouble(0, 5));
      }
    }
    for (int holder = sampler.drawInt(0, 2); holder > 0; holder--) {
      addFault("kill", "keyholder:" + holder, when);
    }
    leaveRegionDown(when);
  }

  private void addRestore() {
    String group =
        sampler.drawBoolean(0.8) ? "national:" : formatRegion((region + 1) % regionCount, "");
    String source = group + sampler.drawElement(List.of("follower", "follower", "leader"));
    if (source.endsWith("follower") && sampler.drawBoolean(0.7)) {
      addFault("slow_link", source, createDelay(0))
          .put("round", OUTAGE_ROUND - 1)
          .put("mbit_s", 0.16)
          .put("duration_s", 12);
    }
    addFault("restore", source, createDelay(0))
        .put("old_backup", sampler.drawBoolean(0.4))
        .put("duration_s", sampler.drawDouble(0, 5));
    if (sampler.drawBoolean(0.4)) {
      leaveRegionDown(createDelay(0));
    }
  }

  private void addPartition() {
    boolean isNational = sampler.drawBoolean(0.5);
    ObjectNode fault =
        addFault(
            "partition",
            isNational ? "national:leader" : formatRegion(region, "leader"),
            drawTrigger());
    ArrayNode peers = fault.putArray("from");
    switch (sampler.drawInt(0, 2)) {
      case 0 -> peers.add(isNational ? formatRegion(region, "all") : "national:all");
      case 1 ->
          IntStream.range(0, 3)
              .forEach(
                  index -> peers.add((isNational ? "keyholder:" : "site:" + region + ":") + index));
      default -> {
        peers.add(isNational ? "national:all" : formatRegion(region, "all"));
        fault.put("port", sampler.drawElement(List.of("api", "api", "raft")));
      }
    }
  }

  private void addSlowLeader() {
    String leader = sampler.drawBoolean(0.5) ? "national:leader" : formatRegion(region, "leader");
    switch (sampler.drawInt(0, 2)) {
      case 0 -> addFault("hang_disk", leader, drawTrigger());
      case 1 ->
          addFault("slow_disk", leader, drawTrigger()).put("fsync_ms", sampler.drawInt(100, 2000));
      default ->
          addFault("slow_link", leader, drawTrigger()).put("mbit_s", sampler.drawDouble(0.16, 2));
    }
  }

  /** One or two regions die or are cut off at any step. Each stays down, returns or flaps. */
  private void addRegionLoss() {
    root.putObject("expect").put("min_included_fraction", 1.0);
    for (int offset = sampler.drawInt(0, 1); offset >= 0; offset--) {
      String action = sampler.drawElement(List.of("kill", "pause", "isolate", "partition"));
      ObjectNode fault =
          addFault(
              action, formatRegion((region + offset) % regionCount, "all"), drawRegionalTrigger());
      if (action.equals("partition")) {
        fault.putArray("from").add("national:all");
      }
      if (sampler.drawBoolean(0.3)) {
        fault.put("duration_s", sampler.drawDouble(0, 25));
      } else if (sampler.drawBoolean(0.5)) {
        root.put("rounds", 7);
        fault.put("duration_s", sampler.drawDouble(3, 9));
        fault.putObject("repeat").put("count", 3).put("interval_s", sampler.drawDouble(0, 6));
      }
    }
  }

  /** A whole group crashes, and one of its replicas stays down. */
  private void addMajorityRestart() {
    boolean isNational = sampler.drawBoolean(0.5);
    String group = isNational ? "national:" : formatRegion(region, "");
    ObjectNode when = isNational ? drawTrigger() : drawRegionalTrigger();
    addFault("kill", group + sampler.drawElement(List.of("leader", "follower")), when);
    addFault("kill", group + "all", when).put("duration_s", sampler.drawDouble(0, 5));
  }

  /** A third of all sites go offline, and return at one instant. */
  private void addSiteOutage() {
    root.putArray("regions").add(15).add(18).add(13);
    addFault(sampler.drawElement(List.of("kill", "pause", "isolate")), "sites:0.33", drawTrigger())
        .put("duration_s", sampler.drawDouble(0, 20));
  }

  private ObjectNode drawRegionalTrigger() {
    return switch (sampler.drawInt(0, 3)) {
      case 0 -> root.objectNode().put("uploading", sampler.drawInt(1, 9));
      case 1 -> root.objectNode().put("accepted", sampler.drawInt(1, 9));
      case 2 -> root.objectNode().put("phase", "sealed");
      default -> drawTrigger();
    };
  }

  private void leaveRegionDown(ObjectNode when) {
    addFault("kill", formatRegion(region, "all"), when);
  }

  /** Returns a trigger that fires at the same moment for every group. */
  private ObjectNode drawTrigger() {
    return sampler.drawBoolean(0.6)
        ? createDelay(sampler.drawDouble(0, sampler.drawElement(List.of(2, 8))))
        : root.objectNode().put("phase", sampler.drawElement(List.of("unmasking", "saved")));
  }

  private ObjectNode createDelay(double seconds) {
    return root.objectNode().put("after_s", seconds);
  }

  private ObjectNode addFault(String action, String target, ObjectNode when) {
    return root.withArrayProperty("faults")
        .addObject()
        .put("round", OUTAGE_ROUND)
        .put("action", action)
        .put("target", target)
        .set("when", when);
  }

  private static String formatRegion(int index, String selector) {
    return "region:" + index + ":" + selector;
  }
}
