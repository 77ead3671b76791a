# A passed probation withheld the spec again

**Found by** a model tester, from the code.

## How it showed

In a state machine test, a region passed its [probation](k03-probation.md) and delivered its summary. Then its check-in fell to 7 sites, or its leader disconnected. `NationalPolicy.isAwaitingProbation` became true again,
so a region that subscribed after that would get no spec, although the floor was within reach.

## Cause

The policy counted the regions' current check-ins only. After its seal, a region's check-in describes the next round.

## Fix

A region with an accepted summary counts with the sites of that summary. One that disconnects before the acceptance still does not count, since the others would then pay for a round that may miss its floor.

## Test

`NationalPolicyTest.probationDoesNotResumeOnceTheSummaryOfItsRegionIsAccepted`.
