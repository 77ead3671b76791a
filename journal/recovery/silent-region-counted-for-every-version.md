# A silent region counted as a copy of every version

**Found by** a model tester (`emptied_region_during_outage.py`).

**How it showed.** Of regions a, b and c, a was down and b was emptied. After 50 s b still lacked the two versions that it had shared with c, and `status` named none. The loss of c and the national group then lost both.

**Cause.** `CopyAuditor` subtracted the number of silent regions from each version's missing copies, so that an outage would not move a region's whole share.

| Option | Why not |
| --- | --- |
| Count no silent region | Each outage of 15 s starts a copy of that region's share. |
| Count it only where the rotation assigns it | Wrong for versions saved during its outage, and for most versions after a change of the regions. |
| Remember each region's listings, and use the rotation until a version's copies are located | Chosen. |

**Fix.** `KnownCopies` has one bit for each region and version, in the leader's memory: 0.6 MB for 36 regions and 131,400 versions.

**Tests.** `KnownCopiesTest`, `RegionalCopiesTest.emptiedRegionsCopiesAreReplacedWhileAnotherRegionIsDown`.

**Cost.** A leader that has not located a version's copies relies on the rotation. If they are elsewhere, it makes one needless copy, or counts a silent region that lacks the version until that region answers.
