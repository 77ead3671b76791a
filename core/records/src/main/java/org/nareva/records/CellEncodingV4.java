package org.nareva.records;

import java.util.List;
import java.util.stream.Collectors;

/** Encoding 4, which extends encoding 3 by R's missing value inside a code list. */
record CellEncodingV4(CellEncodingV3 base) implements CellEncoding {
  @Override
  public String normalizeCategory(String cell) throws InvalidCellException {
    return base.normalizeCategory(cell);
  }

  @Override
  public List<String> splitCodes(String cell) throws InvalidCellException {
    return base.splitCodes(
        CellEncodingV2.CODE_SEPARATORS
            .splitAsStream(CellText.normalizeSpacing(CellText.unwrapText(cell)))
            .map(CellEncodingV2::foldCase)
            .collect(Collectors.joining(" ")));
  }
}
