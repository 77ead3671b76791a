package org.nareva.records;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The stored rows of a database query: one line of JSON for the columns, and one for each row. */
final class SpooledSource implements RowSource {
  private static final JsonMapper JSON = new JsonMapper();

  record Header(
      @JsonProperty("dialect") String dialect,
      @JsonProperty("names") List<String> names,
      @JsonProperty("types") List<FieldType> types) {}

  private final BufferedReader reader;
  private final Header header;
  private long rowNumber;

  SpooledSource(Path file) throws IOException {
    reader = Files.newBufferedReader(file);
    try {
      header = JSON.readValue(reader.readLine(), Header.class);
    } catch (IOException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /** {@code source} must be typed. */
  static void writeRows(RowSource source, Path file) throws IOException {
    List<String> names = source.getNames();
    var header =
        new Header(
            source.describeDialect(),
            names,
            IntStream.range(0, names.size()).mapToObj(source::getFieldType).toList());
    try (Writer writer = TableImport.openWriter(file)) {
      writer.append(JSON.writeValueAsString(header)).append('\n');
      for (Row row = source.readRow(); row != null; row = source.readRow()) {
        writer.append(JSON.writeValueAsString(row.fields())).append('\n');
      }
    }
  }

  @Override
  public List<String> getNames() {
    return header.names();
  }

  @Override
  public FieldType getFieldType(int fieldIndex) {
    return header.types().get(fieldIndex);
  }

  @Override
  public String describeDialect() {
    return header.dialect();
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    String line = reader.readLine();
    return line == null
        ? null
        : new Row(++rowNumber, List.of(JSON.readValue(line, String[].class)));
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
