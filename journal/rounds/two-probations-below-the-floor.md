# One site on probation kept another from passing

**Found by** a model tester, who put one site in each of two regions of 8 on [probation](k03-probation.md), and repaired only one of them.

## How it showed

The repaired region met `min_sites` alone, but every round was refused 3 s after its spec, and no version followed.

## Cause

The floor of a probation counts all of its sites. The national tier refused the round as soon as the faulty site had crashed. The repaired site trained for longer, so it never delivered and stayed on probation.

## Fix

Such a round stays open while a site on probation may deliver, at most until the deadline. The other sites have no spec meanwhile. The next round counts the site that delivered, under a floor without the faulty one.

## Cost

The repaired site pays for one refused round.

## Test

`NationalPolicyTest.probationBelowTheFloorLastsWhileOneOfItsSitesMayDeliver`
