# The failover test counted too few resumed uploads

**Found by** CI: `NamedFailureTest.leaderFailoverLosesNobodyAndResumesUploads` saw 19 uploads resume above 2 MiB, and requires 30.

**Cause.** The `uploading` trigger held an upload when the leader had 40% of it, which is 2.75 MiB in that workload. The leader reports a chunk before it waits for its followers, who may lag by
that chunk and 512 KiB. So only exactly 2 MiB was certain to survive the leader, and the test passed only if the next copy of all 30 uploads beat the kill. In three runs under load,
most uploads resumed at 2.5 or 2.75 MiB, and four at exactly 2 MiB. The failure itself did not recur, so the cause rests on this arithmetic.

**Fix.** The trigger adds the permitted lag to its 40%, up to the half at which `mid_upload` sites stop. In that workload it holds at 3.5 MiB, of which a majority is certain to have 2.75.
The test, its limits and its workload are unchanged, and the followers may still lag when the leader dies. Waiting for them before the kill would have removed that case.

**Test.** `AggregatorProbeTest`.
