# Review of the patient unit's later parts, and a trial of the guides

The private evaluation and the Python clipping were written after the proof's review, and nobody had followed the readers' guides. A model that had seen
none of the code did both at `52b6562c`. This is no outside review.

## The evaluation's coordinates: no fault

With `k` subgroup columns, a record is in at most `1 + k` groups, and adds `(1, p, e^2) / (4 sqrt(1 + k))` to each. The bound does not rest on that scale:
`commitPatient` clips the patient's whole vector to 1, and a NaN logit makes it zero. The side depends on the normalized id alone. So the sensitivity stays `B`,
and the cost `B^2 / (2 h sigma^2)`.

The manual said that clipping starts above 4 records in a bin. `n` equal records have a norm of up to `n sqrt(1 + p^2 + e^4) / 4`, so it can start at 3.

## The Python trainer: three faults

Clipping and summation were right. `0.99 + 2 (2^-8 + 0.00146 + 2^-14) = 1.00085` is within the `1 + 1/1024` that `B` allows. The code's comment counts only
the first error term. The faults were in what reached the clipping.

| Fault | One patient's effect, in clip norms | Fix |
| --- | --- | --- |
| The example's reader took `7`, `007`, ` 7 ` and `7.0` as four patients, and each spelling of a missing id as another | 3.96 and 4.95 in the new test; now 0.99 | `nareva.read_patients` |
| `eval()` does not stop a forward pass from modifying the module. `Embedding(max_norm=0.5)` with a tied output carried one patient's lookup into 1,000 later gradients. | 349 with PyTorch; now 0.77 | Each patient starts from the same `state_dict()` |
| The proof's limit of 2^20 patients was not enforced | Not measured | An error |

Reloading the state raised the example's CPU time for 1,194 patients from 0.24-0.27 s to 0.32-0.33 s (3 runs each, not alternated, on a loaded machine).
The committed test of it uses a mock module, because CI has no PyTorch. State outside `state_dict()` remains the trainer's duty.

## The trial

`bin/nareva demo` passed, with an AUC of 0.7697 at version 5. From the release archive, on loopback, these worked: the README's federation; a first deployment by
enrolment with 8 sites; a hospital that joined 12 others on Diabetes 130, renewed its keys, and recovered its exact spend from a backup 13 releases old; and the
guides' `model`, `privacy`, `ledger` and `audit` commands. The systemd units and the alert rules were not tried.

| Finding | Change |
| --- | --- |
| Under the patient unit, `privacy report` promised a release on time "even if training fails" | It says that overruns and failures are visible |
| The data scientist's guide omitted `records.evaluation`, which cannot be added later | Added |
| `model get` right after `up` saves version 1, which predicts a constant | The README and the guide say so |
| `doctor` must fail on the first nodes of a deployment | The operator's guide says so |
| Guides described only the hospital unit's noise, policy keys, outcomes and failure cost | Corrected |

Of 43 variants of a records file, 41 gave the expected predictions, and the two without records were rejected with the cause. Of 24 variants of a workload, 15 passed
validation and were not run, and 9 with invalid JSON or types were rejected with the cause.

Left unchanged: `model get` warns that "calibration was not measured" also when the version carries an evaluation, and `bench --work-dir` on a regular file prints a Java exception's name.
