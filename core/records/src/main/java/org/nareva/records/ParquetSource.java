package org.nareva.records;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file. A list becomes its items, separated by spaces. */
final class ParquetSource implements RowSource {
  private static final List<CompressionCodec> SUPPORTED_CODECS =
      List.of(
          CompressionCodec.SNAPPY,
          CompressionCodec.ZSTD,
          CompressionCodec.GZIP,
          CompressionCodec.UNCOMPRESSED);

  /** Has no threads, which would decode several pages of every column ahead of the reader. */
  private static final HardwoodContext CONTEXT = HardwoodContext.create(0);

  private final Path path;
  private final ParquetFileReader file;
  private final List<ParquetField> fields;
  private final BitSet selectedFields = new BitSet();
  private final List<String> names;
  private @Nullable RowReader rows;
  private long rowNumber;

  /** By field: its index in {@code rows}, or -1. */
  private final int[] readerIndices;

  ParquetSource(Path path) throws IOException {
    this.path = path;
    try {
      file = ParquetFileReader.open(InputFile.of(path), CONTEXT);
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
    List<SchemaNode> nodes = file.getFileSchema().getRootNode().children();
    names = nodes.stream().map(SchemaNode::name).toList();
    readerIndices = new int[names.size()];
    selectedFields.set(0, names.size());
    try {
      fields = ParquetField.listFields(nodes, file.getFileMetaData());
    } catch (RuntimeException e) {
      file.close();
      throw createError(e);
    }
  }

  @Override
  public List<String> getNames() {
    return names;
  }

  @Override
  public FieldType getFieldType(int fieldIndex) {
    return fields.get(fieldIndex).type();
  }

  @Override
  public void selectFields(BitSet fieldIndices) {
    selectedFields.and(fieldIndices);
  }

  @Override
  public String describeDialect() {
    return "Parquet";
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    try {
      if (rows == null) {
        rows = openReader();
      }
      if (!rows.hasNext()) {
        return null;
      }
      rows.next();
      List<String> cells = new ArrayList<>(names.size());
      for (int index = 0; index < names.size(); index++) {
        cells.add(readerIndices[index] < 0 ? "" : readCell(rows, index));
      }
      return new Row(++rowNumber, cells);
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

  /** The reader buffers pages of each field that it has, so it gets only the selected ones. */
  private RowReader openReader() throws IOException {
    IntPredicate isNeeded = index -> selectedFields.get(index) && getFieldType(index).isReadable();
    List<String> projected =
        IntStream.range(0, names.size()).filter(isNeeded).mapToObj(names::get).toList();
    // A projection names its fields, and needs at least one.
    boolean hasProjection =
        !projected.isEmpty()
            && projected.stream()
                .allMatch(name -> !name.isEmpty() && Collections.frequency(names, name) == 1);
    Arrays.setAll(
        readerIndices,
        index ->
            !isNeeded.test(index)
                ? -1
                : hasProjection ? projected.indexOf(names.get(index)) : index);
    return file.buildRowReader()
        .projection(
            hasProjection
                ? ColumnProjection.columns(projected.toArray(String[]::new))
                : ColumnProjection.all())
        .build();
  }

  private String readCell(RowReader row, int fieldIndex) {
    ParquetField field = fields.get(fieldIndex);
    int index = readerIndices[fieldIndex];
    if (row.isNull(index)) {
      return "";
    }
    try {
      boolean isRaw = field.isUnsigned() && field.type() != FieldType.LIST;
      return TypedValues.formatValue(
          field.convertValue(isRaw ? row.getRawValue(index) : row.getValue(index)));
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
