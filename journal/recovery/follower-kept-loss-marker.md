# A regional follower reported a loss of data that it never had

**Found by** a model tester, who tested the fix in [k07-number-reuse.md](k07-number-reuse.md). No release has this bug.

**Symptom.** One of three regions was down, the national group restarted, and another region elected a new leader meanwhile. No disk was damaged,
but `latest` answered 503, and `status` asked for the missing region or a waiver.

**Cause.** Each replica writes `chain-unconfirmed` at its first start. A region deleted it in `StoreChain`, which only its leader receives. A replica
that had never led therefore answered the recovery with `has_lost_data`, and did not count for the majority. The tests of a missing region used groups of one replica.

**Fix.** A regional leader's Raft heartbeats state whether its process knows that the group has stored the whole chain. A follower that is ready then deletes its marker.
Deleting it when a follower applies a `StoreChain` entry was rejected: a restored log has old entries of that kind, and a paused federation adds no new one.

**Cost.** Two bytes in a heartbeat, and two for the enclosing message.

**Test.** `NationalRestoreTest.regionReportsALossUntilItStoresTheChainUnderAnyLeader`.
