# K42 and K44: secrets and spend that a site cannot see

Model reviewers recorded these as limits. Apart from the first, none was reproduced or changed here.

| Limit | State |
| --- | --- |
| A site's masked payload stayed in `outbox/spare` | Fixed: it is deleted, at the cost of allocating the next one. Test: `SiteRoundTest.keepsNoPayloadAfterItsReceipt`. |
| A site that resumes from a memory snapshot can reuse its key and noise | Fixed: [k42-memory-snapshot.md](k42-memory-snapshot.md). |
| Sites that share cores can reveal their training time | Open. With fewer cores than trainers, one site's start depends on another's end, and `nareva site` warns of it. Refusing such a process was built and undone: it stopped deployments that 0.4.0 ran, and separate processes share cores too. Instead, fixed time slots would multiply a round's time by the sites per core. |
| Dishonest aggregators withhold a header from a site that lost its database and its mark | No fix. The site's disk and its messages are those of a first start. |
| A hospital enrols under a new site id | No fix. Nothing in the system links the two ids; the old ledger is refused rather than ignored. |
| A release of format 1 that reached no version, or a site that a format-1 roster removed, after the loss of the ledger | No fix. Release 0.1.0 stored no further copy. |
