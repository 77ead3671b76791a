# Tests of open bugs

Each open bug needs a test that shows it, keeps CI green, and fails the build once the bug is fixed.

| Option | Verdict |
| --- | --- |
| `@Disabled` | The test does not run, so nobody notices a fix or a broken fixture. |
| Asserting the wrong behaviour | It reads as a requirement, and does not state the promise. |
| A helper of our own | The modules share no test code, so it would need a new module. |
| JUnit Pioneer's `@ExpectedToFail` | Chosen. By default it accepts any exception, including a fixture's timeout. |

So the tests accept only `MultipleFailuresError`, which `assertSoftly` throws. Under JUnit 6, three trial tests failed the build: one that passed,
one with a failed ordinary assertion, and one with an exception inside `assertSoftly`. Surefire reports an expected failure as skipped.

Some tests stand in for their trigger:

- The memory snapshot is a copy of the prepared key. No machine is resumed.
- The paused candidate has its outgoing calls and their timeouts blocked. Its election thread still runs, so it can repeat the election more often than a paused process.
- The two recovery tests give the pure rules the answers that the regions would send.
