package org.nareva.bench.workload;

import static org.nareva.bench.workload.InvalidWorkloadException.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** A JSON value and its path. Each accessor checks type and range, and names the path if not. */
record Field(String path, JsonNode node) {
  private static final double MAX_SECONDS = 7 * 24 * 3600;

  /** Requires an object with no fields other than {@code names}. */
  Field requireObject(String... names) {
    require(node.isObject(), "%s must be an object", path.isEmpty() ? "the workload" : path);
    for (String name : node.propertyNames()) {
      require(
          Arrays.asList(names).contains(name),
          "unknown field %s; expected one of %s",
          formatChildPath(name),
          String.join(", ", names));
    }
    return this;
  }

  /** Returns a field of this object, or empty if it is absent or null. */
  Optional<Field> find(String name) {
    return node.hasNonNull(name)
        ? Optional.of(new Field(formatChildPath(name), node.get(name)))
        : Optional.empty();
  }

  Field get(String name) {
    return find(name)
        .orElseThrow(() -> new InvalidWorkloadException(formatChildPath(name) + " is required"));
  }

  List<Field> asList() {
    require(node.isArray(), "%s must be an array, not %s", path, node);
    List<Field> elements = new ArrayList<>();
    for (int index = 0; index < node.size(); index++) {
      elements.add(new Field(path + "[" + index + "]", node.get(index)));
    }
    return elements;
  }

  List<Field> asPair() {
    List<Field> elements = asList();
    require(elements.size() == 2, "%s must have 2 elements, not %d", path, elements.size());
    return elements;
  }

  List<Integer> asInts(int min, int max) {
    return asList().stream().map(element -> element.asInt(min, max)).toList();
  }

  String asText() {
    require(node.isString(), "%s must be a string, not %s", path, node);
    return node.stringValue();
  }

  boolean asBoolean() {
    require(node.isBoolean(), "%s must be true or false, not %s", path, node);
    return node.booleanValue();
  }

  long asLong() {
    require(
        node.isNumber() && node.canConvertToLong(), "%s must be an integer, not %s", path, node);
    return node.longValue();
  }

  int asInt(int min, int max) {
    long value = asLong();
    require(value >= min && value <= max, "%s must be from %d to %d, not %s", path, min, max, node);
    return (int) value;
  }

  double asDouble(double min, double max) {
    require(node.isNumber(), "%s must be a number, not %s", path, node);
    double value = node.doubleValue();
    require(value >= min && value <= max, "%s must be from %s to %s, not %s", path, min, max, node);
    return value;
  }

  Duration asSeconds(double min) {
    return Duration.ofNanos(Math.round(asDouble(min, MAX_SECONDS) * 1e9));
  }

  <T extends Enum<T>> T asEnum(Class<T> type) {
    List<String> names =
        Arrays.stream(type.getEnumConstants())
            .map(constant -> constant.name().toLowerCase(Locale.ROOT))
            .toList();
    int index = names.indexOf(asText().strip().toLowerCase(Locale.ROOT));
    require(index >= 0, "%s must be one of %s, not %s", path, String.join(", ", names), node);
    return type.getEnumConstants()[index];
  }

  private String formatChildPath(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }
}
