# An unpaid probation counts as a paid round

**Found by** a model tester. **Open.**

## How it showed

A site that the floor needed kept failing before it paid. `status` said "sites paid for 8 rounds" when they had paid for 4. In the other 4, the spec went only to that site, which was on [probation](k03-probation.md).
Such rounds also start or prolong the backoff to 4 periods. No budget is lost.

## Cause

`PaidRounds.updateCount` counts every refused round that has a spec. Whether the other sites got that spec follows from the leader's check-ins, which are not replicated.

## Fix

None was attempted, for lack of time. The count is part of a transition, so a fix must keep replicas of 0.4.0 on the same state.

## Test

`NationalPolicyTest.unpaidProbationDoesNotCountAsAPaidRound` is expected to fail.
