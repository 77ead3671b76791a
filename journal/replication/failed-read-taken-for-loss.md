# A failed read counted as proof that the data was gone

**Found by** model testers, with a wrong owner and with injected `EIO`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| During a national recovery, a region deleted 19 of 20 intact files, and six versions were lost. | The region asked only its peers whether a copy may exist, and then unlisted the file. | A replica counts its own unreadable file as a possible copy, and downloads a replacement. A failed `stat` is unreadable too. |
| Three national replicas deleted their intact logs at a start. | Ratis's reader reports a failed read as a torn entry. | `SegmentContent` parses a segment from memory. Every file under `raft/` is read before Ratis opens it. |
| A node replaced its stored roster with the installed, older one. | An unreadable file counted as absent. | The error ends the start. |
| A site declined a paid round as `PAYLOAD_LOST` (seen once). | Any `IOException` of the upload counted as a loss. | It retries for 30 s, unless the file is missing or fails its hash. |
| A regional `backup` pruned the last copy of lost versions' files. | A region's log named only the files that it stores. | It names those of all its records. |
| Found by reading: pruning deleted an unreadable snapshot or object. | It was ranked, or listed, as if it were empty. | Both are kept, and the message names the object. |
| Found by reading: a recovery deleted files that no recovered record names. | Deletion trusted the recovered state. | After a start with a restored or lost log, a national replica moves them to `quarantine/`. A corrupt file goes there too. |

## Options for the log

| Option | Why not |
| --- | --- |
| Read the file once, and then call Ratis's reader | The second read can fail. |
| Classify Ratis's exceptions | It reports several kinds of damage as a plain `IOException`, like a failed read. |
| An own parser of about 40 lines | Chosen. It also replaces the backup's and the metadata repair's calls of that reader. |

Quarantining every unknown file at every start was rejected: each restart would keep a round's payloads for ever.

**Cost.** A bad sector under `raft/` now needs an operator, who empties that replica; before, the replica cut its log by itself. A recovery waits for an unreadable last copy until it is repaired, moved away or waived. A start reads `raft/` once more.

**Tests.** `FileFaultsTest` preloads a library that fails reads, opens and `stat`s, in each kind of file of each role and of a backup. Also `OutdatedBackupTest.regionalBackupKeepsTheLastCopiesOfLostVersions`, `IncompleteBackupTest.fileThatNoRecoveredRecordNamesIsQuarantined` and `SiteRecoveryTest.deliversPaidReleaseOnceItsPayloadIsReadableAgain`.

**A related bug.** A model tester found that one `EIO` in a configuration file gave exit status 2, after which the systemd units do not restart a node. It is now 1; a missing file or a wrong permission still gives 2.
