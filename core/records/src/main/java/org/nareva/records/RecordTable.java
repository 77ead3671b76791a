package org.nareva.records;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RowSource.Row;
import org.nareva.records.SkippedRow.Kind;

/**
 * The one reader of records: a pass over the typed rows of an export or a snapshot. Each row's
 * result depends on that row, its header and the declaration only. This is step 1 of
 * docs/design/patient-unit-proof.md.
 */
final class RecordTable implements Closeable {
  private static final String SECOND_HEADER =
      "the row is a second header with other names or another order; use one header in the whole"
          + " file";

  /**
   * A column that the header must have.
   *
   * @param isLenient whether an invalid cell is a missing value, instead of an invalid row
   */
  record Column(String name, ColumnType type, boolean isLenient) {
    Column(String name, ColumnType type) {
      this(name, type, /* isLenient= */ false);
    }
  }

  interface RowVisitor {
    /** {@code cells} are in the order of the columns, and {@code fields} in that of the header. */
    void visitRow(long line, String[] cells, List<String> fields) throws IOException;
  }

  private final String inputName;
  private final RowSource source;
  private final ReadMode mode;
  private final List<String> names;
  private final List<TypedColumn> columns = new ArrayList<>();
  private final NumberColumns numbers;
  private final PatientIds ids;
  private final @Nullable LabelParser labels;

  /** The patient id's field, even if no column selects it; -1 if the header has none. */
  private final int idField;

  private final String idName;

  /** Below a header that reorders the first one: each name's field. Otherwise null. */
  private @Nullable List<Integer> fieldOrder;

  private RecordTable(
      String inputName,
      RowSource source,
      Declaration declaration,
      @Nullable RecordSchema schema,
      List<Column> selected,
      ReadMode mode)
      throws InvalidRecordsException {
    this.inputName = inputName;
    this.source = source;
    this.mode = mode;
    names = source.getNames().stream().map(CellText::normalizeColumnName).toList();
    int encoding = schema == null ? RecordSchema.LATEST_ENCODING : schema.encoding();
    numbers = new NumberColumns(source, declaration, encoding);
    var context =
        new TypedColumn.Context(source, numbers, mode, declaration.equals(Declaration.SNAPSHOT));
    ids = new PatientIds(declaration);
    labels = schema == null ? null : new LabelParser(schema);
    String id =
        schema != null
            ? schema.patientId()
            : selected.stream()
                .filter(column -> column.type() == ColumnType.PATIENT_ID)
                .map(Column::name)
                .findFirst()
                .orElse(null);
    idName = id == null ? "" : id;
    idField = id == null ? -1 : names.indexOf(CellText.normalizeColumnName(id));
    List<String> expected = new ArrayList<>(selected.stream().map(Column::name).toList());
    // Records to be scored may lack the label and the id. Any other declared name is a typo.
    expected.addAll(
        RowSource.listMissingColumns(
            List.of(idName, schema == null ? "" : schema.label()),
            List.copyOf(declaration.columns().keySet())));
    List<String> missing = RowSource.listMissingColumns(source.getNames(), expected);
    if (!missing.isEmpty()) {
      throw new InvalidRecordsException(inputName, "the header lacks the columns " + missing);
    }
    for (Column column : selected) {
      String name = CellText.normalizeColumnName(column.name());
      CodeSystem system = schema == null ? null : schema.findCodeSystem(name).orElse(null);
      try {
        if (names.indexOf(name) != names.lastIndexOf(name)) {
          throw new InvalidCellException("the header has it twice");
        }
        columns.add(
            new TypedColumn(
                column,
                names.indexOf(name),
                declaration.getRules(name),
                CellEncoding.create(encoding, system),
                context));
      } catch (InvalidCellException e) {
        throw new InvalidRecordsException(
            inputName, "column \"%s\": %s".formatted(column.name(), e.getMessage()));
      }
    }
  }

  /** Reads the header. Without a {@code schema}, only {@code columns} can name a patient id. */
  static RecordTable open(
      RecordsInput input,
      Declaration declaration,
      @Nullable RecordSchema schema,
      List<Column> columns,
      ReadMode mode)
      throws IOException {
    if (input instanceof RecordsInput.File(Path path) && Snapshot.isTable(path)) {
      var table = new RecordsInput.File(path.resolve(Snapshot.TABLE_NAME));
      return open(table, Declaration.SNAPSHOT, schema, columns, mode);
    }
    RowSource source =
        openSource(input, declaration, columns.stream().map(Column::name).toList(), mode);
    try {
      return new RecordTable(input.getName(), source, declaration, schema, columns, mode);
    } catch (IOException | RuntimeException e) {
      source.close();
      throw e;
    }
  }

  static RowSource openSource(
      RecordsInput input, Declaration declaration, List<String> columns, ReadMode mode)
      throws IOException {
    return switch (input) {
      case RecordsInput.Query query -> new JdbcSource(query);
      case RecordsInput.File(Path path) -> openFile(path, declaration, columns, mode);
    };
  }

  private static RowSource openFile(
      Path path, Declaration declaration, List<String> columns, ReadMode mode) throws IOException {
    if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
      throw new InvalidRecordsException(
          path, "expected a regular file, not a directory or a pipe; save the records to a file");
    }
    InputStream input = new BufferedInputStream(Files.newInputStream(path));
    try {
      input.mark(5);
      String magic = new String(input.readNBytes(5), StandardCharsets.ISO_8859_1);
      input.reset();
      // The first page header of a Parquet file starts with this byte, and no column name has it.
      if (magic.equals("PAR1\u0015")) {
        input.close();
        return new ParquetSource(path);
      }
      var lines =
          new LineReader(magic.startsWith("\u001f\u008b") ? new GzipInput(path, input) : input);
      return new CsvSource(path.toString(), lines, declaration, columns, mode == ReadMode.ATTENDED);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  List<String> getNames() {
    return source.getNames();
  }

  int getFieldIndex(int column) {
    return columns.get(column).fieldIndex;
  }

  /** Lets the source leave the fields empty that no column selects. Precedes the first row. */
  void skipUnusedFields() {
    var fieldIndices = new BitSet();
    columns.forEach(column -> fieldIndices.set(column.fieldIndex));
    if (idField >= 0) {
      fieldIndices.set(idField);
    }
    source.selectFields(fieldIndices);
  }

  FieldType getFieldType(int fieldIndex) {
    return source.getFieldType(fieldIndex);
  }

  String describeDialect() {
    return source.describeDialect() + (source.isTyped() ? "" : ", " + numbers.describeNotation());
  }

  /**
   * Passes each row to {@code visitor} or to {@code skippedRows}, except empty ones and exact
   * repetitions of the header. {@code summary} receives the problems that concern several rows.
   */
  void visitRows(RowVisitor visitor, Consumer<SkippedRow> skippedRows, CsvSummary summary)
      throws IOException {
    long ambiguousLine = 0;
    for (Row row = source.readRow(); row != null; row = source.readRow()) {
      if (row.error() != null) {
        rejectRow(new SkippedRow(row.line(), Kind.MALFORMED, null, row.error()), skippedRows);
      } else if (source.isTyped() || hasNumber(row) || !handleHeader(row, skippedRows)) {
        if (row.hasOpenQuote()) {
          summary.addAlert("line " + row.line() + ": " + CsvSource.OPEN_QUOTE);
        }
        visitRow(fieldOrder == null ? row : row.reorderFields(fieldOrder), visitor, skippedRows);
        if (ambiguousLine == 0
            && numbers.isRowAmbiguous()
            && !numbers.doesRowContradictNotation()) {
          ambiguousLine = row.line();
        }
      }
    }
    if (ambiguousLine > 0 && numbers.doesTableContradictNotation()) {
      summary.addError("line " + ambiguousLine + ": " + NumberColumns.AMBIGUITY_ERROR);
    }
    TypedColumn.reportProblems(columns, mode, summary);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private void rejectRow(SkippedRow row, Consumer<SkippedRow> skippedRows)
      throws InvalidRecordsException {
    if (mode == ReadMode.ATTENDED) {
      throw new InvalidRecordsException(inputName, row.toString());
    }
    skippedRows.accept(row);
  }

  private void visitRow(Row row, RowVisitor visitor, Consumer<SkippedRow> skippedRows)
      throws IOException {
    String[] cells = new String[columns.size()];
    String name = idName;
    numbers.startRow();
    try {
      if (idField >= 0 && !isMissing(row.fields().get(idField))) {
        ids.requirePattern(row.fields().get(idField));
      }
      for (int index = 0; index < cells.length; index++) {
        name = columns.get(index).name;
        cells[index] = columns.get(index).readCell(row);
        if (numbers.isRowAmbiguous() && numbers.doesRowContradictNotation()) {
          throw new InvalidCellException(NumberColumns.AMBIGUITY_ERROR);
        }
      }
    } catch (InvalidCellException e) {
      List<String> rawCells =
          columns.stream().map(column -> row.fields().get(column.fieldIndex)).toList();
      skippedRows.accept(e.createSkippedRow(row.line(), Kind.INVALID, name).withCells(rawCells));
      return;
    }
    visitor.visitRow(row.line(), cells, row.fields());
  }

  private static boolean isMissing(String cell) {
    return CellEncodingV2.isMissing(CellEncodingV2.foldCase(cell.strip()));
  }

  private static boolean hasNumber(Row row) {
    for (String field : row.fields()) {
      if (NumberColumns.countPlainDecimals(field) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a row without a number is a header: two of its cells are the first header's
   * names, or cannot be values of their columns. Rows below another header would be misread.
   */
  private boolean handleHeader(Row row, Consumer<SkippedRow> skippedRows)
      throws InvalidRecordsException {
    // A concatenated file's byte order mark precedes the quote of its first name.
    List<String> cells =
        row.fields().stream()
            .map(field -> CellText.normalizeColumnName(field.replace("\"", "")))
            .toList();
    if (cells.equals(names)) {
      fieldOrder = null;
      return true;
    }
    // Its id field holds a column name, so this is no patient's row and may affect the next ones.
    if (mode == ReadMode.UNATTENDED
        && Set.copyOf(cells).size() == names.size()
        && Set.copyOf(names).containsAll(cells)) {
      fieldOrder = names.stream().map(cells::indexOf).toList();
      return true;
    }
    long nameCount = 0;
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (!cell.isEmpty() && (names.contains(cell) || isWordInTypedField(row, index))) {
        nameCount++;
      }
    }
    if (nameCount < 2
        || columns.stream().anyMatch(column -> cells.get(column.fieldIndex).isEmpty())) {
      return false;
    }
    rejectRow(new SkippedRow(row.line(), Kind.SECOND_HEADER, null, SECOND_HEADER), skippedRows);
    return true;
  }

  private boolean isWordInTypedField(Row row, int fieldIndex) {
    String field = row.fields().get(fieldIndex);
    try {
      if (fieldIndex == idField) {
        ids.requirePattern(field);
      }
      for (TypedColumn column : columns) {
        if (column.fieldIndex == fieldIndex
            && column.type == ColumnType.NUMBER
            && Character.isLetter(field.strip().charAt(0))) {
          column.normalizeCell(field);
        } else if (column.fieldIndex == fieldIndex
            && column.type == ColumnType.LABEL
            && labels != null) {
          labels.parseLabel(field);
        }
      }
      return false;
    } catch (InvalidCellException _) {
      return !isMissing(field);
    }
  }
}
