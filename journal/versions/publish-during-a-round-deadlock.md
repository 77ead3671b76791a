# `model publish` during a round stopped the federation

**Found by** a model tester, with no fault but a round trip of 80 ms between the tiers.

**Symptom.** The round's version and the supplied one were both committed, and neither was served. No round opened until the whole national group was restarted.

**Cause.** Since 0.4.0, a version is served only once a region has copied its files. `FileIndex` took every version after a pending one for pending too, so regions got `NOT_FOUND` for the supplied files
until the round's version was witnessed. But the regions had acknowledged both records, and only an acknowledged count can be witnessed. Each step waited for the other.

**Fix.** Only a version in `pending_versions` is pending. An operator's version has its files from its commit, as it does after a served one.
Witnessing the shorter prefix would also end the wait, but a new leader has no signed head for it, and followers would still not fetch the supplied files.

**Test.** `PublishModelTest.servesAModelThatIsSavedBeforeTheRoundsVersionIsServed` in `cli`.
