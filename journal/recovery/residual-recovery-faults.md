# The remaining ways to an overspend or a reused number

[An earlier review](../reviews/review-recovery-and-signatures.md) and the manual listed five. A model addressed them, and then read the derivation of versions, which it had not written.

| Fault | Choice | Rejected, by reasoning |
| --- | --- | --- |
| A regional backup from the middle of a round counted as a whole record of it. | Each new regional term marks its unsealed round as interrupted. The round is charged if the national tier lost it, or was interrupted too and the ledger is behind. | Charging every interrupted round: each power failure would cost every site that had not yet released one round. |
| A removed site returned at zero after its rosters were lost. | Each roster carries the ids of all removed sites, under the root's signature. | Charging every site when a roster is missing: new sites would pay. |
| A region could state any generation for a replaced record. | The sender signs the generation, the roster version and `is_latest` with the record. | A majority's signatures: a round trip for each update, though the threat is a region. |
| An empty group took a record of revoked keys. | A chain of an older roster needs all answers, and is omitted if the other regions are a read quorum. | Never taking it: a roster installed offline would discard every record. |
| A region restored from its backup was counted. | A region counts only if its leader has stored the latest record in its current term. | Always waiting for all: a national restart would not survive one region's outage. |

The last choice costs availability. After every node has restarted, one absent region blocks the recovery. That state is identical to a consistent restore of all the
others, in which the absent region has the only copy of a served record.

## The derivation of versions

A replica signs without deriving anything below a majority-signed head. The witnessed head had to be of the active roster, but the recovered head could be of any.
So one dishonest leader with one revoked key had 2 of an old roster's 3 keys, and could commit any record as recovered and have its peers sign it. Only the leader's planner
refused such a head. Now the state machine does, on every replica. The bound is the last witnessed roster, since an honest recovery may need any later one.
