# Quoted code lists made a valid row look like several

A model tester found this regression of the [fix for stray quotes](k19-scores-of-other-rows.md). In a valid file with a two-line note between two lists such as `"I10,E11.9,J44.1"`,
the patients with the most codes were skipped, or the file was rejected. Release 0.3.0 scored them.

The check for separate rows counted the commas inside those lists, so both lines seemed to have the header's field count. Java and Python now count a cell that is quoted within
one line as one field. Trusting every row that has such a cell was rejected: an export can quote its lists and still leave stray quotes in its notes.

The case "line break between quoted lists" in `patient-cases.json` shows it in both languages.
