# A site's spend at the key holders

**Problem.** A site that had lost its ledger believed the aggregators. If they withheld its header, or had been rolled back too, it started from a lower total and could pass its cap. An expected-to-fail test showed that.

**Choice.** Only an unmasked release harms privacy, and key holders take part in each. A holder stores each site's highest header when it approves a manifest, and releases its share sum only after that fsync. Every starting site needs 5 signed answers to its nonce.

| Question | Options |
| --- | --- |
| What to store | A round and a total would take about 30 bytes a site. But 5 answers are certain to include only one honest holder that has stored the release, so its answer must prove itself. The site's signed header does. |
| When to write | Writing before the approval is simplest, but adds an fsync to the round. It starts at the approval on another thread, and the share sum waits for it. |
| Who asks | Asking only without a ledger would miss a snapshot of the whole disk, which looks intact. Every start asks, which needs 5 holders, as any round does. |
| How | A holder admits 16 calls from a member, so one call for each starting site would crowd out the round's. The national leader sends one batch at a time. |
| A header with a false signature | Treating it as unverified spend, as for an aggregator's, would let one holder stop every starting site. It is ignored unless 3 holders report it, as they do for a removed site's keys. |

The leader's generic write to a section would have let it replace a header with a higher, unsigned one. Verifying every signature again was not needed: this section refuses a leader's writes.

**Renewed or former keys.** A site that found its own unlisted key under a header guessed from its removal whether a newer roster would list that key, and guessed wrongly in two known cases. Its key directories are numbered, so it now waits only for keys that are newer than its roster's.

**A thief's total** has no fix. A bound of one allowance for each round was considered: a dishonest aggregator chooses the round that the site sees, and honest ones refuse a total below the forged one.

**A new site id.** Carrying a spend from one id to another would have touched every record of it. The root instead refuses a second id for an organization. Requiring an organization from every site would have
changed each enrolment, so it is required only while a removed site is absent.
