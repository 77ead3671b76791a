# A site whose uploads failed spent its budget on probation

**Found by** a model tester, who slowed one site's uplink in each of two regions of 8. One region ran release 0.4.0.

## How it showed

In 12 rounds, neither region delivered. The site under 0.4.0 paid in 5 of them, at doubling intervals. The site on [probation](k03-probation.md) paid in all 12.

## Cause

A probation offers the spec in every round. That is free only if the site fails before it pays, but the backoff applied only once 8 sites had paid without a receipt.

## Fix

A site whose last failure wasted a release gets the backoff of 0.4.0. One that crashed or declined before paying stays on probation.

## Cost

As in 0.4.0, each retry costs the other sites of a region of 8 a release, and a repaired uplink can wait 64 rounds unless an operator runs `nareva resume`.

## Test

`DeliveryFailuresTest.siteWhoseUploadsFailPaysAtDoublingIntervals`
