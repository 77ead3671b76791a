package org.nareva.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A site's {@code [trainer]} table. See docs/reference/own-trainer.md.
 *
 * @param directory the command's working directory
 * @param readPaths further files and directories that the sandbox shows, read-only
 * @param devices character devices that the sandbox passes through, such as those of a GPU
 * @param scratchMebibytes the size of the sandbox's {@code HOME}, besides the output
 * @param trialModel the model of the start-up trial, or null for version 0
 */
public record TrainerConfig(
    List<String> command,
    Path directory,
    List<Path> readPaths,
    List<Path> devices,
    Map<String, String> environment,
    Sandbox sandbox,
    int scratchMebibytes,
    @Nullable Path trialModel,
    Duration trialTimeout) {
  public static final Duration DEFAULT_TRIAL_TIMEOUT = Duration.ofMinutes(10);

  private static final String TABLE_NAME = "trainer";
  private static final int DEFAULT_SCRATCH_MEBIBYTES = 4096;

  /** It is written in seconds, and {@link Durations} reads at most 6 digits. */
  private static final Duration MAX_TRIAL_TIMEOUT = Duration.ofDays(7);

  /** How the command is isolated from the site's keys and the network. */
  public enum Sandbox {
    BUBBLEWRAP,
    /** For a command that starts its own container, or a system without bubblewrap. */
    NONE;

    static Sandbox parse(String name) {
      for (Sandbox sandbox : values()) {
        if (sandbox.name().equalsIgnoreCase(name)) {
          return sandbox;
        }
      }
      throw new ConfigException("expected \"bubblewrap\" or \"none\", found \"" + name + "\"");
    }
  }

  public TrainerConfig {
    command = List.copyOf(command);
    readPaths = List.copyOf(readPaths);
    devices = List.copyOf(devices);
    environment = Collections.unmodifiableMap(new TreeMap<>(environment));
    ConfigException.require(
        !command.isEmpty() && !command.getFirst().isBlank(),
        "command must name a program, as in [\"python3\", \"train.py\"]");
    ConfigException.require(
        trialTimeout.isPositive() && trialTimeout.compareTo(MAX_TRIAL_TIMEOUT) <= 0,
        "trial_timeout must be positive and at most %d days",
        MAX_TRIAL_TIMEOUT.toDays());
  }

  static Optional<TrainerConfig> find(TomlTable root) {
    return root.find(TABLE_NAME).map(value -> value.asTable(TrainerConfig::read));
  }

  void writeTo(ObjectNode root) {
    ObjectNode table = root.putObject(TABLE_NAME);
    command.forEach(table.putArray("command")::add);
    table.put("directory", directory.toString());
    ArrayNode paths = table.putArray("read_paths");
    readPaths.forEach(path -> paths.add(path.toString()));
    devices.forEach(path -> table.withArrayProperty("devices").add(path.toString()));
    environment.forEach((name, value) -> table.withObjectProperty("environment").put(name, value));
    table.put("sandbox", sandbox.name().toLowerCase(Locale.ROOT));
    table.put("scratch_mib", scratchMebibytes);
    if (trialModel != null) {
      table.put("trial_model", trialModel.toString());
    }
    table.put("trial_timeout", trialTimeout.toMillis() / 1000.0 + "s");
  }

  private static TrainerConfig read(TomlTable table) {
    return new TrainerConfig(
        table.get("command").asArray().stream().map(TomlValue::asString).toList(),
        table.get("directory").asPath(),
        readPathList(table, "read_paths"),
        readPathList(table, "devices"),
        table.readTable("environment", TrainerConfig::readEnvironment),
        table.get("sandbox", value -> value.convert(Sandbox::parse), Sandbox.BUBBLEWRAP),
        table.get(
            "scratch_mib", value -> value.asInt(0, Integer.MAX_VALUE), DEFAULT_SCRATCH_MEBIBYTES),
        table.find("trial_model").map(TomlValue::asPath).orElse(null),
        table.get("trial_timeout", TomlValue::asDuration, DEFAULT_TRIAL_TIMEOUT));
  }

  private static List<Path> readPathList(TomlTable table, String key) {
    return table.getOrDefault(key, List.of()).asArray().stream().map(TomlValue::asPath).toList();
  }

  private static Map<String, String> readEnvironment(TomlTable table) {
    Map<String, String> variables = new TreeMap<>();
    for (String name : table.getKeys()) {
      ConfigException.require(name.matches("[A-Za-z_]\\w*"), "\"%s\" is not a variable name", name);
      variables.put(name, table.get(name).asString());
    }
    return variables;
  }
}
