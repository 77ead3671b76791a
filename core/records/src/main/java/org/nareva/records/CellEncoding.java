package org.nareva.records;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The canonical spellings of one column's categories or codes, so that every site hashes one value
 * to one feature. Saved models depend on an implementation, so a changed rule needs a new {@link
 * RecordSchema#encoding}.
 */
sealed interface CellEncoding
    permits CellEncodingV1, CellEncodingV2, CellEncodingV3, CellEncodingV4, CellEncodingV5 {
  /** {@code system} is null if the column declares none. */
  static CellEncoding create(int encoding, @Nullable CodeSystem system) {
    return switch (encoding) {
      case 1 -> new CellEncodingV1();
      case 2 -> new CellEncodingV2(system);
      case 3 -> new CellEncodingV3(new CellEncodingV2(system));
      case 4 -> new CellEncodingV4(new CellEncodingV3(new CellEncodingV2(system)));
      default -> new CellEncodingV5(create(4, system), system);
    };
  }

  /** Returns the empty string for a missing value. */
  String normalizeCategory(String cell) throws InvalidCellException;

  /** Returns the codes of a list, possibly with repetitions. */
  List<String> splitCodes(String cell) throws InvalidCellException;
}
