# `model approve` fails if the national group is renewed while it waits

**Found by** a model tester. After `roster publish` and `model approve` in one round, the second exits with "peer certificate is not in the roster". A later `approve` works.

**Cause.** Both take effect at the round's end, and the command fetches the roster only at its start.

**A failed attempt.** The command ran `RosterRecovery` after each authentication failure, as a node does. That passed a test in one process, in which the renewal preceded the request.
The tester's case on real processes, with `--timeout 8`, still exited with 1. There was no time to find why, so the change was discarded, and the bug is open.
