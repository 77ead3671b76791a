# Three leads on messages about recoveries and rosters

**Found by** a model, as unverified leads.

| Lead | Result | Test |
| --- | --- | --- |
| `status` says "no answer from []" | Confirmed. The text of the wait for answers remained while the leader claimed its generation. It now names that step. | `RecoveryOutcomeTest.statusNamesTheStepAfterEveryRegionHasAnswered` |
| `restoreSignatures` gives false evidence of a loss | Refuted. It adds no record, so it does not set `in_progress`, and no rule takes `recovered_count` as evidence. The same restart did log that the group "was behind the regions", because a region was the source of an unwitnessed record that the group had too. That warning now needs a changed chain, an interrupted recovery or a forgotten round. | `RecoveryQuorumTest.restoredSignaturesAreNoEvidence`; none for the log |
| A node on which a discarded draft was installed refuses later rosters | Confirmed, until the node has run and adopted a higher published roster. Offline it has the same two files as a node that [must refuse](../enrolment/k13-undone-revocations.md) a draft's descendant, so the refusal stays. Its message advised only to sign again, which cannot help, and now has the remedy. | `RosterProceduresTest.nodeWithADiscardedDraftInstallsAgainAfterAdoptingAPublishedRoster` |

No change has a cost.
