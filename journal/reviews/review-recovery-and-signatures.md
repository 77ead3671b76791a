# Review of spend recovery, signed versions and the national restore

A model that wrote none of these mechanisms read them against their promises, and ran them through the commands. No human has reviewed them.

## Promises

| Promise | Source |
| --- | --- |
| No payload leaves before the ledger and both tiers have its header, and no total exceeds the cap | P4, `ledger.md` |
| A lost ledger gets its exact total while one tier has it, and otherwise an upper bound, with no operator step and also while paused | `ledger.md` |
| A damaged ledger is refused, or opens with its total. A site that moves keeps its spend. | `ledger.md`, `enrolment.md` |
| Readers accept only records that a majority of the newest roster signed. A revoked key signs nothing. | `signatures.md` |
| A restored group recovers by itself, serves no older latest, reuses no number and records lost files | P1, P5, `national-restore.md` |
| A dishonest region cannot add a record. `--override-fence` refuses an empty disk. | `national-restore.md`, `replication.md` |

## Faults found

Most arise where two mechanisms meet. Each test failed without its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| A group that started empty took a record from one region that only replaced national keys had signed. It signed that record again, and served it under a used number. The check compared with the backup's roster, and there was none. | Ignore a chain once a write quorum has the whole chain under a newer roster. A region refuses an older roster's head. | `regionCannotAddARecordThatReplacedKeysSigned` |
| After a lowered allowance and a loss in every tier, a site assumed a tenth of its true spend: the first roster was lost too. | If a roster is missing, assume at least the allowance of the site's policy. | `assumedSpendCoversTheHigherAllowanceOfALostRoster` |
| With both tiers empty and training paused, a site never recovered its spend. | Reconcile before the first view. | The same |
| A site of a 2-site region, with an intact ledger and no release, lost half its budget when it moved after the upgrade. A national restore had the same effect. | The ledger stores the last round that it saw close. | `intactLedgerAssumesNothingWhenSiteMovesAfterNationalRestore` |
| A backup from before a renewal of the national keys could authenticate to no region, and answered 503 without end. | A national replica may fetch a region's roster, with any of its keys. | `emptyGroupGetsTheRosterOfItsRenewedKeysFromARegion` |
| One false generation of 2^32 made every region implausible to any group restored later. | Bound generations by the Unix time in milliseconds. Safety does not depend on that clock. | `inflatedGenerationDoesNotPreventRecovery` |

Rejected fixes:

- Ignoring a chain as soon as one region has a newer roster. That region may still be catching up, and the ignored chain may have the only copy of a served record.
- Always assuming the policy's allowance. A site with a generous policy would lose its cap to one unrecorded round.
- A fixed bound on generations. A false generation at the bound makes its honest successor exceed it.

A wrong guess: that a restore loses the rosters which the audit needs for format-1 rounds. Those records name their roster's file, so regions copy it.

## Runs through the commands

Separate processes on loopback: 3 national replicas, 7 key holders, 2 or 3 regions of one replica, 16 to 25 sites, dimension 4,096. Nodes were stopped with SIGKILL.
A poller read `latest` from every replica. In 10,271 answers of the three complete runs, it saw no older latest and no number with two hashes.

| Scenario | Result |
| --- | --- |
| Budget exhausted; a region and its sites wiped | The exact total, epsilon 7.999; no further release; the audit passes |
| The national group wiped as well | The cap is assumed; all 10 versions are recovered, and a new audit passes |
| An empty `ledger.db`; one changed bit in a format-1 WAL | Both refused. Without the empty file, the mark gives the exact total. |
| A site moves without its ledger, while paused | The exact total; it joins the next round |
| A mock replica appends a version by "nobody", changes the weights, or serves an older latest | The Python reader refuses each, and the audit exits with 3 |
| A mock replica states `"version": 999999` | The reader returns the signed version, and its state is unchanged |
| A backup of version 2 restored at version 7 | Version 7 after 16 s, JVM start included; the next is 8 |
| `--override-fence` on an empty disk | Refused |
| Upgrade from format 1, a move, a renewal, a restore of the format-1 backup, then of empty disks | Showed the fourth and fifth faults. After the fixes, nothing is assumed, and training and the audit continue. |
| Every process killed during a round | That round is refused, since its keys are gone. The one ledger read has no assumed entry. |

## Left open

From reading; none was reproduced.

- Generations are unsigned. After two restores, a dishonest region can present a signed record that the first restore replaced, and have it selected.
- Records signed by revoked keys are still accepted if fewer than a write quorum of regions answer with the newer roster.
- A site that was enrolled but not running during rounds that the national tier lost, and that its region did not record, is charged for them.
- If a restore loses every roster that listed a removed site, and that site returns without its ledger to a region that lacks its header, it starts at zero.
