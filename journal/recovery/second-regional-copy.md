# Versions had one regional copy, and a change of regions moved the archive

**Found by** model testers (`losses/5`, `access/11`).

**How it showed.** While one of 3 regions was down, 4 of 5 new versions had one copy, and two were then lost. After two of 7 regions were removed, each stored 69% of the archive instead of 40%.

**Cause.** Each region computed its share from the current list of regions. Nobody knew which copies existed.

**Options.**

| Option | Why not |
| --- | --- |
| Rendezvous hashing | It moves only `2/R` at a change, but the whole archive once at the upgrade, and replaces no region that is down. |
| Each version's regions in the national log | It grows with the history, is lost with that log, and does not notice an emptied region. |
| A full comparison at each failover | It grows with the history, and must either copy a silent region's whole share or miss a gap. |
| One count in the log, and a paged scan | Chosen. |

**Fix.** `CopyAuditor` has new versions copied until 2 regions confirm them, and commits how many are done. Below that count a silent region is assumed to have its copies. A scan compares 512 versions every 15 s, with one bit for each. The rotation binds a region only for the newest 2 versions. A recovery asks regions for given files, since their whole listing would pass gRPC's 4 MiB at about 25,000 versions.

**Test.** `RegionalCopiesTest`.

**Cost.** Two calls for each version, at most one log entry every 3 s, and one small call to each region every 15 s. A scan of 131,400 versions takes 64 minutes, which is how long a single lost file of an old version can wait.
