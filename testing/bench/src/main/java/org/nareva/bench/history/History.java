package org.nareva.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes histories as JSON Lines. */
public final class History {
  /** The most that {@link #readChunks} returns at once. */
  public static final int MAX_CHUNK_BYTES = 2 << 20;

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

  /** Returns Base64 bytes past {@code offsets} of the files in {@code directory}, by file name. */
  public static Map<String, String> readChunks(Path directory, Map<String, Long> offsets)
      throws IOException {
    Map<String, String> chunks = new HashMap<>();
    int remainingBytes = MAX_CHUNK_BYTES;
    try (Stream<Path> paths = Files.list(directory)) {
      for (File file : paths.map(Path::toFile).toList()) {
        long offset = offsets.getOrDefault(file.getName(), 0L);
        if (file.getName().endsWith(FILE_SUFFIX) && remainingBytes > 0 && file.length() > offset) {
          try (InputStream input = Files.newInputStream(file.toPath())) {
            input.skipNBytes(offset);
            byte[] chunk = input.readNBytes(remainingBytes);
            remainingBytes -= chunk.length;
            chunks.put(file.getName(), Base64.getEncoder().encodeToString(chunk));
          }
        }
      }
    }
    return chunks;
  }

  /** Appends a chunk from {@link #readChunks} to a copy of its file, and returns its size. */
  public static int appendChunk(Path directory, String fileName, String chunk) throws IOException {
    if (!fileName.matches("[\\w-]+" + Pattern.quote(FILE_SUFFIX))) {
      throw new IOException("invalid history file name " + fileName);
    }
    byte[] bytes = Base64.getDecoder().decode(chunk);
    // Not a channel, which an interrupt would close after a partial write.
    try (var output = new FileOutputStream(directory.resolve(fileName).toFile(), true)) {
      output.write(bytes);
    }
    return bytes.length;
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
