package org.nareva.site;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.model.CsvRecords;

/** What distinguishes a complete export from one whose writer has stalled or crashed. */
record LineStatistics(long lineBreakCount, boolean endsWithLineBreak) {
  static LineStatistics read(Path file) throws IOException {
    CsvRecords.requireRegularFile(file);
    long lineBreakCount = 0;
    byte previous = 0;
    byte[] buffer = new byte[64 * 1024];
    try (InputStream input = Files.newInputStream(file)) {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        for (int index = 0; index < length; index++) {
          byte value = buffer[index];
          if (value == '\r' || (value == '\n' && previous != '\r')) {
            lineBreakCount++;
          }
          previous = value == 0 ? previous : value; // UTF-16 pads a line break with zeros.
        }
      }
    }
    return new LineStatistics(lineBreakCount, previous == '\n' || previous == '\r');
  }
}
