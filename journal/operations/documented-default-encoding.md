# The manual gave two default encodings

**Found by** a model tester.

**How it showed.** `configuration.md` gave 3 as the default of `records.encoding`, and `model.md` gave 4.

**Cause.** The first was not updated with encoding 4. `FederationTerms.readRecords` takes the running federation's or the initial model's encoding, and otherwise 4.

**Fix.** The page says so. No code changed, so there is no new test.
