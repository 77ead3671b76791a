# Review of tasks, changes of the voters and the faster paths

A model that wrote none of it read the changes from `3dfdb2ab` to `95bf2678`. The grants had another reviewer. It found no loss and no wrong answer.
Each verdict comes from reading, unless it names a run.

## Tests and checkers that lost lines

None needed restoring. [flaky-tests.md](../testing/flaky-tests.md#independent-check-of-changed-tests-and-checkers) has the earlier ones.

| Change | Verdict |
| --- | --- |
| `TransferPolicyTest` lost its expected failure for equally slow uplinks, and the known issue went | Deliberate, with a gap. The policy still moves the leadership if the leader's `UPSTREAM` trial fails, and the fix is that the trial also uses new connections. Only the timed links have a test. The runs were at 1 Mbit/s, with one move in two runs; the report's 400 kbit/s was not repeated. |
| `ShareForwarderTest` no longer pads a batch to 8 sites | Deliberate. The shares are sealed, and the 8-site rule still applies to summaries and manifests. |
| `RoundSpecTest`'s oversized spec is 6 specs, not 2 | Needed: the limit now includes a task's definition. |
| `test_trainer.py` lost its test of 400,000 patients | Stricter: that of 500,000 now passes, with double precision. |
| `PeerDisksTest` is deleted | With its class. |
| `VersionAuditor` streams files; `HistoryIndex` caches events | The same hashes and fingerprints are compared. |
| `Shaper` has turns of up to 50 ms on slow links, not 10 | The same mean rate, in larger bursts. |
| The outage case `kill_region` no longer moves sites by a roster | Deliberate: a standby serves them, and the case checks their return. |

## Product

| Change | What was checked |
| --- | --- |
| The voters | Each count of copies, confirmations and fence reports takes only current voters. A push counts against the joint set from before the second fetch, which includes the pushes in flight. A vote outside Ratis passes the fence, and needs a new term and a longer log. |
| One unmasking pass | The fingerprint and the norm are checked before the store keeps the file. A skipped or repeated chunk fails the fingerprint. An announced key sum is no input of the saved record, and followers still verify the summaries' signatures. |
| Batched acceptances | A receipt still follows the payload's majority, the commit and the national confirmation. |
| Delayed commit notices | Only regional followers learn later. `latest` comes from the national tier, for each task too. |
| TLS | Only the engine's record handling changes. The trust manager, the protocol and the disabled resumption are the same. |
| Tasks in the ledger | An earlier header has no task fields, and counts wholly toward the first task. A gap counts toward every task that may have caused it. The total cap is checked apart from the shares. |
| Tasks in a recovery | With one task, the restored record has the earlier fields. A share of 1 is omitted from a roster, so stored rosters still parse. |

One limit is untested. A step reads the packed aggregate from the payload store, where nothing but a lease of 5 minutes keeps it until the version is committed. A longer step would fail and start again; the round of 1,000,000,000 values took 33 to 55 s from the seal.

## Fixes

- `TasksTest` waited for a further receipt, or for all 96, before each restart of a leader. A site can miss a receipt in a failover, so it now counts payments. That failure was not seen.
- Four links to pages or headings that did not exist.

The changed test and `GroupResizeTest` passed with [random delays](../testing/flaky-tests.md) of up to 300 ms, and `RandomFaultTest`'s changes of the voters without, in JVMs that were told of 2 processors, on a loaded machine.
