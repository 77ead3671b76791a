package org.nareva.records;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file. A list becomes its items, separated by spaces. */
final class ParquetSource implements RowSource {
  private static final List<CompressionCodec> SUPPORTED_CODECS =
      List.of(
          CompressionCodec.SNAPPY,
          CompressionCodec.ZSTD,
          CompressionCodec.GZIP,
          CompressionCodec.UNCOMPRESSED);

  private final Path path;
  private final ParquetFileReader file;
  private final List<SchemaNode> nodes;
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
    Optional<CompressionCodec> unsupportedCodec =
        file.getFileMetaData().rowGroups().stream()
            .flatMap(group -> group.columns().stream())
            .map(column -> column.metaData().codec())
            .filter(codec -> !SUPPORTED_CODECS.contains(codec))
            .findFirst();
    if (unsupportedCodec.isPresent()) {
      file.close();
      throw new InvalidRecordsException(
          path,
          "the Parquet file is compressed with %s; export it with one of %s"
              .formatted(unsupportedCodec.get(), SUPPORTED_CODECS));
    }
    nodes = file.getFileSchema().getRootNode().children();
    names = nodes.stream().map(SchemaNode::name).toList();
  }

  @Override
  public List<String> getNames() {
    return names;
  }

  @Override
  public boolean isList(int fieldIndex) {
    SchemaNode node = nodes.get(fieldIndex);
    return node.repetitionType() == RepetitionType.REPEATED
        || (node instanceof SchemaNode.GroupNode group && group.isList());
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
        fields.add(TypedValues.formatValue(rows.isNull(index) ? null : readValue(rows, index)));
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

  private Object readValue(RowReader row, int index) {
    boolean isUnsigned =
        nodes.get(index) instanceof SchemaNode.PrimitiveNode node
            && node.logicalType() instanceof LogicalType.IntType type
            && !type.isSigned();
    try {
      return switch (isUnsigned ? row.getRawValue(index) : row.getValue(index)) {
        case Integer number when isUnsigned -> Integer.toUnsignedString(number);
        case Long number when isUnsigned -> Long.toUnsignedString(number);
        case PqList list -> list.values();
        case Object value -> value;
      };
    } catch (DateTimeException _) {
      // One patient's cell must not reject the file.
      return "(invalid time)";
    }
  }

  private InvalidRecordsException createError(Exception cause) {
    return new InvalidRecordsException(
        path, "the Parquet file is incomplete, damaged or unsupported: " + cause.getMessage());
  }
}
