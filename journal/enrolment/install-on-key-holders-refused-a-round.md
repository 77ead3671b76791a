# `enrol install` on running key holders refused a paid round

**Found by** a model tester, who published a renewal of the national replicas during a round, and installed it on three key holders. All sites paid, and the round got `TOO_FEW_KEY_HOLDERS`.

**Cause.** Replicas and sites let an installed roster wait for their round, but a holder adopted it within 3 s, and then refused the leader's old certificate.

**Fix.** A holder waits too. It learns of no round's end, so `RoundTracker` infers it: 10 s after the share sum, or `deadline` plus `grace` after the key. The leader still delivers a published roster as soon as it takes effect.

At first the next round's key also ended the wait. A model tester showed that an unpublished roster then refused that round after payment. Now only a gap ends it.

**Cost.** A roster that a holder must use at once needs `--now`, as on a replica.

**Tests.** `RoundTrackerTest`, `KeyHolderProcessTest` and `RosterWatcherTest.keyHolderReportsAPaidRoundBeforeItHasAnyShare`.
