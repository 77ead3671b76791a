# A replica's heap grew with every version

A model tester found it, by running rounds back to back under the launcher's heaps.

**Symptoms.** With one region, no replica of that region could restart after about 1,500 versions: each start ended with `OutOfMemoryError`. A running one exited at version 3,041. A regional heap grew by 20 kB a version, and a national one by 13 kB. A small round went from 0.3 s to 0.8 s in 2,000 versions.

**Causes.**

- Each `add_file` rebuilt the index of all files, and queued twice that many ids for the payload backlog. A replay produced them faster than the backlog consumed them.
- `BlobStore` had an object for every stored file, with a used digest and its 4 KiB buffer.
- The state had every record and a region's list of files, and each snapshot copied them three times.
- `FileRetention`, `TaskIndex`, the search for an approval and for a request id each parsed the whole chain.
- A national replica kept every record twice more, for the key holders and with its signatures, and collected all those signatures again after each start.
- A site loaded all rows of its ledger at its start.
- A key holder had every record on its heap, and rewrote them all after each start.

**Fix.** [The history is in pages off the heap](history-in-pages.md). The store keeps objects only for recent files, the backlog has a bound, and a key holder moves old records to SQLite. Signatures are cached in a file, and a site verifies its ledger row by row.

**Tests.** `HistoryGrowthTest` saves and reloads 70,000 versions of both tiers in a heap of 24 MB, and compares the allocation for a version early and late. `FileIndexTest` compares the indexes with a scan. `LongHistoryTest` runs emptied nodes and a national recovery past every page and batch size. `LongLedgerTest` opens a ledger that is larger than the heap. `limits/restart_heap.py --upgrade-from` starts a replica that 0.5.0 could not.

**Cost.** Snapshots have format 6, and a key holder has a second file. A region removes a derived model after 128 versions, even if it stores under 512 MiB of them. A small file that was not used recently is hashed again when it is read.
