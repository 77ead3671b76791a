package org.nareva.site.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.Snapshot;
import org.nareva.storage.DurableFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The import from which a snapshot derives.
 *
 * @param source the configured export at that import, whose change may be a withdrawal
 * @param stamp the state of {@code source} at that import
 * @param configStamp the state of {@code node.toml}, if that file named {@code source}
 * @param writeMillis the modification time of the imported file, or the time of a query
 */
record Origin(
    String generation, String source, SourceStamp stamp, String configStamp, long writeMillis) {
  /** Matches no generation. */
  static final Origin NONE = new Origin("", "", SourceStamp.ABSENT, "", 0);

  private static final String FILE_NAME = "origin.json";
  private static final String FORMAT_5_FILE_NAME = "source-stamp.json";

  /** Marks an origin of format 5, whose {@code source} is what the import read. */
  private static final long FORMAT_5_WRITE_MILLIS = -1;

  private static final JsonMapper JSON = new JsonMapper();

  /** {@code directory} is a snapshot's or a stored export's. */
  static Origin read(Path directory) throws IOException {
    try {
      if (Files.exists(directory.resolve(FORMAT_5_FILE_NAME))) {
        byte[] bytes = Files.readAllBytes(directory.resolve(FORMAT_5_FILE_NAME));
        return new Origin(
            String.valueOf(directory.getFileName()),
            Snapshot.read(directory).manifest().source(),
            JSON.readValue(bytes, SourceStamp.class),
            "",
            FORMAT_5_WRITE_MILLIS);
      }
      return JSON.readValue(Files.readAllBytes(directory.resolve(FILE_NAME)), Origin.class);
    } catch (JacksonException _) {
      throw new InvalidRecordsException(directory, "it is damaged; run 'nareva records import'");
    } catch (NoSuchFileException _) {
      return NONE; // It is incomplete, or a later import has deleted it.
    }
  }

  static String readConfigStamp(NodeConfig config) {
    return FileStamp.read(config.getFile()).toString();
  }

  boolean hasFormat5() {
    return writeMillis == FORMAT_5_WRITE_MILLIS;
  }

  Origin withGeneration(String name) {
    return new Origin(name, source, stamp, configStamp, writeMillis);
  }

  /**
   * Returns whether a complete export has been renamed to this import's {@code path}. A file that
   * was written before the imported one, such as a restored copy, may hold withdrawn patients.
   */
  boolean isReplacedBy(Path path, SourceStamp newStamp) throws IOException {
    Path recorded = Path.of(source).normalize();
    // Format 5 followed a changed setting, which is safe unless it had imported another source.
    boolean isSameExport =
        recorded.equals(path.toAbsolutePath().normalize())
            || (hasFormat5()
                && (stamp.realPath().equals(newStamp.realPath())
                    || stamp.realPath().equals(recorded.toString())));
    return isSameExport
        && newStamp.replacesAtomically(stamp)
        && Files.getLastModifiedTime(path).toMillis() >= writeMillis;
  }

  /** Marks {@code directory} as complete. */
  void write(Path directory) throws IOException {
    DurableFiles.write(directory.resolve(FILE_NAME), JSON.writeValueAsBytes(this));
  }

  /**
   * Returns the export to watch. While {@code node.toml} is as the import read it, a {@code
   * configuredSource} that differs is a running site's outdated setting.
   */
  Path selectSource(NodeConfig config, Path configuredSource) {
    return configStamp.equals(readConfigStamp(config)) ? Path.of(source) : configuredSource;
  }
}
