package org.nareva.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes histories as JSON Lines. */
public final class History {
  static final String FILE_SUFFIX = ".jsonl";
  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private History() {}

  /**
   * Reads one file, or every {@code .jsonl} file under a directory. A file's last line may be
   * truncated, as after a crash; any other invalid line is an IOException.
   */
  public static List<HistoryEntry> read(Path path) throws IOException {
    List<HistoryEntry> entries = new ArrayList<>();
    if (!Files.isDirectory(path)) {
      readFile(path, entries);
      return entries;
    }
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.filter(f -> f.toString().endsWith(FILE_SUFFIX)).sorted().toList()) {
        readFile(file, entries);
      }
    }
    return entries;
  }

  public static void write(List<HistoryEntry> entries, Path file) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      for (HistoryEntry entry : entries) {
        output.write(encodeLine(entry));
      }
    }
  }

  static byte[] encodeLine(HistoryEntry entry) {
    return (MAPPER.writeValueAsString(entry) + "\n").getBytes(UTF_8);
  }

  private static void readFile(Path file, List<HistoryEntry> entries) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      String line = reader.readLine();
      for (int lineNumber = 1; line != null; lineNumber++) {
        String nextLine = reader.readLine();
        try {
          entries.add(MAPPER.readValue(line, HistoryEntry.class));
        } catch (JacksonException e) {
          if (nextLine != null || line.endsWith("}}")) {
            throw new IOException(file + ":" + lineNumber + ": invalid history entry", e);
          }
        }
        line = nextLine;
      }
    }
  }
}
