# K33: a published renewal did not take effect

A model tester found it. A region's certificate expired in a round, and its renewal waited for the deadline and grace, 18 minutes by default.
After a national restart it never took effect. A second model tester found the same for a roster that removes two waived regions.

## Cause

A roster waits for the round's end. The round waited for the expired region, or for a recovery that needed that region.

## Fix

While a roster is pending, the leader ends the round's wait for each region without a majority of valid certificates. The others finish the round.
A recovery that cannot finish adopts a pending roster that changes a node for which it waits, and the round is refused.
So does a leader whose new generation too few regions have stored, when a call to such a region times out.

Rejected: adopting a pending roster in every recovery, which would waste a paid round in an ordinary restart; and applying new TLS keys in mid-round,
which needs two rosters at every node.

## Cost

The expired region's releases of that round stay paid for. The leader's wall clock decides the expiry, as it does in TLS.

## Tests

`ExpiredRegionsTest` and `NationalRestoreTest.recoveryAdoptsAPendingRosterThatRenewsASilentRegion`.
