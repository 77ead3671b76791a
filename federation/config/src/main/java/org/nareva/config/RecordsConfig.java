package org.nareva.config;

import java.nio.file.Path;

/** Where a site's records come from. */
public sealed interface RecordsConfig {
  record Csv(Path path) implements RecordsConfig {}

  record Synthetic(long seed, int hospitalIndex, int recordCount) implements RecordsConfig {
    public static final int DEFAULT_RECORD_COUNT = 20_000;

    public Synthetic {
      ConfigException.require(
          hospitalIndex >= 0, "hospital_index must be 0 or more, not %d", hospitalIndex);
      ConfigException.require(
          recordCount > 0, "record_count must be positive, not %d", recordCount);
    }
  }
}
