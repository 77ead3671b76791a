package org.nareva.records.recipes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordsInput;
import org.nareva.records.TextTable;

/** Finds a table's file in a directory. */
final class OmopFiles {
  private OmopFiles() {}

  /** Refuses a directory in which another file may hold more rows of {@code table}. */
  static RecordsInput findFile(Path directory, String table) throws IOException {
    Pattern tableName = Pattern.compile("(?<![a-z])" + table + "(?![a-z])");
    List<Path> related;
    try (Stream<Path> files = Files.list(directory)) {
      related = files.filter(file -> tableName.matcher(getStem(file)).find()).sorted().toList();
    }
    List<Path> matches =
        related.stream()
            .filter(file -> getStem(file).equals(table) && !Files.isDirectory(file))
            .toList();
    if (matches.size() != 1) {
      throw new InvalidRecordsException(
          directory,
          "expected one file for the table %1$s, such as %1$s.csv, but found %2$d"
              .formatted(table, matches.size()));
    }
    for (Path file : related) {
      if (!matches.contains(file) && isPartOfTable(file, table)) {
        throw new InvalidRecordsException(
            file,
            "this may hold more rows of the table %s; join it with %s, or move it out of the directory"
                .formatted(table, matches.getFirst().getFileName()));
      }
    }
    return new RecordsInput.File(matches.getFirst());
  }

  /** A numbered part may have no header. Another table, such as person_ext, has other columns. */
  private static boolean isPartOfTable(Path file, String table) throws IOException {
    if (Files.isDirectory(file) || getStem(file).chars().anyMatch(Character::isDigit)) {
      return true;
    }
    String column =
        switch (table) {
          case "person" -> "year_of_birth";
          case "death" -> "death_date";
          case "visit_occurrence" -> "visit_start_date";
          default -> table.replace("_occurrence", "_source_value");
        };
    try (var rows = new TextTable(table, new RecordsInput.File(file), List.of(column))) {
      return rows.hasColumn("person_id");
    } catch (InvalidRecordsException _) {
      return false;
    }
  }

  /** Returns the name before its first dot, in lower case, which is empty for a hidden file. */
  private static String getStem(Path file) {
    return String.valueOf(file.getFileName()).split("\\.", -1)[0].toLowerCase(Locale.ROOT);
  }
}
