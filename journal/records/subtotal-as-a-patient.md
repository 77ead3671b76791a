# A subtotal row became a second patient

**Found by** a model tester. A spreadsheet's subtotal `1001 Total,7` repeated patient 1001's data under another id. With Python's `read_patients`, that patient moved the published total by 2.0 sensitivities.
`Total patients` and `Exported by: J. Smith` became patients too.

**Cause.** Python knew only bare captions. Java knew longer ones, but only in a row without categories, so a pivot table's subtotal passed there as well.

**Fix.** In both languages, an id that starts or ends with a word for totals, or is a note with a colon, is invalid. The rule reads one cell, so the proof is unchanged.
`Sum`, `Min` and `Max` count only after a digit, since they are also names. Porting `AnnotationDetector` was rejected: it needs the columns' types, which `read_patients` lacks.

`predict` also scored the subtotals `1 Average` and `Grand Count`. It now lists them without a probability (`CsvTableLayoutTest.scoresOrListsEachPossibleRecord`).

**Cost and limits.** A real id of that form is omitted, with a message. A caption in another language, or a row of units with a word in the id column, is still a patient in Python.

**Tests.** The shared cases "captions as ids" and "second header after a byte order mark" in `patient-cases.json`.
