# A site that its region could spare paid for every failed upload

**Found by** a model tester.

## How it showed

One of 10 sites had an uplink that was too slow for any deadline. It paid in 15 of 15 rounds and was in no version. Each round also lasted until its deadline.

## Cause

The [backoff](probation-with-failed-uploads.md) only stopped counting a site. That withholds the spec only if the region's 8 or the floor needs the site.

## Fix

The regional leader counts each site's releases since its last receipt. From the fourth, its opening refuses the site with `DELIVERY_BACKOFF` for 1, 2, 4 and up to 64 rounds.
The count, the retry round and the refusal travel in the opening's children. No transition changed, so an old log replays to the same state.

On the same cluster the site paid in rounds 1, 2, 3, 4, 6, 9 and 14, although the regional leader was killed after round 10. `status --sites` named round 23.
After the link's repair and `nareva resume` in round 19, the site was in the version of round 20.

## Rejected

- Deriving the wait from `last_failed_round`: the opening's transition sets that for every refused site, so the wait would never end.
- A suspension, which that transition ignores: it would blame the site's key shares. The retry would also count the site again, and so raise the floor for a release that is likely to fail.
- Counting failures instead of releases: crashes before the payment would then keep a site out.

## Cost

A repaired site stays out for up to 64 rounds unless an operator runs `nareva resume`. It used to return at once. The wait continues if its region comes to need it.
A site whose reservations are lost pays 5 times before the first wait, since its total is stored only after a failure.

## Tests

`DeliveryFailuresTest.spareSiteWhoseUploadsFailPaysAtDoublingIntervals`, and the five tests after it.
