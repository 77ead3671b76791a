# Documents that contradicted each other

A model tester listed every promise in the documents, and found 11 contradictions. Most came from a change that rewrote one page and missed another.
They were settled by reading, so no test shows them.

| Subject | What the product does | Changed |
| --- | --- | --- |
| Opening a release | Dishonest aggregators need only 3 key holders. | The privacy officer's guide |
| Saving | The leader replicates the key sum and approvals. A replica fsyncs the inputs before it signs. | Steps 9 and 10 of the protocol |
| Progress | A recovery after an upgrade from 0.2.0 needs more regions. An invalid record needs a dishonest leader, which P8 does not cover. | The conditions of P8 |
| Overruns | `Training.computePatientSum` sends late and lengthens the duration. The hospital unit does neither. | The page on the duration |
| Failed training | Only the hospital unit emits `TrainingFailed`, so the alert's text was true. | The alert's row says when it fires. |
| Decline reasons | `DetailsReport` passes on each site's newest refusal, `RECORDS_UNAVAILABLE` included. | The dashboard's description |
| Deletion | A replica reuses a deleted upload's file. A site no longer does. | The protocol |
| The cap | Dishonest aggregators can make a site pass it only if `spend.hwm` is lost or old too. | The threat model, guide and glossary |
| Resumed uploads | 512 KiB bounds the followers' lag. The checker's 2 MiB also counts bytes in transit. | Both pages |
| Exit status of `status` | The command reference is right. | Nothing: the other text is an earlier release's changelog. |
| `late` in the ledger | It is stored as `L`. | Nothing: the schema now lists it. |

P8 also lacked the backoff after failed deliveries, which 0.4.0 adds. It can last 64 rounds, and `bench` does not excuse it.

The PyTorch example admitted that one row's constants were chosen on its held-out file. [own-trainer.md](../trainers/own-trainer.md) shows that the other row's were too. Neither was measured again on new records.
