# The Python reader returned a replaced approval

**Found by** a model tester. A reader had returned approved version 4. After all nodes were started from an earlier volume snapshot, `get_latest_version` raised, but `get_approved_version` returned the withdrawn version 2.

**Cause.** The approval was read like any old numbered version, so the state file did not constrain it.

**Fix.** Two checks, since each misses a case of the other:

- The endpoint must first serve the highest version seen. That covers an approval that the reader passed only through `latest`, and state files of earlier releases.
- The state file keeps the numbers of the approvals returned, in a new table that earlier releases ignore. That covers a replica with the whole history that answers with an earlier approval, and concurrent readers.

The Java reader has no call for approvals, and `--approved` keeps no state.

**Cost.** One more signed record and manifest for each call.

**Tests.** In `test_reader.py`: `test_refuses_the_approval_of_a_server_that_lacks_a_seen_version`, `test_refuses_a_replaced_approval` and `test_asks_again_if_another_reader_saw_a_newer_approval_during_the_request`.
