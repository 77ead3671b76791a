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
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.records.HeaderDetector.Verdict;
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

  /** The declared rules of other columns than those whose invalid cell skips its row anyway. */
  private final List<TypedColumn> filters = new ArrayList<>();

  /** Null if no row can be a header, as in a snapshot. */
  private final @Nullable HeaderDetector headers;

  /** The patient id's field, even if no column selects it; -1 if the header has none. */
  private final int idField;

  private final String idName;

  /** Without one, as for an own trainer, a selected column may record consent too. */
  private final boolean hasSchema;

  /** Below a header that reorders the first one: each name's field. Otherwise null. */
  private @Nullable List<Integer> fieldOrder;

  private RecordTable(
      RecordsInput input,
      RowSource source,
      Declaration declaration,
      @Nullable RecordSchema schema,
      List<Column> selected,
      ReadMode mode)
      throws InvalidRecordsException {
    inputName = input.getName();
    this.source = source;
    this.mode = mode;
    names = source.getNames().stream().map(CellText::normalizeColumnName).toList();
    numbers = new NumberColumns(source, declaration, getEncoding(schema));
    var context =
        new TypedColumn.Context(
            source,
            numbers,
            mode,
            declaration.equals(Declaration.SNAPSHOT),
            input instanceof StoredExport export && mode == ReadMode.UNATTENDED
                ? export.layout().acceptedNumbers()
                : List.of(),
            input instanceof StoredExport export && export.layout().isJudged());
    ids = new PatientIds(declaration);
    String id =
        schema != null
            ? schema.patientId()
            : selected.stream()
                .filter(column -> column.type() == ColumnType.PATIENT_ID)
                .map(Column::name)
                .findFirst()
                .orElse(null);
    hasSchema = schema != null;
    idName = id == null ? "" : id;
    idField = findField(id);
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
      columns.add(createColumn(column, declaration, schema, context));
    }
    addFilters(declaration, input instanceof StoredExport export ? export.firstSchema() : schema);
    if (source.isTyped() || context.isSnapshot()) {
      headers = null;
    } else if (input instanceof StoredExport export && mode == ReadMode.UNATTENDED) {
      headers = createSharedDetector(export);
    } else {
      headers = new HeaderDetector(names, columns, idField, ids, schema);
    }
  }

  private TypedColumn createColumn(
      Column column,
      Declaration declaration,
      @Nullable RecordSchema schema,
      TypedColumn.Context context)
      throws InvalidRecordsException {
    String name = CellText.normalizeColumnName(column.name());
    CodeSystem system = schema == null ? null : schema.findCodeSystem(name).orElse(null);
    try {
      if (names.indexOf(name) != names.lastIndexOf(name)) {
        throw new InvalidCellException("the header has it twice");
      }
      return new TypedColumn(
          column,
          names.indexOf(name),
          declaration.getRules(name),
          CellEncoding.create(getEncoding(schema), system),
          context);
    } catch (InvalidCellException e) {
      throw new InvalidRecordsException(
          inputName, "column \"%s\": %s".formatted(column.name(), e.getMessage()));
    }
  }

  /** Returns a column that only tests cells: any doubtful one is invalid, and none is counted. */
  private TypedColumn createCheck(
      Column column, Declaration declaration, @Nullable RecordSchema schema)
      throws InvalidRecordsException {
    var parser = new NumberColumns(source, declaration, getEncoding(schema));
    return createColumn(
        column,
        declaration,
        schema,
        new TypedColumn.Context(
            source,
            parser,
            ReadMode.ATTENDED,
            /* isSnapshot= */ false,
            List.of(),
            /* isJudged= */ false));
  }

  private static int getEncoding(@Nullable RecordSchema schema) {
    return schema == null ? RecordSchema.LATEST_ENCODING : schema.encoding();
  }

  private int findField(@Nullable String name) {
    return name == null ? -1 : names.indexOf(CellText.normalizeColumnName(name));
  }

  /** A declared rule, such as one for consent, excludes a row whichever columns are selected. */
  private void addFilters(Declaration declaration, @Nullable RecordSchema schema)
      throws InvalidRecordsException {
    List<Column> features =
        schema == null ? List.of() : CsvRecords.listColumns(schema, /* hasLabel= */ false);
    for (String name : new TreeSet<>(declaration.columns().keySet())) {
      Declaration.ColumnRules rules = declaration.getRules(name);
      int field = findField(name);
      if (field >= 0
          && rules.excludesRows()
          && columns.stream().noneMatch(each -> each.fieldIndex == field && each.enforcesRules())) {
        Column column =
            features.stream()
                .filter(each -> findField(each.name()) == field)
                .findFirst()
                .orElse(new Column(name, rules.resolveType()));
        TypedColumn filter = createCheck(column, declaration, schema);
        if (rules.type() == null && !features.contains(column)) {
          filter.allowCodeLists();
        }
        filters.add(filter);
      }
    }
  }

  /** Returns a detector that ignores the selected columns, so that all tasks read the same rows. */
  private HeaderDetector createSharedDetector(StoredExport export) throws InvalidRecordsException {
    RecordSchema schema = export.firstSchema();
    List<TypedColumn> checks = new ArrayList<>();
    if (schema != null) {
      for (Column column : CsvRecords.listColumns(schema, /* hasLabel= */ true)) {
        if (findField(column.name()) >= 0) {
          checks.add(createCheck(column, export.declaration(), schema));
        }
      }
    }
    return new HeaderDetector(names, checks, findField(export.layout().patientId()), ids, schema);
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
      return new RecordTable(input, source, declaration, schema, columns, mode);
    } catch (IOException | RuntimeException e) {
      source.close();
      throw e;
    }
  }

  /** {@code columns} identify the header of a CSV file that no import has stored. */
  static RowSource openSource(
      RecordsInput input, Declaration declaration, List<String> columns, ReadMode mode)
      throws IOException {
    boolean isStrict = mode == ReadMode.ATTENDED || declaration.equals(Declaration.SNAPSHOT);
    return switch (input) {
      case RecordsInput.Query query -> new JdbcSource(query);
      case RecordsInput.File(Path path) ->
          openFile(
              path,
              path,
              lines -> new CsvSource(input.getName(), lines, declaration, columns, isStrict, null));
      case StoredExport export -> {
        StoredExport.Layout layout = export.layout();
        if (layout.problem() != null) {
          throw new InvalidRecordsException(
              export.getName(), "its import found no table: " + layout.problem());
        }
        yield layout.isSpooled()
            ? new SpooledSource(export.getDataPath())
            : openFile(
                export.getDataPath(),
                Path.of(export.getName()),
                lines ->
                    new CsvSource(
                        export.getName(),
                        lines,
                        declaration,
                        List.of(),
                        isStrict || layout.isJudged(),
                        layout.dialect()));
      }
    };
  }

  private interface CsvOpener {
    CsvSource openSource(LineReader lines) throws IOException;
  }

  /** Messages name {@code original}. */
  private static RowSource openFile(Path path, Path original, CsvOpener opener) throws IOException {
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
          new LineReader(magic.startsWith("\u001f\u008b") ? new GzipInput(original, input) : input);
      return opener.openSource(lines);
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
    filters.forEach(column -> fieldIndices.set(column.fieldIndex));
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
      } else if (headers == null || !handleHeader(row, headers, skippedRows)) {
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
    Kind kind = Kind.INVALID;
    numbers.startRow();
    try {
      if (idField >= 0 && !HeaderDetector.isMissing(row.fields().get(idField))) {
        ids.requirePattern(row.fields().get(idField));
      }
      for (TypedColumn filter : filters) {
        name = filter.name;
        kind = Kind.EXCLUDED;
        var _ = filter.readCell(row);
      }
      for (int index = 0; index < cells.length; index++) {
        name = columns.get(index).name;
        kind = !hasSchema && columns.get(index).hasDeclaredValues() ? Kind.EXCLUDED : Kind.INVALID;
        cells[index] = columns.get(index).readCell(row);
        if (numbers.isRowAmbiguous() && numbers.doesRowContradictNotation()) {
          throw new InvalidCellException(NumberColumns.AMBIGUITY_ERROR);
        }
      }
    } catch (InvalidCellException e) {
      List<String> rawCells =
          columns.stream().map(column -> row.fields().get(column.fieldIndex)).toList();
      skippedRows.accept(e.createSkippedRow(row.line(), kind, name).withCells(rawCells));
      return;
    }
    visitor.visitRow(row.line(), cells, row.fields());
  }

  /**
   * Returns whether {@code row} may be a header. Only a permutation of the names affects later
   * rows.
   */
  private boolean handleHeader(Row row, HeaderDetector detector, Consumer<SkippedRow> skippedRows)
      throws InvalidRecordsException {
    Verdict verdict = detector.classifyRow(row);
    if (verdict == Verdict.RECORD) {
      return false;
    }
    if (verdict == Verdict.SAME_NAMES) {
      fieldOrder = detector.findFieldOrder(row);
      if (fieldOrder == null || mode == ReadMode.UNATTENDED) {
        return true;
      }
    }
    rejectRow(new SkippedRow(row.line(), Kind.SECOND_HEADER, null, SECOND_HEADER), skippedRows);
    return true;
  }
}
