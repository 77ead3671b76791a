# A rotation or a revocation was undone silently

**Found by** a model tester, in three forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restart, nodes used a higher roster under a root key whose rotation they had stored. | Start-up compared the two files' versions, and checked rotations in one direction only. | A node keeps its stored roster if that records a rotation which the configured one omits. |
| A later audit accepted that roster too. | Its state file had only the newest roster's number. | The state file, now of format 4, has the roster itself. It is adopted first, and also verifies the rosters that versions name. |
| A roster signed from a discarded draft listed a revoked site again. | A roster did not name its predecessor. | Each lists its ancestors' hashes. `roster publish` and `enrol install` refuse one that descends from another file of their version. |

Only the direct predecessor's hash would have missed a draft's grandchild. A running node still adopts any higher roster from its peers, because one that was given a draft must be able to rejoin.

**Cost.** 35 bytes in the roster for each earlier one. The roster's format number is unchanged, since older readers skip the field. Rosters that 0.3.0 signed have no ancestors to check.

**Tests.** `RosterProceduresTest.restartedNodeKeepsRefusingARotatedRootKey` and `descendantsOfADiscardedDraftCannotUndoARevocation`; `SignatureAuditTest.laterAuditRefusesARotatedRootKey`.
