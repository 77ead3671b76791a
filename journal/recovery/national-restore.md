# National restore

## Problem

A backup was taken at version 1 and restored by the documented steps after readers had seen 17. All three replicas served 1 as the latest, and
the next rounds reused 2 and 3. A restored disk looks like a current one, so the evidence must come from outside the group.

## Options

| Option | Outcome |
| --- | --- |
| Reserve the next number at `k` regions with the round's opening | Not built. It costs no time. But a plain restart of the whole group during a round looks like a restore from that round, so each would abandon a number. A reader could also hold a record that no server has, and every reader would need rules for gaps. |
| Store the signed record at `k` regions before it is served | Chosen. Numbers stay dense, an operator's version takes the same path, and a restart loses nothing. A gap is in files only. |
| Key holders as witnesses | Not built. There are always 7, but their disks are disposable, and the files need regions anyway. |
| A stored "confirmed" flag, or one confirmed peer as proof of a failover | Rejected on paper. A backup restores the flag, and one survivor may be the replica that lagged. |
| Every region copies every version's files | Rejected by calculation: 28 copies of 49 MiB in each round of the main job. Two regions take turns instead. |

## Cost

`bench` with 3 regions of 8 sites and one replica each, 3 national replicas, 100,000 values, `national_rtt_ms` 20 and 14 rounds; the national leader is killed in round 12.
The commits before and after ran alternately, on disk, on a shared 32-core machine with a load average of 70 to 174. The load dominates, so only the fastest runs are comparable.

| Seconds | Before | After |
| --- | --- | --- |
| From the commit to a reader, median of 9 rounds | 0.105, 0.242, 0.103, 0.069, 0.136, 0.162 | 0.184, 0.377, 0.447, 0.150, 0.169, 0.143 |
| From the kill to the next commit | 0.87, 1.23, 0.81, 0.81, 1.06, 1.34 | 0.93, 1.73, 1.50, 0.82, 0.69, 0.62 |
| The round with the failover | 5.1, 6.6, 4.7, 4.0, 6.5, 7.3 | 5.1, 10.6, 9.2, 4.3, 3.9, 3.5 |

A reader waits about 0.08 s longer. The next round does not wait. The file copies were not timed at the main job's size.

With separate processes and the documented steps, 15 of 15 versions of 20,000 values were recovered with their files, and 5 of 5 of 4,000,000 values. Old and new audits passed.

## Wrong guesses

- **A quorum of empty regions means a first start.** That passed 200 simulated schedules and failed at seed 919: one wiped region and four that never had a record
  let an empty group save a second version 0. The two cases cannot be distinguished, so a first start now needs every region.
- **The longest chain wins.** A record can reach one region, be missed by a recovery, and tie with its replacement in the next. Hence generations.
  The simulation finds this planted bug at seed 21.
- **A backup is a prefix of the history.** Its log can end in an entry that the group discarded, so a recovery must be able to replace unwitnessed records.
- **The highest round of any region can be trusted.** It is unsigned, so one region could have ended training. It now takes two regions or three key holders.
- **The file copier is independent of the round.** Both download the same model, and one writer cancelled the other.

## Overriding the fence

`--override-fence` accepted an empty disk. Checking only at that start is not enough, because an earlier start repairs a torn log or rebuilds the term. So a replica writes a marker
before it repairs, and deletes it once it has caught up under a leader. A marker for a good disk instead would have refused every directory of format 1.
