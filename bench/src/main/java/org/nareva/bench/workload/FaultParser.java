package org.nareva.bench.workload;

import static org.nareva.bench.workload.InvalidWorkloadException.require;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.nareva.bench.workload.Target.Selector;
import org.nareva.protocol.config.Roster;

/** Parses one entry of {@code faults} into one fault for each region that it names. */
final class FaultParser {
  private static final Pattern TARGET =
      Pattern.compile(
          "(?:national|region:(?<region>\\*|\\d{1,9})):(?<selector>leader|follower|all)"
              + "|keyholder:(?<holder>\\d{1,9})"
              + "|site:(?<siteRegion>\\*|\\d{1,9}):(?<site>\\d{1,9})");

  private FaultParser() {}

  static List<Fault> parse(Field field, List<Integer> regions, int rounds) {
    field.requireObject("round", "when", "action", "target", "duration_s");
    int round = field.get("round").asInt(1, rounds);
    Fault.Trigger trigger = parseTrigger(field.get("when"));
    Fault.Action action = field.get("action").asEnum(Fault.Action.class);
    Duration duration = field.find("duration_s").map(f -> f.asSeconds(0)).orElse(null);
    return parseTargets(field.get("target"), regions).stream()
        .map(target -> new Fault(round, trigger, action, target, duration))
        .toList();
  }

  private static Fault.Trigger parseTrigger(Field field) {
    field.requireObject("after_s", "accepted", "uploading", "phase");
    require(
        field.node().size() == 1,
        "%s must have exactly one of after_s, accepted, uploading, phase",
        field.path());
    String name = field.node().propertyNames().iterator().next();
    Field value = field.get(name);
    return switch (name) {
      case "after_s" -> new Fault.AfterOpening(value.asSeconds(0));
      case "accepted" -> new Fault.Accepted(value.asInt(0, Integer.MAX_VALUE));
      case "uploading" -> new Fault.Uploading(value.asInt(1, Integer.MAX_VALUE));
      default -> new Fault.AtPhase(value.asEnum(Fault.Phase.class));
    };
  }

  private static List<? extends Target> parseTargets(Field field, List<Integer> regions) {
    Matcher match = TARGET.matcher(field.asText().strip().toLowerCase(Locale.ROOT));
    require(
        match.matches(),
        "%s must be region:R:SELECTOR, national:SELECTOR, keyholder:K or site:R:S, with SELECTOR"
            + " one of leader, follower, all; not %s",
        field.path(),
        field.node());
    if (match.group("holder") != null) {
      int index = parseIndex(field, match.group("holder"), Roster.KEY_HOLDER_COUNT, "key holder");
      return List.of(new Target.KeyHolder(index));
    }
    if (match.group("site") != null) {
      return parseRegions(field, match.group("siteRegion"), regions.size())
          .mapToObj(
              region ->
                  new SiteIndex(
                      region, parseIndex(field, match.group("site"), regions.get(region), "site")))
          .map(Target.Site::new)
          .toList();
    }
    Selector selector = Selector.valueOf(match.group("selector").toUpperCase(Locale.ROOT));
    if (match.group("region") == null) {
      return List.of(new Target.Replicas(OptionalInt.empty(), selector));
    }
    return parseRegions(field, match.group("region"), regions.size())
        .mapToObj(region -> new Target.Replicas(OptionalInt.of(region), selector))
        .toList();
  }

  private static IntStream parseRegions(Field field, String text, int regionCount) {
    return text.equals("*")
        ? IntStream.range(0, regionCount)
        : IntStream.of(parseIndex(field, text, regionCount, "region"));
  }

  private static int parseIndex(Field field, String text, int count, String kind) {
    int index = Integer.parseInt(text);
    require(
        index < count,
        "%s: %s %d does not exist; the highest index is %d",
        field.path(),
        kind,
        index,
        count - 1);
    return index;
  }
}
