# Patient ids with a prefix were taken for captions

**Found by** a model tester. After [the fix for subtotals](subtotal-as-a-patient.md), every row with an id such as `ALL 101`, `Site 3: 101` or `Patient ID: 101` was invalid under the patient unit. Release 0.4.0 read them.

**Cause.** Any id that started with `all`, or had two words before a colon, counted as a caption or a note.

**Fix.** In Java and Python, neither rule applies if only a number follows. The rule still reads one cell.

**Cost.** A note such as `Rows exported: 250` is an id again, as in 0.4.0.

**Test.** The shared case "ids with a prefix" in `patient-cases.json`.

## That fix was wrong in both directions

A model tester showed both on running federations. A site with ids such as `Site 3: 101A` paid on no records. The subtotal `Patient total: 2001` was a second patient, who moved the total by up to 1.95 sensitivities.

**Cause.** The text after the colon decided, but it is a patient's id in both.

**Fix.** The words before the colon decide. They must end with a word for totals, as in `Patient total:` or `Sum for:`, or with that of a note, as in `Exported by:` or `Report date:`. After `ALL`, any one word with a digit is an id.

**Cost.** A note with other words is an id, as in 0.4.0. The built-in trainer still needs a valid label in its row.

**Tests.** The shared cases "ids with a prefix, letters and hyphens" and "caption before a colon and an id".

## The words before the colon

A third model tester found that `Patient total (3 stays): AB-1000` and `Patient avg: AB-1000` were second patients, and that every id such as `MIN:1001` was invalid. An id with U+2028 took quadratic time in Java.

**Fix.** Before a colon and a space, a word for totals counts anywhere. `min` and `max` are names too, so they must be the last word, or precede `for`, `of`, `by` or `per`. Without the space they are prefixes. `SUM:1001` stays a row of totals, as before. Both patterns now match line separators.

**What remains.** No list of words is complete. A subtotal with a valid label, whose caption has no listed word, has the bytes of another patient's row.

**Tests.** The shared cases "ids whose prefix is a short word for totals" and "word for totals anywhere before a colon".

## Captions without a colon and a space

A fourth model tester found that `Sum for:1001`, `1001 (Total)` and Excel's `1000A Max` were second patients. Python also still omitted `MIN:1001` in a row without another letter, by its separate rule for rows of totals.

**Fix.** Both languages know those captions, and Python's rule exempts a short prefix before one word with a digit. The remainder is now a known issue.

**Tests.** The shared cases "subtotals without a colon and a space" and "prefixed ids in rows without another letter". `test_subtotal_with_an_unknown_caption_is_no_patient` is expected to fail.

A fifth model tester showed that this dropped `1001_Li Min` and `H2 Total Care 1001`, and that Python read the footer `All:200`. Now only letters may follow an id's last digit, only a parenthesis may follow `Total`, and `all` and `avg` are prefixes only in a row without an empty cell.
