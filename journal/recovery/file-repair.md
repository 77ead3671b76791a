# One repair path for missing files

## Problem

A follower applies committed entries before their files arrive. A group restored from such a follower's backup had a version's record without its files. Three mechanisms repaired files, and
none covered that case: the payload maintenance asked peers, a 5 s loop derived outputs from inputs, and the recovery fetched from regions, but only for records that it had just adopted.
The version was never served again.

## Options

| Option | Result |
| --- | --- |
| Let the recovery also fetch the files of its own records | A fourth special case. A file that vanishes later would still not come from a region. |
| Refuse to back up a replica that lacks files | Helps no disk snapshot. |
| The payload store falls back to the application after the peers, on every read and in the background | Chosen. The recovery only asks for each version's files, and records which versions have none. |

## What the first design missed

- **Files are not enough.** The backup can hold the version as pending, without the summaries that a replica needs before it signs. The regions hold its signed head, so the recovery now
  adopts a head even if it adds no record.
- **A version that no region stores** can neither be signed nor repaired. Keeping its number as a lost version was rejected: a later signed record would vouch for it, so a dishonest leader
  could forge a version, declare it lost, and bring its files back. It is discarded instead, which equals a slightly earlier backup.
- **A leader can now claim a loss.** `RollbackGuard` therefore refuses to sign a rollback past a version that the replica stores, or a second successor of one record. The second rule is in memory;
  the threat model has that limit.
- **"Every peer says no"** would block the fallback while one replica is down. A majority suffices, unless the silent peer has just sent a part of the file. An existing test found that exception.
- **A lost version's remaining files were deleted.** They are now kept, since the rest may return with a region.

`IncompleteBackupTest` has four cases. The three that were run against 0.2.0 get no version within 2 minutes.
