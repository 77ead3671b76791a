# Validating and encoding a site's records

A site parsed its CSV file in every round. A renamed label column, or one cell `<1`, made each round spend budget on noise alone.
A file with 3.25 million distinct codes passed `doctor`, which only parsed it, and then exhausted the site's heap.

## Where the encoded records live

| Option | Outcome |
| --- | --- |
| The heap | 400,000 rows of 47 columns take 100 MB, twice during a reload. It needs a limit on rows, which release 0.1.0 did not have. Not built. |
| A mapped file | Unmapping must be coordinated with training, or left to the collector. Not built. |
| An unlinked file, read in chunks of 64 KiB | Chosen. It uses `RandomAccessFile`, because the interrupt that cuts training off would close a `FileChannel`. |
| Storing synthetic records too | About 11 GB for 1,400 sites, by calculation. They are still generated, straight into slots from one table that all sites of a process share. |

The heap now follows only the distinct features. Their limit is 1,000,000, and a site's `-Xmx` allows for it. A site with 960,000 features and 30 epochs started
and reloaded within its 1,069 MiB. Accepting any count would need 0.9 to 2.7 GB more at the default dimension, for what is nearly always an identifier column.

One update from 400,000 records at dimension 4,000,000, in ms. Three alternating JVMs each, on a shared 32-core EPYC at a load of 40; ranges are over
all calls after the first. Both sides gave the same `Arrays.hashCode` of the update. The scratch file was in the page cache.

| Records | 0.1.0 | Now | First call now | Encoding, once |
| --- | --- | --- | --- | --- |
| Diabetes 130 repeated, 8 columns | 595 to 1,108 | 35 to 56 | 60 to 110 | 1,908 to 2,444 |
| The same, 47 columns | 1,060 to 1,828 | 130 to 211 | 126 to 173 | 1,573 to 2,311 |
| Synthetic | 189 to 478 | 123 to 245 | 259 to 391 | |

Two wrong guesses, both on synthetic records. A table of the features' hashes was no faster than computing them: 75 to 115 ms against 77 to 104 for generation.
Gathering the weights of 64 records in one loop, to overlap cache misses, gave 172 to 206 ms against 146 to 321, which is within the noise. Neither was kept.

## A file that is still being written

A delay alone cannot tell a finished writer from a stalled or crashed one. A marker file would break existing exports, and `/proc` shows neither another user's writer
nor one on another machine. So the site waits for 3 s without a change, checks the stamp again after reading, and compares the file with its predecessor.
A buffered writer nearly always stops inside a row, and any other shows as lost lines unless it stops in the last tenth. Rejecting a file that lost over 10% of its lines was a mistake: see below.

Release 0.2.0 kept the last valid records after a rejection, because that tells the region nothing. But a hospital that withdrew over 10% of its rows, all of them, or all of one outcome
went on training on those patients. No rejected file shows who is still in it, so the site now declines, and accepts a shorter file. A truncated export then costs some rounds on fewer rows.

## Rows that depend on other rows

A patient-level guarantee would need every row to be read by itself. Three decisions still use the whole file, each in one method, and such a guarantee must replace them:

| Decision | Why it stays |
| --- | --- |
| `CsvSummary.requireUsable` | Without it, recoding the positive label drops every readmission, and the site trains on the rest. |
| `NumberParser.findNotation` | Deciding `1.234` by the separator alone misreads a German tab-separated file by a factor of 1,000. In 0.1.0 the first decisive cell decided; now a large majority does. |
| The feature limit in `EncodedRecords` | It bounds the heap. |

## Codes as text

Comparing numeric codes by value undid what spreadsheets do, but merged `250.1` with `250.10`. Encoding 2 compares text, and a declared code system restores what it safely can.
It still reads `3.0` as `3` below 100, because pandas writes an integer column that way once it has a missing value, and no ICD-9 diagnosis is that short.
Of 30,000 random cells, every one that 0.1.0 accepted (about 23,500) has the same features under encoding 1.

## Encoding 3

Encoding 2 gave wrong scores with no message for `470.0`, `="470"`, `t` and `WAHR`, and read `1.015` as 1015 beside a column of `"0,95"`.

| Question | Options | Chosen |
| --- | --- | --- |
| Ambiguous numbers | A majority for each column fixes the reported file, but one patient's row can still tip it. The row's other numbers alone repeat the reported bug within a row. A key for the decimal separator would belong to each hospital, not the roster. | The field separator and the row must agree, and a single separator is never thousands. The cost: `"1,234"` now needs an export without grouping. A first version also rejected `1.125` in a tab-separated row with no other fraction, which is an ordinary file; now the other rows can only warn or reject. |
| `470.0` against ICD-9's `250.0` | Rejecting the row needs a code system to fix, which a running federation cannot add. | Equal, unless a code system is declared. Two billable ICD-9 codes never differ only in trailing zeros. |
| Released encodings | Their weights were trained on `t` and `470.0` as they are. | The features stay, with a warning. Cells that had no score before are now read under every encoding. |
