# Finding a faulty site by exclusion

## Problem

One site that sent a random payload paused training after two rounds, and nobody could tell which. `docs/reference/protocol.md` has the rules and the results.

## Options

| Option | Verdict |
| --- | --- |
| Unmask subsets of a failed round | Discloses the difference of two sums. |
| Exclude half of the suspects in each round | The default `min_sites` is half of all sites, so with any dropout the first such round misses the floor. |
| Drop a suspect after a saved round | Loses an intermittent site. |
| **Test a third, within the floor; only a failure removes suspects** | Chosen. Saved rounds cost nothing extra, so an uneven split trades them for fewer failures. |

The last suspect is barred, and not suspended for some rounds: after its return, a second search would cost another 10 rounds.

## What the seeded runs refuted

| First version | Result | Change |
| --- | --- | --- |
| A limit of 72 failures | With 3 faulty sites, seed 3 needed 48 failures before its first saved round. The floor lets a round exclude only 42% of the sites, so about one round in ten omits all three. | 5% of the planned rounds, 108. A covering design would bound that tail, and was not built. |
| A control round may drop any region that has an uncleared site | One seed of 100 ran to the limit with one faulty site. A control round dropped the suspect's whole region, so the 7 sites needed to test it were never cleared. | It keeps that region. |
| A search ends after 48 saved rounds | An intermittent site took up to 17 failures in 200 seeds. | 72 rounds. |

An intermittent fault is slow to find, and for part of that time rounds have fewer sites. So does a single transient failure, for 72 rounds. The excluded sites keep that budget.
