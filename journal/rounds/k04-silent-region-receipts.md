# K4: a silent region lost its receipts

**Found by** a model tester. A region with 8 receipts was paused for 45 s under a deadline of 15 minutes. The version was saved without it.

**Cause.** Once the floor was met, `NationalPolicy` omitted a region after 30 s of silence. The region made the same mistake: it counted its own pause or
isolation as its sites' silence, so with under 8 receipts it refused the round one second after its return.

**Fix.** The national tier records each header before any payload byte leaves the site. It now awaits a region with a header of this round until `grace` ends.
That evidence is in the log, so it survives a failover, and it does not apply to the next round. A region that holds a reservation and hears no site refuses nothing,
and its sites' 30 s start again when it hears the first one.

A live region that could not store the model, as on a full disk, was counted in every spec and awaited until `grace` ended. After 10 failed attempts it now withdraws its check-in until one succeeds
(`FailingWorkTest.regionThatCannotStoreTheModelIsNeitherAwaitedNorCounted`).

Rejected: awaiting every region that has joined, since a dead one would delay a round in which it has paid nothing; and a count of receipts in the heartbeat, which the last receipt can miss.

**Cost.** A region that dies after a site of it has paid delays that one version until `grace` ends: 18 minutes after the opening by default.

**Tests.** `EarlySpecTest.absentRegionWithARecordedHeaderIsAwaitedUntilGraceEnds` and `FailureDetectorTest.regionKeepsItsReceiptsWhileItsSitesReconnectAfterItsOwnOutage`.
