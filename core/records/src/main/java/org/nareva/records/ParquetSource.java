package org.nareva.records;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file. A list becomes its items, separated by spaces. */
final class ParquetSource implements RowSource {
  private final Path path;
  private final ParquetFileReader file;
  private final List<String> names;
  private @Nullable RowReader rows;
  private long rowNumber;

  ParquetSource(Path path) throws IOException {
    this.path = path;
    try {
      file = ParquetFileReader.open(InputFile.of(path));
    } catch (IOException | RuntimeException e) {
      throw createError(e);
    }
    names = file.getFileSchema().getRootNode().children().stream().map(SchemaNode::name).toList();
  }

  @Override
  public List<String> getNames() {
    return names;
  }

  @Override
  public String describeDialect() {
    return "Parquet";
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    try {
      if (rows == null) {
        rows = file.rowReader();
      }
      if (!rows.hasNext()) {
        return null;
      }
      rows.next();
      List<String> fields = new ArrayList<>(names.size());
      for (int index = 0; index < names.size(); index++) {
        Object value = rows.isNull(index) ? null : rows.getValue(index);
        fields.add(TypedValues.formatValue(value instanceof PqList list ? list.values() : value));
      }
      return new Row(++rowNumber, fields);
    } catch (RuntimeException e) {
      throw createError(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      if (rows != null) {
        rows.close();
      }
    }
  }

  private InvalidRecordsException createError(Exception cause) {
    return new InvalidRecordsException(
        path, "the Parquet file is incomplete, damaged or unsupported: " + cause.getMessage());
  }
}
