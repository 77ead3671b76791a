# A silent region counted as a copy of every version

**Found by** a model tester (`emptied_region_during_outage.py`).

**How it showed.** Of regions a, b and c, a was down and b was emptied. After 50 s b still lacked the two versions that it had shared with c, and `status` named none. The loss of c and the national group then lost both.

**Cause.** `CopyAuditor` subtracted the number of silent regions from each version's missing copies, so that an outage would not move a region's whole share.

| Option | Why not |
| --- | --- |
| Count no silent region | Each outage of 15 s starts a copy of that region's share. |
| Count it only where the rotation assigns it | Wrong for versions saved during its outage, and for most versions after a change of the regions. |
| Remember each region's listings, and use the rotation until a version's copies are located | Chosen at first; see below. |

**Fix.** `KnownCopies` has one bit for each region and version, in the leader's memory: 0.6 MB for 36 regions and 131,400 versions.

**The rotation was wrong too.** A new leader had located no copy, so it counted a silent region for versions that were saved during that region's outage, and left them with one copy. It now counts only what a region has reported to it. A bitmap in the log would keep that knowledge, but grows with the history.

**Tests.** `RegionalCopiesTest.emptiedRegionsCopiesAreReplacedWhileAnotherRegionIsDown` and `newLeaderCountsNoSilentRegionAsACopy`.

**Cost.** If a region is down when a new leader first scans a version, that version may get a third copy, which stays. At worst the other regions take that region's whole share, `2/R` of the archive.
