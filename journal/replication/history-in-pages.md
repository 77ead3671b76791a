# The history is in mapped pages

**Problem.** Five years at the default period are 131,400 versions: about 80 MB of records, and 530,000 files in a federation's only region. A regional replica has a heap of 104 MiB. The state is one immutable Protocol Buffers value that pure transitions read, and about 60 files read its records.

| Option | Result |
| --- | --- |
| A larger heap | At 20 kB a version it needs 2.6 GB, and a round still scans the chain. |
| Pages as replicated payloads, named by the state | Snapshots stay small. But a transition reads old records, so a replica could not apply an entry until it has fetched the pages, and a backup's replay would need them too. Not built. |
| SQLite beside the log | A second durable store that must agree with snapshots, truncations and backups, and I/O inside the transitions. Not built for replicas. A key holder only looks records up by hash, so it uses SQLite. |
| `ByteString`s that wrap mapped files | Built first. Protobuf 4.36 copies a direct buffer in `unsafeWrap`, so all functional tests passed while every page was on the heap. Only the test with a small heap showed it. |
| **Handles in the state, pages in unlinked files, everything in the snapshot** | Chosen. |

The snapshot and the log stay the only durable form, so catch-up, backup and restore have no new case. A page is immutable, and each element has a checksum: a damaged page ends the process, and never reads as an absent file, which would be deleted.

A region's list of files became a list of additions and removals, so no page is rewritten. A file is found through hash tables of 32,768 entries that become pages when they are full. They give only positions; the answer is computed from the record there, so a recovery that replaces records or loses files invalidates nothing.

At first a start still checked that every file exists before the replica was ready, which took 55 s at a region with five years of files. A replica that restarts from its own snapshot now checks the files of the replayed entries and a sample of 64, and leaves the others to its scrub. It checks all if the sample finds a gap, if its disk is stale, or after a snapshot from the leader.

**What still grows.** A snapshot, every 2,048 entries, writes all pages, and a start reads and indexes them. After a start, a background sweep lists all files once, and a national recovery fetches one version at a time. A lookup reads one bucket of each table. The heap has a handle for each page, and 4 bytes a version for the tasks' numbers.
