# The fault campaign

The aim was at least 200 random workloads with over 1,000 faults and no violation. Local figures are from a 32-core AMD EPYC
virtual machine that other builds were loading (load average 70 to 130). [docs/design/promises.md](../../docs/design/promises.md) describes
the command.

## Generating workloads that a correct system passes

A fault that never fires fails a run, and a trigger such as "12 accepted" exists only if the round gets that far. Two options:
draw anything and excuse failures afterwards, or draw only what must succeed. Excuses would also hide a lost round, so the
generator computes from the dropouts how many sites certainly deliver, and draws faults until `FaultModel` accepts one. Each
workload can then demand an exact number of saved versions, and that is what exposed bug 4.

The last round has to include every eligible site, yet a round can take 1 s while a killed site needs 10. A barrier before it would
have been a fault of its own. Instead a site's outage is bounded by the rounds that remain, each of which waits `site_timeout` for it.

## Bugs

The first 207 seeds (1,755 faults, on 26 machines) failed 4 times, once with a violation. All four pass after the fixes. Two of
the five bugs in the system, and the two worst, came from asking what the generator and the benchmark could *not* produce (2 and 5).

### 1. A failover took 11 s if a follower was fetching from the silent leader

One earlier run had recovered 5.4 s after a 5 s pause, just when the old leader resumed. The first guess was Ratis's election,
where a pre-vote that one peer rejects waits out a whole timeout for the silent one. But the new leader had won term 2, so no
vote had split. The cause was in our receiver: a follower that lacks an entry's payload fetches it while it holds the log lock,
and a chunk has a deadline of 10 s. The new leader needs that follower for a majority. A killed leader resets the connection,
so only pauses and partitions showed it.

| Leader cut off during a follower's fetch | First commit by its successor |
| --- | --- |
| Before, 60 MB payload | 11.1 s, 11.4 s |
| After, 60 MB, most of which remains to be fetched | 4.4 s, 4.9 s |
| After, 12 MB, 6 runs | 2.7 to 3.0 s |

A late chunk is now awaited only while its source answers status requests. A shorter chunk deadline would have broken slow
links. Releasing the log lock at a term change would have left the payload's own fetch lock held.

### 2. Corruption was detected only because the benchmark changed the file's time

The store trusted a file whose size and modification time were unchanged since it was hashed, and `corrupt` wrote through the
file system, which changed the time. A failing disk does not. With the time restored, `workloads/silent-corruption.json` saved
1 of 5 rounds: a region's sum failed its fingerprint on every retry, and then the national leader served one bad model to
every region, round after round. By reading, a corrupt optimizer state would have produced a wrong version, and a wiped replica
could not have got past an entry whose payload was corrupt at the leader. Only the scrub, every 10 minutes, ended any of these.

Hashing on every read costs a second pass over each contribution and one for each site's download. Letting a verification
expire after some seconds would have put that cost between the seal and the summary. So `getVerified` now always hashes, and
the hot paths use `getFile` and check what they read: the sum by its fingerprint, shares by their signed hashes, a download by
its client, whose repeated request makes the server hash. A region that relays a file withholds the last chunk of a bad one.

### 3. A client sent its own corrupt file twice (seed 11)

A group answers the first hash mismatch with a retryable error, in case its own prefix was bad, and refuses the child after the
second. The client retried without looking at its file. For a site that resent 2.2 MiB. For a region whose summary was damaged
while the national tier was down, it would have voided every receipt. The client now hashes its file before that retry.

### 4. Slow key holders used up a round's fault tolerance (seed 110)

Two cold holders missed the 3 s deadline of their first call, by under half a second. The spec was committed with 5 keys, one
holder was then restarted, and the round was refused after 34 sites had paid. An incomplete set of keys is now used only from
the second request on. That delays each spec by 0.5 s while a holder is down, and by 3.5 s more while one is silent.

### 5. Replacing each national disk in turn lost saved versions

No generated workload is long enough for a Raft snapshot, so a 160-round one was written by hand: `workloads/rolling-wipes.json`.
It wipes the three national replicas one after another, each once the previous one is ready. Over 100 versions were lost. A replica that
replays the log fetches each entry's files, but a snapshot names them without their content, and the replica was ready while it
still fetched them in the background. The manual said to compare directory sizes first.

Keeping such a replica out of service would let one file whose only copy is on a dead peer stop the whole group, and it answers
correctly anyway, by fetching on demand. So only the status that operators see changed: it is ready once every file in use is on its disk.
The first run after the fix happened to spare one replica, so the workload got three more wipes; it then wiped each at least twice and lost nothing.

### 6. A full disk left replicas unable to start, even once it had room

Found on separate machines, with a really full ext4 disk. The unit tests had only made a directory unusable. No promise was broken, but two
regional replicas stayed in a crash loop. Ratis writes `raft-meta.conf` through a temporary file, and renames it over the old one even if
the write failed. It then cannot parse the empty file. Its source showed the same for `raft-meta`, which holds the term and the vote.

Wiping such a replica would have been simple and wrong: all disks of a group tend to fill together. `MetadataRecovery` keeps the log,
deletes the empty configuration and returns to the last entry's term.

The first fix was incomplete, and the same fault plan passed by luck. A run that filled each regional disk in turn showed a third file:
without `raft-meta.conf`, a start writes `raft-meta.bootstrap`, which the still full disk emptied too. Listing every use of that stream class,
which should have been the first step, gave only one more: a snapshot's checksum, which is written before its snapshot.

### 7. A leader with a full disk stalled its region until the disk had room

The same runs had rounds of 41 and 44 s instead of 9 s. A first attempt to reproduce that on one machine failed. The replicas' logs showed a
leader that stepped down as designed and won the next election, again and again: its timer starts at the step-down, while a follower
notices silence only after one to two timeouts. The unit test had only checked that the term rose. A leader that steps down for its disk now
does not stand for 10 s, and the test requires another leader.

### 8. A replica crashed when it voted as its own election began (seeds 53 and 90)

Both followed the restart of a whole group, in a later campaign. Ratis 3.3.1 raises its term under the monitor of a wrapper object, not of the
server, so that write of `raft-meta` can overlap the one for an incoming vote. They share a temporary file, and the second rename failed.
`ElectionGate` holds back votes and heartbeats between a granted pre-vote and the first real vote request, for at most 250 ms after the last grant. It is a workaround:
a longer stall inside that interval can still end in the same crash and a restart.

### In the checker (seeds 6, 82, 92 and 109)

`corrupt` on `national:all` damages a different file on each replica. Once corruption had become silent and the final scan had to find a replica with
every file intact, these runs reported a lost version although each file had two good copies. The scan now looks for each file separately. A first
version accepted one copy of each; a review by another model showed that this was weaker, so it requires a majority.

### In the generator (seeds 29 and 93)

Both corrupted a site in a region of 7, which refuses each round before the site stores anything, so the fault could not fire.
Counting such a fault as fired would have weakened the benchmark. The generator now draws another in its place, which changed
seeds 15, 29 and 93 of the first 208.

### In the runner (seed 18)

In one campaign a `corrupt` never fired on a follower that had been rolled back in the previous round. The seed had passed twice before, and no promise
was broken. The follower restarts 11.37 s after its rollback, with a disk that holds no file. If it is selected just then, the fault waits for its first
file, and the last two rounds can end before the JVM has started. The runner did not count that wait as a pending fault, and cancelled it.

A workload with a rollback of 0.01 s in round 1 and a `corrupt` in round 2 failed with "never fired" in 3 of 3 runs. The runner now waits up to 60 s for the
file. That workload is a test, and it and seed 18 pass.

## Not bugs

- A node exited with status 129 in the middle of a pause. The shell that had started `bench` in the background had exited, which
  sends SIGHUP to a stopped process of an orphaned group. Use `nohup`.
- `recovery_s` exceeded 5 s for a tenth of all leader faults. In the cases examined, another fault had removed the group's
  majority, or the group had nothing to commit. The summary therefore also lists single faults during uploads: 35 of
  them took a median of 2.1 s and at most 4.4 s.
- Pinned to 2 cores of the loaded machine, `slow-and-late-sites` lost round 1: releases took 18 s to start, a live site of the
  region of 8 was not heard for 5 s, and the region refused as designed. The test of that workload now needs 8 cores.
- On those 2 cores, seed 1 broke no promise, but a region of 5 replicas needed 75 s to restart and missed its deadline, so a later
  trigger never occurred. The sample of seeds needs 8 cores too. The other three named workloads passed there.
  Both restrictions were lifted later: the first was a bug after all ([overload.md](../performance/overload.md)).
- Whole groups cut off, paused or killed for 45 to 70 s, past a 20 s deadline, cost those regions the round and broke no promise.

## Found by the whole test suite after the speed work

- **A replica that lost files stayed ready.** Followers may now lag in payloads, so readiness had become a flag that was set once. `RestoreTest` failed. The replica now
  distinguishes a payload that is on its way from one that it held and lost.
- **A named failure had become too weak.** Uploads were held at a third. With 7 MB payloads all 40 resumed at exactly 2 MiB, and the test requires more. The test is
  unchanged, and uploads are now held at 40%.
