# A region with nearly full disks still made its sites pay

**Found by** a model tester, who saw 10 releases wasted.

**Cause.** The region had withdrawn its check-in. Other regions reached the floor, and the model still fitted on its disks, so it opened the round and passed the spec on.

**Fix.** It opens no round while its storage is unavailable. That is the path of a region whose download fails, which the national tier does not await.
Withholding only the spec was rejected: a region that has opened the round is awaited until the deadline.

**Test.** `FailingDisksTest.sitesOfARegionThatHasWithdrawnForItsDiskPayNothing`.
