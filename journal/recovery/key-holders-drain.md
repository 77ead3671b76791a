# Key holders drain

**Problem.** A model tester restarted the 7 key holders one at a time, each after the previous one's `/readyz` was 200. Round keys are in memory only, so the third restart left 4, and all 39 paid releases
of the round were wasted (`outages/run_cases.py restart_key_holders_in_turn`). `/readyz` meant only that the holder listened.

| Option | Why not |
| --- | --- |
| Store the key across a restart | A restored key can approve a second manifest (`verification/manifest.pml`, `keys-on-disk`). |
| Only make `/readyz` wait for the round's end | A supervisor that gives up waiting, as the test does after 15 s, still stops the third holder. |
| Always stay until the round ends, inferred from the calls | Nobody tells a holder that a round was refused, so each stop could take the deadline and grace: 18 minutes at the defaults. |
| Holders ask each other | They have no connections to each other, and do not know the spec before the first shares. |

**Chosen.** The national leader states the facts: the last ended round and the spec's keys, each second in a round and every 3 s otherwise. A holder that got SIGTERM issues no key, and says so in its reply. The leader releases it
if its key is not in the spec, or if 6 others that are not draining have theirs. A restarted holder is unready while a round lacks its key. The drain holds even if the supervisor ignores that.

**Result.** The same case on 32 shared cores: 39 paid, 0 wasted. The first holder left at once, the second stayed until the round ended, and each later one took 3 to 6 s with its JVM's start.
Replicas needed no change: `restart_replicas_in_turn` gave 40 paid, 0 wasted.

**A cost.** If everything gets SIGTERM at once during a round, holders wait 15 s for a leader that is gone. `nareva up` therefore kills them.
