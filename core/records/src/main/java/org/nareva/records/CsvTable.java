package org.nareva.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.records.CsvScanner.Row;
import org.nareva.records.SkippedRow.Kind;

/** The data rows of a CSV file, restricted to the columns of a schema. */
final class CsvTable {
  /** Bounds the memory of normalizing one cell, and the features of one record. */
  private static final int MAX_CELL_LENGTH = 1 << 16;

  /**
   * Receives a row's feature columns in the schema's order, its label if any, and the extra
   * columns.
   */
  interface RowVisitor {
    void visitRow(long line, String[] cells) throws IOException;
  }

  private interface RowConsumer {
    void acceptRow(Row row) throws IOException;
  }

  /** Selects whether there is a label, and how the file is divided into rows. */
  enum Mode {
    UNLABELLED,
    LABELLED,
    /** Labelled, and no patient's rows affect another's. */
    BY_PATIENT
  }

  private final Mode mode;
  private final Path file;
  private final CsvHeader header;
  private final List<String> columns;
  private final int[] fieldIndices;
  private final boolean acceptsUnnamedValues;
  private final AnnotationDetector annotations;
  private final RepeatedHeaders repeatedHeaders;
  private final TrailingSeparators trailingSeparators;
  private TrailingSeparators.@Nullable FileEvidence fileEvidence;

  private CsvTable(
      Path file, CsvHeader header, RecordSchema schema, List<String> columns, Mode mode)
      throws InvalidRecordsException {
    this.mode = mode;
    this.file = file;
    this.header = header;
    this.columns = columns;
    fieldIndices = new int[columns.size()];
    List<String> names = header.normalizeNames();
    for (int i = 0; i < fieldIndices.length; i++) {
      String name = CellText.normalizeColumnName(columns.get(i));
      fieldIndices[i] = names.indexOf(name);
      if (fieldIndices[i] != names.lastIndexOf(name)) {
        throw new InvalidRecordsException(
            file, header.row().line(), columns.get(i), "the header has it twice");
      }
    }
    Set<Integer> textFields = findFields(schema.categorical());
    textFields.addAll(findFields(schema.codeLists()));
    Set<Integer> declaredIdFields =
        mode == Mode.UNLABELLED
            ? findFields(columns.subList(schema.listFeatureColumns().size(), columns.size()))
            : new HashSet<>();
    Optional.ofNullable(schema.patientId())
        .map(name -> names.indexOf(CellText.normalizeColumnName(name)))
        .filter(index -> index >= 0)
        .ifPresent(declaredIdFields::add);
    // No shift changes a first id, and the patient unit would pay although every row is invalid.
    acceptsUnnamedValues = mode == Mode.BY_PATIENT && declaredIdFields.contains(0);
    int labelField = names.indexOf(CellText.normalizeColumnName(schema.label()));
    annotations =
        new AnnotationDetector(
            header, textFields, findFields(schema.numeric()), labelField, declaredIdFields);
    var labelParser = new LabelParser(schema);
    Set<Integer> typedFields = new HashSet<>(declaredIdFields);
    typedFields.retainAll(annotations.getIdentifierFields());
    typedFields.addAll(findFields(schema.numeric()));
    repeatedHeaders =
        new RepeatedHeaders(
            header, labelParser, labelField, typedFields, annotations.getIdentifierFields());
    trailingSeparators =
        new TrailingSeparators(
            header,
            labelParser,
            hasLabel() ? labelField : -1,
            findFields(schema.numeric()),
            findFields(columns));
  }

  static CsvTable open(Path file, RecordSchema schema, Mode mode, List<String> extraColumns)
      throws IOException {
    CsvRecords.requireRegularFile(file);
    List<String> columns = new ArrayList<>(schema.listFeatureColumns());
    if (mode != Mode.UNLABELLED) {
      columns.add(schema.label());
    }
    columns.addAll(extraColumns);
    return new CsvTable(file, CsvHeader.find(file, columns), schema, columns, mode);
  }

  boolean hasLabel() {
    return mode != Mode.UNLABELLED;
  }

  char getSeparator() {
    return header.separator();
  }

  /**
   * Passes each row below the header to {@code visitor} or to {@code skippedRows}, except empty
   * ones and repetitions of the header. After a syntax error, parsing resumes at the next line.
   */
  void visitRows(RowVisitor visitor, Consumer<SkippedRow> skippedRows) throws IOException {
    readRows(row -> visitRow(row, visitor, skippedRows), skippedRows);
  }

  private void readRows(RowConsumer rows, Consumer<SkippedRow> skippedRows) throws IOException {
    try (var scanner = new CsvScanner(file, header.separator())) {
      var reader = new CsvRowReader(scanner, header, mode == Mode.BY_PATIENT, skippedRows);
      boolean followsHeader = true;
      // It may be a footer's legend or summary, so only a possible record below it rejects the
      // file.
      Row conflictingHeader = null;
      while (scanner.hasNextLine()) {
        Row row = reader.readRow().orElse(null);
        if (row == null || row.isBlank()) {
          continue;
        }
        List<String> names = repeatedHeaders.parseHeader(row.fields()).orElse(null);
        if (names == null) {
          if (repeatedHeaders
              .parseAppendedHeader(row.fields())
              .filter(this::changesColumns)
              .isPresent()) {
            rejectHeader(row, skippedRows);
          } else if (conflictingHeader != null && mayBeRecord(row)) {
            if (repeatedHeaders.startsWithName(row.fields())) {
              skippedRows.accept(new SkippedRow(row.line(), Kind.INVALID, null, "a legend"));
            } else {
              rejectHeader(conflictingHeader, skippedRows);
            }
          } else {
            rows.acceptRow(row);
          }
        } else if (changesColumns(names)
            // Some exports describe their columns in a second row.
            && (!followsHeader || repeatedHeaders.hasMovedName(names))) {
          if (mode == Mode.BY_PATIENT || hasAllColumns(names)) {
            rejectHeader(row, skippedRows);
          } else {
            conflictingHeader = row;
            skippedRows.accept(new SkippedRow(row.line(), Kind.INVALID, null, "a row of names"));
          }
        } else if (!repeatedHeaders.hasSameNames(names)) {
          skippedRows.accept(new SkippedRow(row.line(), Kind.ANNOTATION, null, "a row of names"));
        } else {
          conflictingHeader = null;
        }
        followsHeader = names != null;
      }
    }
  }

  private boolean changesColumns(List<String> names) {
    return Arrays.stream(fieldIndices).anyMatch(index -> !repeatedHeaders.keepsName(names, index));
  }

  private boolean hasAllColumns(List<String> names) {
    return columns.stream().map(CellText::normalizeColumnName).allMatch(names::contains);
  }

  private void rejectHeader(Row row, Consumer<SkippedRow> skippedRows)
      throws InvalidRecordsException {
    String detail =
        "the header is repeated with other names or in another order; use one header in the whole file";
    if (mode != Mode.BY_PATIENT) {
      throw new InvalidRecordsException(file, row.line(), detail);
    }
    // The sensitivity bound forbids one row to reject or reinterpret other rows.
    skippedRows.accept(new SkippedRow(row.line(), Kind.CONFLICTING_HEADER, null, detail));
  }

  private void visitRow(Row row, RowVisitor visitor, Consumer<SkippedRow> skippedRows)
      throws IOException {
    Optional<SkippedRow> skippedRow = checkRow(row);
    if (skippedRow.isPresent()) {
      skippedRows.accept(skippedRow.get());
      return;
    }
    String[] cells = new String[fieldIndices.length];
    Arrays.setAll(cells, column -> row.fields().get(fieldIndices[column]));
    visitor.visitRow(row.line(), cells);
  }

  /** Returns whether the fields of {@code row} correspond to those of the header. */
  private boolean isAligned(Row row) throws IOException {
    if (!header.hasTrailingSeparator(row)) {
      return header.matchesFieldCount(row.fieldCount());
    }
    if (mode == Mode.BY_PATIENT) {
      // A row name and a missing label give the same text, and the row name would become the id.
      return false;
    }
    if (fileEvidence == null) {
      fileEvidence = collectEvidence();
    }
    return fileEvidence.isAligned();
  }

  private TrailingSeparators.FileEvidence collectEvidence() throws IOException {
    var evidence = trailingSeparators.new FileEvidence();
    readRows(
        row -> {
          if (mayBeRecord(row)) {
            evidence.addRow(row);
          }
        },
        _ -> {});
    return evidence;
  }

  private boolean mayBeRecord(Row row) {
    return !row.isTooLong()
        && !header.isIncomplete(row.fieldCount())
        && checkAnnotation(row).isEmpty();
  }

  private Optional<SkippedRow> checkRow(Row row) throws IOException {
    long line = row.line();
    if (row.isTooLong()) {
      String detail =
          "malformed CSV: %s has more than %d characters"
              .formatted(describeRow(row), CsvScanner.MAX_ROW_LENGTH);
      return Optional.of(new SkippedRow(line, Kind.INVALID, null, detail));
    }
    Optional<SkippedRow> annotation = checkAnnotation(row);
    if (annotation.isPresent()) {
      return annotation;
    }
    if (!isAligned(row)) {
      String detail =
          "%s has %d fields and the header has %d"
              .formatted(describeRow(row), row.fieldCount(), header.row().fields().size());
      Kind kind = header.isIncomplete(row.fieldCount()) ? Kind.INCOMPLETE : Kind.INVALID;
      boolean endsWithSeparator = kind == Kind.INVALID && row.fields().getLast().isBlank();
      String advice =
          "; the header needs a field for each column, including row names or an empty last one";
      return Optional.of(
          new SkippedRow(line, kind, null, endsWithSeparator ? detail + advice : detail));
    }
    if (!acceptsUnnamedValues && header.hasUnnamedValue(row)) {
      String detail =
          "%s has a value in field %d, after the header's last name, so its cells may be shifted; correct the row, or name that column"
              .formatted(describeRow(row), row.countUsedFields());
      return Optional.of(new SkippedRow(line, Kind.INVALID, null, detail));
    }
    for (int column = 0; column < fieldIndices.length; column++) {
      String cell = row.fields().get(fieldIndices[column]);
      boolean isTooLong = cell.length() > MAX_CELL_LENGTH;
      if (isTooLong || cell.indexOf('\uFFFD') >= 0) {
        String detail =
            isTooLong
                ? "the cell has more than " + MAX_CELL_LENGTH + " characters"
                : "the text is not UTF-8; save the file as CSV UTF-8";
        return Optional.of(new SkippedRow(line, Kind.INVALID, columns.get(column), detail));
      }
    }
    return Optional.empty();
  }

  private Optional<SkippedRow> checkAnnotation(Row row) {
    return hasLabel()
        ? annotations.checkRow(row.line(), row.fields())
        : annotations.checkUnlabelledRow(row.line(), row.fields());
  }

  private Set<Integer> findFields(List<String> names) {
    Set<Integer> fields = new HashSet<>();
    names.forEach(name -> fields.add(fieldIndices[columns.indexOf(name)]));
    return fields;
  }

  private static String describeRow(Row row) {
    return row.lastLine() == row.line()
        ? "the row"
        : "the row, whose quotes extend it to line " + row.lastLine() + ",";
  }
}
