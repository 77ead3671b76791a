# `predict` scores a legend

**Found by** a model tester. `Legend,,,` and `sex,sex at birth,,` below a table each get a probability. The records' scores are right. It is open.

**Cause.** A spreadsheet pads them to complete rows, which read as records with missing values. Training skips them for their missing label.

**A failed attempt** marked a known title, and the padded rows without digits that follow it. A second model tester showed that `Notes:,,,`, or a patient named Key, then cost real patients their scores
or rejected the file. That is worse than a score for a legend, so it was undone.

**Test.** `CsvTableLayoutTest.skipsAPaddedLegend` is expected to fail.
