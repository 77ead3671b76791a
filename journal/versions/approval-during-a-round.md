# `model approve` failed whenever it waited for a round

**Found by** a model tester, on a healthy federation.

**How it showed.** The command exited with `ROUND_CLOSED: an approval must republish the latest version`, and the earlier approval stayed in force.

**Cause.** An approval republishes the latest version. The command knows the served one, and the leader requires the committed one. The command made five attempts without a delay,
which ended before a region had the new version's files.

**Fix.** It retries every 250 ms, for twice the time that `model publish` waits. Rejected: letting the leader choose the version, which the operator's signature covers.

**Cost.** No round opens while it waits, as with `model publish`.

**Test.** `ApprovalTest`.
