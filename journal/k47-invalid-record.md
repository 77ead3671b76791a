# An invalid committed record stops the chain

**Open.** It was noted when [replicas began to derive versions](derived-versions.md). A dishonest or miscomputing national leader commits a record that no replica signs. A signature requires every earlier record
to be valid, so training stops until a restore. Nothing wrong is served. `DerivedVersionsTest.honestSuccessorDiscardsAnInvalidRecord` expects the failure: the next leader's chain still has the record.

No fix was built. These were considered:

| Option | Problem |
| --- | --- |
| Sign later records anyway | Their hash chain would vouch for the invalid one. |
| The next leader removes the record | It needs a majority's signed refusals, or a dishonest leader could remove a signed version. That is a protocol change, and needs its own review. |
