package org.nareva.bench.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Target.Selector;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Roster;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Draws faults at random, and keeps each one that the parser and {@link FaultModel} allow. */
final class FaultGenerator {
  /** {@link OutageGenerator} has the other actions. */
  static final List<Fault.Action> ACTIONS =
      List.copyOf(EnumSet.range(Fault.Action.KILL, Fault.Action.CORRUPT));

  private final Sampler sampler;
  private final ObjectNode root;
  private final ArrayNode faults;
  private final Workload workload;
  private final FaultModel model;
  private final int refusedRound;
  private final List<SiteIndex> targetSites;
  private final int firstHolder;

  /** {@code refusedRound} is 0 if every round is to be saved. */
  FaultGenerator(Sampler sampler, ObjectNode root, Attendance attendance, int refusedRound) {
    this.sampler = sampler;
    this.root = root;
    this.refusedRound = refusedRound;
    faults = root.putArray("faults");
    workload = attendance.workload();
    model = new FaultModel(attendance, refusedRound);
    targetSites =
        attendance.targetSites().stream()
            .sorted(Comparator.comparing(SiteIndex::formatId))
            .toList();
    firstHolder = sampler.drawInt(0, Roster.KEY_HOLDER_COUNT - 1);
  }

  /** With {@code losesKeyHolders}, three holders lose their keys in the refused round. */
  void addFaults(boolean losesKeyHolders) {
    for (int count = sampler.drawInt(5, 11); faults.size() < count; ) {
      faults.add(drawFault(!losesKeyHolders));
      if (!isAllowed()) {
        faults.remove(faults.size() - 1);
      }
    }
    if (losesKeyHolders) {
      String phase = sampler.drawElement(List.of("sealed", "unmasking"));
      for (int offset = 0; offset < 3; offset++) {
        ObjectNode fault = faults.addObject().put("round", refusedRound);
        fault.putObject("when").put("phase", phase);
        fault.put("action", "kill").put("target", formatHolder(offset));
        fault.put("duration_s", sampler.drawDouble(0, 3));
      }
    }
  }

  private boolean isAllowed() {
    try {
      return model.allowsFaults(WorkloadGenerator.parseWorkload(root).faults());
    } catch (InvalidWorkloadException _) {
      return false;
    }
  }

  private ObjectNode drawFault(boolean includesKeyHolders) {
    ObjectNode fault = root.objectNode().put("round", sampler.drawInt(1, workload.rounds() - 1));
    String target = drawTarget(includesKeyHolders);
    fault.set("when", drawTrigger(target));
    Fault.Action action = sampler.drawElement(ACTIONS);
    fault.put("action", action.name().toLowerCase(Locale.ROOT)).put("target", target);
    if (sampler.drawBoolean(0.92)) {
      fault.put("duration_s", sampler.drawDouble(0, sampler.drawElement(List.of(1, 4, 8, 12))));
    }
    return fault;
  }

  private String drawTarget(boolean includesKeyHolders) {
    List<String> targets = new ArrayList<>();
    Selector selector =
        sampler.drawElement(
            List.of(
                Selector.LEADER,
                Selector.LEADER,
                Selector.LEADER,
                Selector.FOLLOWER,
                Selector.FOLLOWER,
                Selector.ALL));
    var region = OptionalInt.of(sampler.drawInt(0, workload.regions().size() - 1));
    String regional = new Target.Replicas(region, selector).format();
    String national = new Target.Replicas(OptionalInt.empty(), selector).format();
    String site = new Target.Site(sampler.drawElement(targetSites)).format();
    targets.addAll(List.of(regional, regional, regional, national, national, national));
    targets.addAll(List.of(regional.replaceFirst("\\d+", "*"), site, site, site));
    if (includesKeyHolders) {
      // Only two distinct holders fail, so five remain however the faults overlap.
      targets.add(formatHolder(sampler.drawInt(0, 1)));
    }
    return sampler.drawElement(targets);
  }

  private String formatHolder(int offset) {
    return new Target.KeyHolder((firstHolder + offset) % Roster.KEY_HOLDER_COUNT).format();
  }

  private ObjectNode drawTrigger(String target) {
    ObjectNode when = root.objectNode();
    boolean isSite = target.startsWith("site");
    int maxCount = isSite || target.startsWith("region") ? 12 : workload.regions().size();
    return switch (sampler.drawInt(0, isSite ? 9 : 7)) {
      case 0 -> when.put("after_s", sampler.drawBoolean(0.2) ? 0 : sampler.drawDouble(0, 3));
      case 1, 2 -> when.put("accepted", sampler.drawInt(0, maxCount));
      case 3, 4 -> when.put("uploading", sampler.drawInt(1, maxCount));
      case 5 -> when.put("phase", "sealed");
      case 6 -> when.put("phase", "unmasking");
      case 7 -> when.put("phase", "saved");
      default -> when.put("phase", "recorded");
    };
  }
}
