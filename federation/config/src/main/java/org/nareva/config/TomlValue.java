package org.nareva.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;

/** One TOML value. A failed conversion names its key, what was found and what was expected. */
record TomlValue(Path file, String key, JsonNode node) {
  /** An error that already names its key. {@link TomlTable#read} adds the file. */
  static final class LocatedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LocatedException(String key, String message) {
      super(key.isEmpty() ? message : key + ": " + message);
    }

    LocatedException(String key, IllegalArgumentException cause) {
      this(key, String.valueOf(cause.getMessage()));
      initCause(cause);
    }
  }

  String asString() {
    requireType(node.isString(), "text in quotes");
    return node.stringValue();
  }

  boolean asBoolean() {
    requireType(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  double asDouble() {
    requireType(node.isNumber(), "a number without quotes");
    return node.numberValue().doubleValue();
  }

  long asLong() {
    requireType(node.isNumber() && node.canConvertToLong(), "an integer without quotes");
    return node.longValue();
  }

  int asInt() {
    return asInt(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  int asInt(int minimum, int maximum) {
    long value = asLong();
    requireType(value >= minimum && value <= maximum, describeRange(minimum, maximum));
    return (int) value;
  }

  Duration asDuration() {
    if (node.isIntegralNumber() && asLong() == 0) {
      return Duration.ZERO;
    }
    Optional<Duration> duration = Durations.parse(node.isString() ? asString() : "");
    requireType(
        duration.isPresent(), "a duration with a unit, such as \"90s\", \"20m\" or \"1.5h\"");
    return duration.orElseThrow();
  }

  /** Resolves a relative path against the directory of the TOML file. */
  Path asPath() {
    return convert(text -> file.toAbsolutePath().resolveSibling(text).normalize());
  }

  Address asAddress() {
    return convert(Address::parse);
  }

  <T> T convert(Function<String, T> parser) {
    return locateErrors(() -> parser.apply(asString()));
  }

  /** Returns the elements of an array, or for an integer that many empty tables. */
  List<TomlValue> asTables(int minimum, int maximum) {
    requireType(node.isArray() || node.isNumber(), "a count or an array of tables");
    if (node.isNumber()) {
      return Collections.nCopies(
          asInt(minimum, maximum), new TomlValue(file, key, Mappers.JSON.createObjectNode()));
    }
    if (node.size() < minimum || node.size() > maximum) {
      throw new LocatedException(
          key, "expected " + describeRange(minimum, maximum) + " entries, found " + node.size());
    }
    return asArray();
  }

  List<TomlValue> asArray() {
    requireType(node.isArray(), "an array");
    return IntStream.range(0, node.size())
        .mapToObj(index -> new TomlValue(file, key + "[" + index + "]", node.get(index)))
        .toList();
  }

  /** Passes this table to {@code reader}, and rejects any key that it did not request. */
  <T> T asTable(Function<TomlTable, T> reader) {
    requireType(node.isObject(), "a table");
    TomlTable table = new TomlTable(file, key.isEmpty() ? "" : key + ".", node);
    T result = locateErrors(() -> reader.apply(table));
    table.rejectUnknownKeys();
    return result;
  }

  /** Returns this table with {@code value} for the key {@code name}, unless it has that key. */
  TomlValue withDefault(String name, int value) {
    return node instanceof ObjectNode table && !table.has(name)
        ? new TomlValue(file, key, table.deepCopy().put(name, value))
        : this;
  }

  /** Binds this table to {@code type}. */
  <T> T bind(Class<T> type) {
    requireType(node.isObject(), "a table");
    try {
      return Mappers.JSON.treeToValue(node, type);
    } catch (UnrecognizedPropertyException e) {
      throw new LocatedException(
          key + "." + e.getPropertyName(),
          "unknown key; expected one of " + e.getKnownPropertyIds());
    } catch (JacksonException e) {
      if (e.getCause() instanceof IllegalArgumentException cause) {
        throw new LocatedException(key, cause);
      }
      String property = e.getPath().isEmpty() ? "" : "." + e.getPath().getFirst().getPropertyName();
      throw new LocatedException(key + property, e.getOriginalMessage());
    }
  }

  private static String describeRange(int minimum, int maximum) {
    return minimum == maximum ? "exactly " + minimum : minimum + " to " + maximum;
  }

  private <T> T locateErrors(Supplier<T> action) {
    try {
      return action.get();
    } catch (IllegalArgumentException e) {
      throw new LocatedException(key, e);
    }
  }

  private void requireType(boolean condition, String expected) {
    if (!condition) {
      String found = node.isObject() ? "a table" : node.isArray() ? "an array" : node.toString();
      throw new LocatedException(key, "expected " + expected + ", found " + found);
    }
  }
}
