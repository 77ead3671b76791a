# Dashboard, metrics and restore

## Where the dashboard's history lives

The log had no clock, so no replica could say how long a past round took.

| Option | Why not, or why |
| --- | --- |
| Each replica times rounds as it applies them | A restart replays the log in milliseconds, so every past round would take 0 s, and replicas would disagree. |
| A timestamp in the signed version | Refused rounds have no version, and it would enter the audited format. |
| The leader stamps each command, and `RoundHistory` keeps 504 rounds in the state | Chosen. No decision reads the stamp. Clock skew distorts only a round that spans a failover. |

AUC is not replicated. It is a function of saved weights and a local file, so each replica computes it when a browser first asks. That keeps a
missing or malformed validation file away from the round, and costs nothing while nobody looks.

The national state knows a region's sites only once its summary is offered, which is too late for a live view. Reporting each acceptance upwards
would add a national commit for every site. The serving replica calls `GetStatus` on the regions instead, on demand.

## Metrics at a site

The obvious metrics are training time, training failures and JVM memory. All three depend on records, and a failure counter would reveal exactly
what the site hides by releasing noise after a failure. They are left out, and a test checks that the training events change no meter.

## Restoring the national group

A restored group reopens round numbers that regions, key holders and ledgers have seen, and waits a whole deadline for each: up to 72 rounds of 20
minutes for a backup that is one day old. It could adopt the round in the regions' polls by itself, but then one faulty region could exhaust the
numbers or `max_rounds`. So an operator runs `skip-rounds`, and one skip is bounded.

Version numbers are not skipped. The lost versions cannot be linked into the hash chain, and hiding the gap would defeat the audit. Readers and
auditors that saw them detect the fork, and the recovery guide says so.

Followed from the archive on one machine, with 19 sites, 200,000 weights and a period of 6 s: a backup at version 16 was restored after version 29.
`skip-rounds` chose round 31, which saved version 17 with all 19 sites. An audit with its old state failed with a rollback, and a new audit passed.
A second run restored a backup from before a roster change, and the newly enrolled site was in the first saved round.
