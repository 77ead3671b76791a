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
