# Patient ids with a prefix were taken for captions

**Found by** a model tester. After [the fix for subtotals](subtotal-as-a-patient.md), every row with an id such as `ALL 101`, `Site 3: 101` or `Patient ID: 101` was invalid under the patient unit. Release 0.4.0 read them.

**Cause.** Any id that started with `all`, or had two words before a colon, counted as a caption or a note.

**Fix.** In Java and Python, neither rule applies if only a number follows. The rule still reads one cell.

**Cost.** A note such as `Rows exported: 250` is an id again, as in 0.4.0.

**Test.** The shared case "ids with a prefix" in `patient-cases.json`.
