# A site whose reservations are lost pays in every round

**Found by** a model tester. **Open.**

## How it showed

A site checked in and paid, but its reservation never reached its region. It stayed on [probation](k03-probation.md), so it got the spec and paid in every round: 30 of 30 in the test below,
against 8 of 30 for a site whose [upload fails](probation-with-failed-uploads.md) after the reservation. Release 0.4.0 applied the backoff to both.

## Cause

`DeliveryFailures.computeRecords` detects a payment only by a reservation. Without one, the site resembles a site that hangs before it pays.

## Fix

None was attempted, for lack of time. The site's heartbeat has its total spend, but only for display. A region could start the backoff when that total rises without a delivery.

## Test

`DeliveryFailuresTest.siteWhoseReservationsAreLostPaysAtDoublingIntervals` is expected to fail.
