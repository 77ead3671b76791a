package org.nareva.model;

import java.util.List;

/**
 * The canonical spellings of one column's categories or codes, so that every site hashes one value
 * to one feature. Saved models depend on an implementation, so a changed rule needs a new {@link
 * RecordSchema#encoding}.
 */
sealed interface CellEncoding permits CellEncodingV1, CellEncodingV2 {
  static CellEncoding createForColumn(RecordSchema schema, String column) {
    return schema.encoding() == RecordSchema.FIRST_ENCODING
        ? new CellEncodingV1()
        : new CellEncodingV2(schema.findCodeSystem(column).orElse(null));
  }

  /** Returns the empty string for a missing value. */
  String normalizeCategory(String cell) throws InvalidCellException;

  /** Returns the codes of a list, possibly with repetitions. */
  List<String> splitCodes(String cell) throws InvalidCellException;
}
