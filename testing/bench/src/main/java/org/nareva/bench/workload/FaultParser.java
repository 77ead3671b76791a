package org.nareva.bench.workload;

import static org.nareva.bench.workload.InvalidWorkloadException.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.bench.workload.Target.Selector;
import org.nareva.config.Roster;

/** Parses one entry of {@code faults} into one fault for each region that it names. */
final class FaultParser {
  private static final Pattern TARGET =
      Pattern.compile(
          "(?:national|region:(?<region>\\*|\\d{1,9})):(?<selector>leader|follower|all)"
              + "|keyholder:(?<holder>\\*|\\d{1,9})"
              + "|sites:(?<fraction>0\\.\\d{1,9}|1(?:\\.0)?)"
              + "|site:(?<siteRegion>\\*|\\d{1,9}):(?<site>\\d{1,9})");

  private enum Port {
    API,
    RAFT
  }

  private FaultParser() {}

  static List<Fault> parse(Field field, List<Integer> regions, int rounds) {
    field.requireObject(
        "round",
        "when",
        "action",
        "target",
        "duration_s",
        "repeat",
        "from",
        "port",
        "mbit_s",
        "fsync_ms",
        "old_backup");
    int round = field.get("round").asInt(1, rounds);
    Fault.Trigger trigger = parseTrigger(field.get("when"));
    Fault.Action action = field.get("action").asEnum(Fault.Action.class);
    Duration duration = field.find("duration_s").map(f -> f.asSeconds(0)).orElse(null);
    Fault.Repetition repetition =
        field.find("repeat").map(FaultParser::parseRepetition).orElse(Fault.Repetition.ONCE);
    Fault.Options options = parseOptions(field, action, regions);
    return parseTargets(field.get("target"), regions).stream()
        .map(target -> new Fault(round, trigger, action, target, duration, repetition, options))
        .toList();
  }

  private static Fault.Repetition parseRepetition(Field field) {
    field.requireObject("count", "interval_s");
    return new Fault.Repetition(
        field.get("count").asInt(1, 1000), field.get("interval_s").asSeconds(0));
  }

  private static Fault.Options parseOptions(
      Field field, Fault.Action action, List<Integer> regions) {
    return switch (action) {
      case PARTITION -> {
        requireOptions(field, "from", "port");
        yield new Fault.Options(parsePeers(field.get("from"), regions), parsePort(field), 0, false);
      }
      case SLOW_LINK -> {
        requireOptions(field, "mbit_s", "from", "port");
        yield new Fault.Options(
            field.find("from").map(from -> parsePeers(from, regions)).orElse(List.of()),
            parsePort(field),
            field.get("mbit_s").asDouble(0.001, 1e6),
            false);
      }
      case SLOW_DISK ->
          new Fault.Options(
              List.of(),
              "",
              requireOptions(field, "fsync_ms").get("fsync_ms").asInt(1, 60_000),
              false);
      case RESTORE ->
          new Fault.Options(
              List.of(),
              "",
              0,
              requireOptions(field, "old_backup")
                  .find("old_backup")
                  .map(Field::asBoolean)
                  .orElse(false));
      default -> {
        requireOptions(field);
        yield Fault.Options.NONE;
      }
    };
  }

  private static String parsePort(Field field) {
    return field
        .find("port")
        .map(port -> port.asEnum(Port.class).name().toLowerCase(Locale.ROOT))
        .orElse("");
  }

  private static Field requireOptions(Field field, String... names) {
    return field.requireObject(
        Stream.concat(
                Stream.of("round", "when", "action", "target", "duration_s", "repeat"),
                Stream.of(names))
            .toArray(String[]::new));
  }

  private static List<Target> parsePeers(Field field, List<Integer> regions) {
    List<Target> peers = new ArrayList<>();
    field.asList().forEach(element -> peers.addAll(parseTargets(element, regions)));
    require(
        !peers.isEmpty()
            && peers.stream()
                .noneMatch(
                    peer ->
                        peer instanceof Target.Replicas group && group.selector() != Selector.ALL),
        "%s must list sites, key holders or whole groups, not %s",
        field.path(),
        field.node());
    return peers;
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
        "%s must be region:R:SELECTOR, national:SELECTOR, keyholder:K, site:R:S or sites:FRACTION,"
            + " with SELECTOR one of leader, follower, all; not %s",
        field.path(),
        field.node());
    if (match.group("holder") != null) {
      return parseIndices(field, match.group("holder"), Roster.KEY_HOLDER_COUNT, "key holder")
          .mapToObj(Target.KeyHolder::new)
          .toList();
    }
    if (match.group("fraction") != null) {
      Target.Sites sites =
          Target.Sites.select(Double.parseDouble(match.group("fraction")), regions);
      require(!sites.ids().isEmpty(), "%s: %s selects no site", field.path(), field.node());
      return List.of(sites);
    }
    if (match.group("site") != null) {
      return parseIndices(field, match.group("siteRegion"), regions.size(), "region")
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
    return parseIndices(field, match.group("region"), regions.size(), "region")
        .mapToObj(region -> new Target.Replicas(OptionalInt.of(region), selector))
        .toList();
  }

  private static IntStream parseIndices(Field field, String text, int count, String kind) {
    return text.equals("*")
        ? IntStream.range(0, count)
        : IntStream.of(parseIndex(field, text, count, kind));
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
