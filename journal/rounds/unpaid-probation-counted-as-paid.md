# An unpaid probation counted as a paid round

**Found by** a model tester.

## How it showed

A site that the floor needed kept failing before it paid. `status` said "sites paid for 8 rounds" when they had paid for 4. In the other 4, the spec went only to that site, which was on [probation](k03-probation.md).
Such rounds also started or prolonged the backoff to 4 periods. No budget was lost.

## Cause

`PaidRounds.updateCount` counted every refused round that had a spec.

## Fix

The replicated state shows such a round: the check-ins that accompany its spec are below the floor, and no site's header was recorded in it. It no longer counts.
A flag in the leader's refusal was rejected, since it misses a probation whose site hangs until the deadline.

A national replica of 0.4.0 still counts the round, until the next served version or `resume`. No guard reads the count, so only its `status` and, as the leader, its interval between openings differ.

## Tests

`NationalPolicyTest.unpaidProbationDoesNotCountAsAPaidRound`, `expiredProbationCountsOnlyWithARecordedHeader` and `ordinarySpecCountsAsPaidWithoutARecordedHeader`
