# A new user's trial

A model that had written none of the code followed the README and `docs/`, and read source only after a step had gone wrong. No person took part.
It used commit 2386416. After the fixes it repeated the enrolment, training, scoring and audit on f597670.

## What it did

1. Cloned from a local git URL, built with `bin/nareva --help` (23 s), ran `bin/release` (45 s), and unpacked the archive outside the checkout.
   Every later command ran from the archive, through a symbolic link, with a JDK 17 first on `PATH`.
2. Trained the PyTorch example in the bubblewrap sandbox, cut to 2 regions of 8 sites because the machine was busy.
3. Enrolled `st-mary` while rounds ran. It was in versions 3 to 6, and no other node restarted. Held-out AUC by version was 0.626, 0.652,
   0.652, 0.656, 0.663, 0.665 and 0.655: 17 sites get more noise than the example's 48.
4. Read the ledger and the privacy report, and looked at the dashboard in Chromium.
5. Audited across the roster change: with roster 1 at a national replica, with roster 2 at a regional one, and again from a saved state.
   The audit and the new site's ledger gave the same spend.
6. Trained the diabetes example with 16 sites for 3 rounds, at 4,000,000 weights, and ran `model get`, `predict`, `evaluate` and `finetune`.

It did not try the systemd units, a proxy, separate machines or the demo.

## Stumbles

| Step | What happened | Fix |
| --- | --- | --- |
| `cat records.csv \| nareva model predict ... /dev/stdin` | **A wrong result.** Line 2 got 0.283 instead of 0.244, with no error: the header search had consumed the first rows. | Records must be a regular file. |
| `doctor` on a site with a trainer | **It always failed**, with `jdk/incubator/vector/Vector`. The launcher did not give it that module. No test saw it, because a test's JVM has the module. | The launcher adds it. `LauncherTest` runs the real script, and fails without the fix. |
| `enrol install` in the PyTorch federation | It blamed a missing `[records]` table, but `[trainer]` was missing. The guide said so only below the last step. | The message names `[trainer]`, and the guide has a numbered step. |
| `up` | It went silent after the last round. | It prints that training has finished, also when a later roster changes `max_rounds`. |
| `audit --url` | The URL that `up` prints gave `NOT_FOUND`, and `HOST:PORT` quoted a Java exception. | The first is accepted, and the second names the expected form. |
| `audit` of a second federation | "Name another file" did not say how. | The message names `--state`. |
| `model predict` in the PyTorch federation | It said only that `[records]` was missing. | It says that it scores only the built-in model. |
| `node.toml` without records | It asked for `records.synthetic_seed`. | It asks for `records.csv`. |
| `model evaluate` after 3 rounds | AUC was 0.640, but the largest bin predicted 0.26 and observed 0.09. | `model.md` explains it. Fine-tuning on 1,529 records cut the log loss from 0.432 to 0.349. |
| The archive | The manual wrote `nareva` without putting it on `PATH`, and 4 links pointed to files that were left out. | Both added. |
| Wording | "Included in versions 3"; "invalid safetensors file" twice in one line; the program is `bwrap`, not `bubblewrap`. | Corrected. |

Three remain. The JVM warns about its incubator module, which `commands.md` now mentions. For a supplied model, the dashboard's AUC panel asks for a
`[validation]` table that would not help. `doctor` and `up` can print a log line among their results.

## Files as people save them

Each file was rewritten in one way at a time: other separators, encodings, line ends, title rows and so on.

| File and command | Variants | Expected result | Refused, naming the cause | Other |
| --- | --- | --- | --- | --- |
| CSV, `model evaluate` | 41 | 28 | 10 | 3 made a number missing, which rightly changes the result. |
| Federation file, `init` | 29 | 19 | 9 | 1 changed the case of a region's id, and so of its directories. |
| `policy.toml`, `privacy report` | 25 | 18 | 7 | |
| `node.toml`, `privacy report` | 24 | 19 | 4 | 1 was refused with the wrong key, as above. |

## Timings

CPU seconds, user plus system, from GNU `time`. The two archives ran alternately, three times each. The machine was a 32-core AMD EPYC at a load
average of 100 to 125, with files on ext4 in the page cache. The model commands used `--model` with 4,000,000 weights. The large file is the
diabetes sites' records, repeated to 400,000 rows of 50 columns (75 MB). The long ledger was made by copying one entry with rising rounds and totals.

| Command | Input | Before | After |
| --- | --- | --- | --- |
| `model finetune` | 200 rows | 5.4 to 5.6 | 4.8 to 5.0 |
| | 400,000 rows | 45.7 to 57.4 | 8.3 to 11.0 |
| `model evaluate` | 200 rows | 3.6 to 4.3 | 3.8 to 4.1 |
| | 400,000 rows | 8.0 to 8.7 | 6.5 to 6.9 |
| `model predict` | 200 rows | 3.7 to 4.4 | 3.9 to 4.5 |
| | 400,000 rows | 6.0 to 6.4 | 5.9 to 6.3 |
| `ledger` | 3 releases | 4.3 to 4.8 | 2.4 to 2.8 |
| `ledger --csv` | 2,160 releases | 5.4 to 5.5 | 2.5 to 2.8 |
| `privacy report` | 17 sites | 4.0 to 4.6 | 2.3 to 2.6 |
| | 1,401 sites | 3.7 to 4.1 | 2.3 |
| `doctor` | 400,000 rows, 1,401 sites | 10.7 to 11.2 | 7.0 to 7.8 |

Single runs before the fixes, with 16 or 17 sites: `init` 11.2, `enrol request` 4.2, `roster sign` 4.4, `roster publish` 7.0, `status` 6.7,
`model get` 8.1, and `audit` of 4 versions 14.0. After them, with 1,400 sites: `init` 9.9, `roster sign` 2.8 and `enrol install` 2.8.
[audit.md](../../docs/reference/audit.md#cost) has the audit at scale.

- **The worst gap was `finetune`**, which parsed the file again in each of up to 50 passes. It now keeps the encoded records, for about 20 MiB more
  peak memory, and writes a byte-identical model. Sites still stream their records, because they make one pass by default and have a small heap.
- Normalizing the label of every row was most of the difference between `evaluate` and `predict`. Labels now share the cache of cells.
- The rest is mostly JVM start-up. Short commands now use only the C1 compiler; by itself, that took `ledger` from 4.8 to 2.4.
  The model commands keep C2: without it, `predict` on the large file used less CPU (5.4 against 6.7) but took longer (5.2 s against 4.3 s; one run each).
- A mistake on the way: `doctor`'s new options omitted `-Xms48m`, and its peak memory rose from 190 to 670 MiB. With that option it is 123 MiB.
- A class-data archive was not tried. It needs a writable file for each JDK, and the release writes nothing to its own directory.
