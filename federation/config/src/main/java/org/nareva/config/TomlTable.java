package org.nareva.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;

/** A TOML table that records which keys were requested, so that any other key is an error. */
final class TomlTable {
  private final Path file;
  private final String prefix;
  private final JsonNode node;
  private final Set<String> knownKeys = new TreeSet<>();

  TomlTable(Path file, String prefix, JsonNode node) {
    this.file = file;
    this.prefix = prefix;
    this.node = node;
  }

  /** Parses {@code file} and passes its top-level table to {@code reader}. */
  static <T> T read(Path file, Function<TomlTable, T> reader) {
    JsonNode root;
    try {
      root = Mappers.TOML.readTree(ConfigFiles.read(file));
    } catch (JacksonException e) {
      TokenStreamLocation location = e.getLocation();
      String line = location == null || location.getLineNr() < 1 ? "" : ":" + location.getLineNr();
      throw new ConfigException(
          file
              + line
              + ": invalid TOML at or above this line: "
              + e.getOriginalMessage()
              + "; expected UTF-8 lines of key = value, with text in straight quotes",
          e);
    }
    try {
      return new TomlValue(file, "", root).asTable(reader);
    } catch (TomlValue.LocatedException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  Optional<TomlValue> find(String key) {
    knownKeys.add(key);
    return Optional.ofNullable(node.get(key))
        .map(value -> new TomlValue(file, prefix + key, value));
  }

  TomlValue get(String key) {
    return find(key)
        .orElseThrow(() -> new TomlValue.LocatedException(prefix + key, "missing; add this key"));
  }

  <T> T get(String key, Function<TomlValue, T> reader, T defaultValue) {
    return find(key).map(reader).orElse(defaultValue);
  }

  /** Reads the table {@code key}, or an empty table if there is none. */
  <T> T readTable(String key, Function<TomlTable, T> reader) {
    return getOrDefault(key, Map.of()).asTable(reader);
  }

  TomlValue getOrDefault(String key, Object defaultValue) {
    return find(key)
        .orElseGet(() -> new TomlValue(file, prefix + key, Mappers.JSON.valueToTree(defaultValue)));
  }

  List<String> getKeys() {
    return new ArrayList<>(node.propertyNames());
  }

  void rejectUnknownKeys() {
    for (String key : node.propertyNames()) {
      if (!knownKeys.contains(key)) {
        throw new TomlValue.LocatedException(
            prefix + key, "unknown key; expected one of " + String.join(", ", knownKeys));
      }
    }
  }
}
