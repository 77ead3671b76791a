# Two backoffs multiplied

**Found by** a model reviewer, who read the waits of P8.

**Symptom.** After a lasting fault of a region that the floor needs, its repair could take 85 hours to have an effect, at the default period. The delivery backoff alone is 21.

**Cause.** The delivery backoff counts rounds. The backoff after unserved paid rounds stretched each of those to 4 periods, although they had no spec and cost nothing.

**Fix.** Only a round with a spec is followed by the longer interval. Paid rounds stay at least 4 periods apart.

**Cost.** Under a lasting fault, such a region's sites pay every 68 periods, not every 260.

**Test.** `PaidRoundsTest.roundWithoutASpecIsFollowedAfterOnePeriod`. `roundsWithoutASpecNeitherCountNorEndTheBackoff` had asserted the stretched interval. It now asserts the count itself, and the interval after the next paid round.
