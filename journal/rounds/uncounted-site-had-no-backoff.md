# A site that missed each opening paid without limit

**Found by** a model tester.

**Symptom.** A site's link was down at each opening, came up during the round, and dropped again after the payment. It paid in 8 of 8 rounds, counted in none, and never got `DELIVERY_BACKOFF`.

**Cause.** The region kept a site's undelivered releases only once it had failed in a round that counted on it.

**Fix.** The leader carries that record forward for every site without a delivery. The opening's transition copies what it did before, so replicas of 0.4.1 reach the same state.

**Open.** If its reservations are lost too, and it is connected at no opening, the region has no total with which to compare its reports.
`DeliveryFailuresTest.siteThatMissesEachOpeningAndLosesItsReservationsBacksOff` is expected to fail: the site pays in 30 of 30 rounds.

**Test.** `DeliveryFailuresTest.siteThatMissesEachOpeningAndFailsItsUploadPaysAtDoublingIntervals`.
