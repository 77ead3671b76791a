# One patient's cells hid other patients' rows

**Found by** a model tester, in two [fixes of unattended imports](unattended-misreadings.md), before their release. Both broke the patient unit's sensitivity.

| The fix | The wrong guess | Other patients left, of 3,000 |
| --- | --- | --- |
| Join lines, if the command saw a separator inside a cell | An exporter that encloses cells also escapes quotes. A hand-written one does not, so `"feels fine` and `wound of 2"` enclosed all rows between them. | 200 |
| Skip the rows below a header with other names | A line without a valid id is no patient's row. `TEMP,2026-01-06,ward1,pending,pending` is one. | 100 |

**Fix.** Both are undone, and `multiline_cells` needs the command again, since a declaration proves no escaping either. A stricter test of the line would only move the boundary. Declining would show one patient's cell to the region.

**Cost.** The two misreadings are known issues again. A line that permutes the header's names still reorders the rows below it, as in 0.5.0: every field of it, the id too, is a column name.

**Test.** `UnattendedImportTest.cellsOfOnePatientChangeNoRowOfAnother` runs the command and then renames, with three exporters. The earlier property test read a bare file, and so never had a command's evidence.
