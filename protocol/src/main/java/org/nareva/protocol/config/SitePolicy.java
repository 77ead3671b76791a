package org.nareva.protocol.config;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.nareva.privacy.Budget;

/** The limits that a site enforces, from its own policy file. No other node can change them. */
public record SitePolicy(Budget budget, int minSites) {
  public SitePolicy {
    ConfigException.require(minSites >= 0, "min_sites must be 0 or more, not %d", minSites);
  }

  /** Every key is required: a deleted line must not fall back to a laxer default. */
  static SitePolicy load(Path file) {
    return TomlTable.read(
        file,
        table ->
            new SitePolicy(
                new Budget(
                    table.get("epsilon").asDouble(),
                    table.get("delta").asDouble(),
                    table.get("planned_rounds").asLong()),
                table.get("min_sites").asInt()));
  }

  String toToml() {
    return Mappers.TOML.writeValueAsString(
        new TreeMap<>(
            Map.of(
                "epsilon", budget.epsilon(),
                "delta", budget.delta(),
                "planned_rounds", budget.plannedRounds(),
                "min_sites", minSites)));
  }
}
