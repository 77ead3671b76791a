# A rejected fork changed the Python reader's state file

A model tester saw `get_highest_seen()` return 1 for 3 after a `ForkError`. The reader committed a record's number within its task before it checked the chain. Both are now one transaction, which also replaces such a row of an earlier release. Test: `test_rejected_fork_leaves_no_task_version`.
