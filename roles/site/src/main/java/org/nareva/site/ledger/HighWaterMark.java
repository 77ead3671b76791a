package org.nareva.site.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.LedgerEntry.Origin;
import org.nareva.storage.DurableFiles;

/**
 * A copy of the signed ledger entry with the highest total, outside SQLite. It exposes a database
 * that is missing, or consistent but old, as after a damaged write-ahead log or a restored backup.
 */
public final class HighWaterMark {
  /** Not matched by {@code ledger.*}, so restoring or removing those files lowers no total. */
  public static final String FILE_NAME = "spend.hwm";

  private static final String FORMAT_2_FILE_NAME = "ledger.hwm";

  private HighWaterMark() {}

  /** Writes the SHA-256 of the body, then the body: origin, time and header, length-prefixed. */
  public static void writeEntry(Path dataDirectory, LedgerEntry entry) throws IOException {
    ByteString.Output buffer = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    output.writeStringNoTag(entry.origin().name());
    output.writeStringNoTag(entry.recordedAt());
    output.writeMessageNoTag(entry.signedHeader());
    output.flush();
    ByteString body = buffer.toByteString();
    DurableFiles.write(
        dataDirectory.resolve(FILE_NAME), Hashes.compute(body).concat(body).toByteArray());
    Files.deleteIfExists(dataDirectory.resolve(FORMAT_2_FILE_NAME));
  }

  /** Throws if {@link #writeEntry} could not create its temporary file. */
  static void probeCreation(Path dataDirectory) throws IOException {
    Path target = DurableFiles.resolveTarget(dataDirectory.resolve(FILE_NAME));
    Files.delete(DurableFiles.writeTemporary(target.resolveSibling(""), output -> output.write(0)));
  }

  /** Returns the entry as a database that lacks it must record it, or empty without a file. */
  public static Optional<LedgerEntry> readEntry(Path dataDirectory) throws IOException {
    return Stream.concat(
            readFile(dataDirectory.resolve(FORMAT_2_FILE_NAME)).stream(),
            readFile(dataDirectory.resolve(FILE_NAME)).stream())
        .max(Comparator.comparingLong(entry -> entry.getHeader().getTotalSpent()));
  }

  private static Optional<LedgerEntry> readFile(Path file) throws IOException {
    ByteString content;
    try {
      content = ByteString.copyFrom(Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    ByteString body = content.substring(Math.min(content.size(), Hashes.LENGTH));
    if (!content.startsWith(Hashes.compute(body))) {
      throw new CorruptLedgerException(file, "its checksum is wrong");
    }
    CodedInputStream input = body.newCodedInput();
    Origin origin = Origin.valueOf(input.readString());
    String recordedAt = input.readString();
    return Optional.of(
        new LedgerEntry(
            origin == Origin.DRAWN ? Origin.ADOPTED : origin,
            Signed.parseFrom(input.readBytes()),
            recordedAt,
            null));
  }
}
