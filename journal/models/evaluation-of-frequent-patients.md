# Frequent patients in the private evaluation

A held-out patient's histograms are clipped to about 4 records in one bin. Patients with many admissions have the highest risk, so the observed rate and the mean prediction were too low, and the
intervals took the records as independent.

| Option | Result |
| --- | --- |
| A clip norm from the histogram of patient sizes | On paper: a rate adds the noise of 17 bins, so tripling the norm costs Diabetes 130 more margin than the bias that it removes. |
| A histogram for each size class, recombined by the server | On paper: a class of under about 60 patients is below the noise, and would vanish entirely. |
| The clipped-off part's four totals, on a scale 8 times coarser (kept) | Totals need no bins, so they hold about 25 records at about twice the noise of a rate. Patients under the clip norm send what they sent before. |
| Widening the AUC's interval by the worst ranking of that part | Written, and removed: with a tenth of the positives clipped, the margin nears the limit of 0.1 at any federation size. |

The sampling variance is multiplied by the size-weighted mean of the records for each patient, which the histogram rounds already give. That bounds any correlation within a patient.
Below a mean of 1.5 the totals are ignored, so tables of one row for each patient keep their margins. The AUC and the curve keep the clipped weighting, and the manual says so.

## The limit follows the measured patient size

That left a wrong answer. Where patients of 12 records hold half of the records and only they are ranked well, the AUC is 0.630, and a fixed limit of 4 reported a value outside its own interval.
No bounded release gives every patient full weight, so the fix has two parts: a limit that fits the data, and a result that states it.

With `p` the size-weighted mean record count, a limit of `K` removes the share `E[(1 - K/n)+]` of the records under the size-weighted distribution. Since `(1 - K/n) / n` is at most `1 / (4K)`, that is at most `p / (4K)`
for any distribution, apart from the room that a clipped patient's excess takes. `p` is in the public model, so the sensitivity is unchanged: `PatientSum` still clips to 1.

| Limit | Most records omitted | Noise against a limit of 4, at `p` = 2.3 and 6.5 |
| --- | --- | --- |
| 4 | No bound | 1, 1 |
| `2p` (kept) | 1/8 | 1.25, 3.25 |
| `4p` | 1/16 | 2.5, 6.5 |

These are on paper. A weight of `min(1, K/n)` would give a simpler estimand, but also scales down the patients whose records fall in different bins, which the norm leaves alone.
A histogram round has no `p` at the sites, and keeps 4. `record_limit` in the result says which applied.
