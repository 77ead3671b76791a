package org.nareva.site.records;

import com.google.common.primitives.Bytes;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.records.CsvRecords;

/** What distinguishes a complete export from one whose writer has stalled or crashed. */
public record LineStatistics(long lineBreakCount, boolean endsWithLineBreak, boolean isBinary) {
  private static final int PREFIX_LENGTH = 8000;

  public static LineStatistics read(Path file) throws IOException {
    CsvRecords.requireRegularFile(file);
    long lineBreakCount = 0;
    byte previous = 0;
    boolean isBinary;
    byte[] buffer = new byte[64 * 1024];
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      input.mark(PREFIX_LENGTH);
      isBinary = isBinaryPrefix(input.readNBytes(PREFIX_LENGTH));
      input.reset();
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
    return new LineStatistics(lineBreakCount, previous == '\n' || previous == '\r', isBinary);
  }

  /** Text has zero bytes only in UTF-16, which starts with a byte order mark. */
  private static boolean isBinaryPrefix(byte[] prefix) {
    char first = prefix.length < 2 ? 0 : ByteBuffer.wrap(prefix).getChar();
    return first != 0xFEFF && first != 0xFFFE && Bytes.contains(prefix, (byte) 0);
  }
}
